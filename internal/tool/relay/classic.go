package relay

import (
	"cmp"
	"context"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"

	"example.org/changeover/internal/ibcclient"
)

// classic is IBC over channels, which rest on a connection.
type classic struct{}

// lanes pairs the two ends of each channel whose handshake To has finished. To may send before From has, and is then owed timeouts.
func (c classic) lanes(ctx context.Context, d ibcclient.Direction, from gogogrpc.ClientConn) ([]lane, error) {
	if d.From.ConnectionID == "" {
		return nil, nil
	}
	onFrom, err := ibcclient.ReadChannels(ctx, from, d.From.ConnectionID)
	if err != nil {
		return nil, err
	}
	onTo, err := d.To.Chain.Channels(ctx, d.To.ConnectionID)
	if err != nil {
		return nil, err
	}
	established := func(c *channeltypes.IdentifiedChannel) bool {
		return c.State == channeltypes.OPEN || c.State == channeltypes.CLOSED
	}
	var found []lane
	for _, to := range onTo {
		fromEnd, toEnd := ibcclient.ChannelOf(to).B, ibcclient.ChannelOf(to).A
		for _, from := range onFrom {
			if established(to) && (established(from) || from.State == channeltypes.TRYOPEN) && ibcclient.ChannelOf(from) == (ibcclient.Channel{A: fromEnd, B: toEnd}) {
				found = append(found, lane{
					protocol: c, from: fromEnd, to: toEnd, ordered: to.Ordering == channeltypes.ORDERED,
					fromClosed: from.State == channeltypes.CLOSED, toClosed: to.State == channeltypes.CLOSED,
				})
			}
		}
	}
	return found, nil
}

func (classic) committed(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd) (commitments, error) {
	return ibcclient.Commitments(ctx, state, end)
}

func (classic) unreceived(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd, sent []uint64) ([]uint64, error) {
	return ibcclient.Unreceived(ctx, state, end, sent)
}

func (classic) uncleared(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd, sent []uint64) ([]uint64, error) {
	response, err := channeltypes.NewQueryClient(state).UnreceivedAcks(ctx,
		&channeltypes.QueryUnreceivedAcksRequest{PortId: end.Port, ChannelId: end.ID, PacketAckSequences: sent})
	return response.GetSequences(), err
}

func (classic) acknowledged(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd, received []uint64) (commitments, error) {
	written := commitments{}
	for some := range slices.Chunk(received, sequencesPerQuery) {
		response, err := channeltypes.NewQueryClient(state).PacketAcknowledgements(ctx,
			&channeltypes.QueryPacketAcknowledgementsRequest{PortId: end.Port, ChannelId: end.ID, PacketCommitmentSequences: some})
		if err != nil {
			return nil, err
		}
		for _, ack := range response.Acknowledgements {
			written[ack.Sequence] = ibcclient.CommitmentOf(ack.Data)
		}
	}
	return written, nil
}

func (classic) acknowledgement(ofApp []byte) ([]byte, ibcclient.Commitment) {
	return ofApp, ibcclient.CommitmentOf(channeltypes.CommitAcknowledgement(ofApp))
}

func (c classic) parse(event abci.Event) (packet, error) {
	parsed, err := ibcclient.ParsePacketEvent(event)
	if err != nil {
		return packet{}, err
	}
	return c.packet(parsed.Packet, parsed.Ack), nil
}

func (c classic) transfer(msg *transfertypes.MsgTransfer, data transfertypes.FungibleTokenPacketData, to ibcclient.ChannelEnd, sequence uint64) packet {
	return c.packet(channeltypes.NewPacket(data.GetBytes(), sequence, msg.SourcePort, msg.SourceChannel, to.Port, to.ID, msg.TimeoutHeight, msg.TimeoutTimestamp), nil)
}

