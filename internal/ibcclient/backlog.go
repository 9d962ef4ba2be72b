package ibcclient

import (
	"context"
	"slices"

	"github.com/cosmos/cosmos-sdk/types/query"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

// lane is a channel as one direction sees it.
type lane struct {
	from, to             ChannelEnd
	ordered              bool
	fromClosed, toClosed bool
}

// backlog is what a lane has yet to tell To. Each list of sequences ascends.
type backlog struct {
	lane
	inbound    []uint64 // sent by From, and not received by To
	received   []uint64 // sent by To and received by From, but not cleared
	unreceived []uint64 // sent by To, and not received by From
}

// lanes pairs the two ends of each channel that has finished its handshake.
func lanes(onFrom, onTo []*channeltypes.IdentifiedChannel, ports []string) []lane {
	established := func(c *channeltypes.IdentifiedChannel) bool {
		return c.State == channeltypes.OPEN || c.State == channeltypes.CLOSED
	}
	var found []lane
	for _, to := range onTo {
		fromEnd, toEnd := ChannelOf(to).B, ChannelOf(to).A
		if !established(to) || (len(ports) > 0 && !slices.Contains(ports, to.PortId) && !slices.Contains(ports, to.Counterparty.PortId)) {
			continue
		}
		for _, from := range onFrom {
			if established(from) && ChannelOf(from) == (Channel{fromEnd, toEnd}) {
				found = append(found, lane{
					from: fromEnd, to: toEnd, ordered: to.Ordering == channeltypes.ORDERED,
					fromClosed: from.State == channeltypes.CLOSED, toClosed: to.State == channeltypes.CLOSED,
				})
			}
		}
	}
	return found
}

// readBacklog compares both chains' commitments and receipts. State is the only source of what is
// pending: events merely supply the contents, so a relayer that missed them loses nothing.
func readBacklog(ctx context.Context, from, to gogogrpc.ClientConn, l lane) (backlog, error) {
	b := backlog{lane: l}
	if !l.fromClosed && !l.toClosed {
		sent, err := Committed(ctx, from, l.from)
		if err != nil {
			return b, err
		}
		if b.inbound, err = Unreceived(ctx, to, l.to, sent); err != nil {
			return b, err
		}
	}
	sent, err := Committed(ctx, to, l.to)
	if err != nil {
		return b, err
	}
	if b.unreceived, err = Unreceived(ctx, from, l.from, sent); err != nil {
		return b, err
	}
	if !l.toClosed { // a closed channel takes no acknowledgements
		b.received = slices.DeleteFunc(sent, func(sequence uint64) bool {
			_, found := slices.BinarySearch(b.unreceived, sequence)
			return found
		})
	}
	return b, nil
}

// Committed lists, in ascending order, the packets sent from a channel's end that have yet to be cleared.
func Committed(ctx context.Context, state gogogrpc.ClientConn, end ChannelEnd) ([]uint64, error) {
	sequences, err := allPages(func(page *query.PageRequest) ([]uint64, *query.PageResponse, error) {
		response, err := channeltypes.NewQueryClient(state).PacketCommitments(ctx,
			&channeltypes.QueryPacketCommitmentsRequest{PortId: end.Port, ChannelId: end.ID, Pagination: page})
		var sequences []uint64
		for _, commitment := range response.GetCommitments() {
			sequences = append(sequences, commitment.Sequence)
		}
		return sequences, response.GetPagination(), err
	})
	slices.Sort(sequences) // the store orders them as text
	return sequences, err
}

// Unreceived lists, in ascending order, those of the packets sent to a channel's end that it has not received.
func Unreceived(ctx context.Context, state gogogrpc.ClientConn, end ChannelEnd, sent []uint64) ([]uint64, error) {
	var missing []uint64
	for some := range slices.Chunk(sent, 10*pageSize) {
		response, err := channeltypes.NewQueryClient(state).UnreceivedPackets(ctx,
			&channeltypes.QueryUnreceivedPacketsRequest{PortId: end.Port, ChannelId: end.ID, PacketCommitmentSequences: some})
		if err != nil {
			return nil, err
		}
		missing = append(missing, response.Sequences...)
	}
	slices.Sort(missing)
	return missing, nil
}
