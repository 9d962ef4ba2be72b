package relayer

import (
	"bytes"
	"context"
	"slices"
	"time"

	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"changeover/internal/wait"
	"changeover/relay"
)

const (
	// overlookedFor is five of Hermes's own clearings.
	overlookedFor = 5 * hermesClearEvery
	clearTimeout  = time.Minute
)

// overlooked is packets that Hermes, if it starts now, will not see. It judges a channel by its first
// commitment alone, and if that packet was received it takes those behind it to have been, too.
// See journal/hermes-overlooks-a-channel.md.
type overlooked struct {
	from, to  *relay.Chain
	channel   *channeltypes.IdentifiedChannel
	sequences []uint64
}

// findOverlooked leaves out any channel that it cannot read just now.
func findOverlooked(ctx context.Context, way relay.Direction) (found []overlooked) {
	channels, _ := way.From.Chain.Channels(ctx, way.From.ConnectionID)
	for _, channel := range channels {
		page, err := channeltypes.NewQueryClient(way.From.Chain).PacketCommitments(ctx,
			&channeltypes.QueryPacketCommitmentsRequest{PortId: channel.PortId, ChannelId: channel.ChannelId})
		if err != nil {
			continue
		}
		packets := overlooked{from: way.From.Chain, to: way.To.Chain, channel: channel}
		for _, commitment := range page.Commitments {
			packets.sequences = append(packets.sequences, commitment.Sequence)
		}
		if unreceived, _ := packets.unreceived(ctx); len(unreceived) > 0 && !slices.Contains(unreceived, packets.sequences[0]) {
			packets.sequences = unreceived
			found = append(found, packets)
		}
	}
	return found
}

func (o overlooked) unreceived(ctx context.Context) ([]uint64, error) {
	response, err := channeltypes.NewQueryClient(o.to).UnreceivedPackets(ctx, &channeltypes.QueryUnreceivedPacketsRequest{
		PortId: o.channel.Counterparty.PortId, ChannelId: o.channel.Counterparty.ChannelId, PacketCommitmentSequences: o.sequences,
	})
	return response.GetSequences(), err
}

// clearOverlooked does what Hermes asks of its operator. It waits while the link's client has a change
// of set still to cross, so that it is the daemon that crosses a handoff, and never this command.
func (r *relayer) clearOverlooked(ctx context.Context, config string, link *relay.Link, packets overlooked) {
	for wait.Sleep(ctx, overlookedFor) {
		if unreceived, err := packets.unreceived(ctx); err == nil && len(unreceived) == 0 {
			return
		}
		if !trustsCurrentSet(ctx, link) {
			continue
		}
		clearing, cancel := context.WithTimeout(ctx, clearTimeout)
		err := runAsDependent(r.hermes(clearing, config, "clear", "packets",
			"--chain", packets.from.ID(), "--port", packets.channel.PortId, "--channel", packets.channel.ChannelId))
		cancel()
		r.log.Warn("Hermes overlooked packets as it started, so `hermes clear packets` was run",
			"chain", packets.from.ID(), "channel", packets.channel.ChannelId, "error", err)
		if err == nil {
			return
		}
	}
}

func trustsCurrentSet(ctx context.Context, link *relay.Link) bool {
	client, err := link.B.Chain.Client(ctx, link.B.ClientID)
	if err != nil {
		return false
	}
	tip, err := link.A.Chain.Latest(ctx)
	return err == nil && bytes.Equal(client.Consensus.NextValidatorsHash, tip.NextValidatorsHash)
}