func (classic) packet(p channeltypes.Packet, ack []byte) packet {
	encoded, _ := p.Marshal() // none of its fields can fail
	sender, plain := transferIn(p.SourcePort, p.Data, transfertypes.EncodingJSON)
	return packet{
		source: ibcclient.ChannelEnd{Port: p.SourcePort, ID: p.SourceChannel}, destination: ibcclient.ChannelEnd{Port: p.DestinationPort, ID: p.DestinationChannel},
		sequence: p.Sequence, sender: sender, plain: plain,
		deadline: channeltypes.NewTimeout(p.TimeoutHeight, p.TimeoutTimestamp), encoded: encoded, ack: ack,
		commitment: ibcclient.CommitmentOf(channeltypes.CommitPacket(p)),
	}
}

func (classic) endAttribute(eventType string) string {
	if eventType == channeltypes.EventTypeWriteAck {
		return channeltypes.AttributeKeyDstChannel
	}
	return channeltypes.AttributeKeySrcChannel
}

func (classic) storeKey(eventType string, end ibcclient.ChannelEnd, sequence uint64) []byte {
	if eventType == channeltypes.EventTypeWriteAck {
		return host.PacketAcknowledgementKey(end.Port, end.ID, sequence)
	}
	return host.PacketCommitmentKey(end.Port, end.ID, sequence)
}

func (c classic) message(ctx context.Context, p prover, m pendingMsg) (sdk.Msg, error) {
	var packet channeltypes.Packet
	if err := packet.Unmarshal(m.packet.encoded); err != nil {
		return nil, err
	}
	end := m.lane.from
	for _, sequence := range m.unwritten { // against the header of the message's own proof, so To refuses a forged one
		if ack, err := p.prove(ctx, host.PacketAcknowledgementKey(end.Port, end.ID, sequence)); err != nil || len(ack.Value) > 0 {
			return nil, cmp.Or(err, errHiddenAck)
		}
	}
	switch m.kind {
	case receive:
		proven, err := p.commitment(ctx, host.PacketCommitmentKey(end.Port, end.ID, packet.Sequence), channeltypes.CommitPacket(packet))
		return channeltypes.NewMsgRecvPacket(packet, proven.Proof, proven.Height, p.signer), err
	case acknowledge:
		proven, err := p.commitment(ctx, host.PacketAcknowledgementKey(end.Port, end.ID, packet.Sequence), channeltypes.CommitAcknowledgement(m.packet.ack))
		return channeltypes.NewMsgAcknowledgement(packet, m.packet.ack, proven.Proof, proven.Height, p.signer), err
	case timeOut:
		return c.timeout(ctx, p, m.lane, packet)
	default:
		closed, err := p.prove(ctx, host.ChannelKey(end.Port, end.ID))
		return channeltypes.NewMsgChannelCloseConfirm(m.lane.to.Port, m.lane.to.ID, closed.Proof, closed.Height, p.signer), err
	}
}

func (classic) timeout(ctx context.Context, p prover, l lane, packet channeltypes.Packet) (sdk.Msg, error) {
	// A packet that was unreceived at its deadline, or at the closing, stays so at any later header.
	key, nextReceive := host.PacketReceiptKey(l.from.Port, l.from.ID, packet.Sequence), packet.Sequence
	if l.ordered {
		key = host.NextSequenceRecvKey(l.from.Port, l.from.ID)
	}
	unreceived, err := p.prove(ctx, key)
	if err != nil {
		return nil, err
	}
	switch {
	case l.ordered && len(unreceived.Value) == 8:
		nextReceive = sdk.BigEndianToUint64(unreceived.Value)
	case len(unreceived.Value) > 0:
		return nil, errOvertaken
	}
	if nextReceive > packet.Sequence {
		return nil, errOvertaken
	}
	if !l.fromClosed {
		return channeltypes.NewMsgTimeout(packet, nextReceive, unreceived.Proof, unreceived.Height, p.signer), nil
	}
	closed, err := p.prove(ctx, host.ChannelKey(l.from.Port, l.from.ID))
	return channeltypes.NewMsgTimeoutOnClose(packet, nextReceive, unreceived.Proof, closed.Proof, closed.Height, p.signer), err
}
