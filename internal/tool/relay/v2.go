package relay

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	hostv2 "github.com/cosmos/ibc-go/v10/modules/core/24-host/v2"

	"example.org/changeover/internal/ibcclient"
)

// sequencesPerQuery keeps a request well within what a stock RPC accepts.
const sequencesPerQuery = 10_000

// v2 is IBC v2: packets between a pair of clients, with no order, and no closing.
type v2 struct{}

// lanes finds one on a link that has no connection: see [ibcclient.Link.AttachPair].
func (v v2) lanes(_ context.Context, d ibcclient.Direction, _ gogogrpc.ClientConn) ([]lane, error) {
	if d.From.ConnectionID != "" {
		return nil, nil
	}
	return []lane{{protocol: v, from: ibcclient.ChannelEnd{ID: d.From.ClientID}, to: ibcclient.ChannelEnd{ID: d.To.ClientID}}}, nil
}

func (v2) committed(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd) (commitments, error) {
	found := commitments{}
	_, err := ibcclient.AllSmallItems(func(page *query.PageRequest) (sequences []uint64, _ *query.PageResponse, _ error) {
		response, err := channelv2.NewQueryClient(state).PacketCommitments(ctx, &channelv2.QueryPacketCommitmentsRequest{ClientId: end.ID, Pagination: page})
		for _, commitment := range response.GetCommitments() {
			found[commitment.Sequence], sequences = ibcclient.CommitmentOf(commitment.Data), append(sequences, commitment.Sequence)
		}
		return sequences, response.GetPagination(), err
	})
	return found, err
}

func (v2) unreceived(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd, sent []uint64) (missing []uint64, _ error) {
	for some := range slices.Chunk(sent, sequencesPerQuery) {
		response, err := channelv2.NewQueryClient(state).UnreceivedPackets(ctx, &channelv2.QueryUnreceivedPacketsRequest{ClientId: end.ID, Sequences: some})
		if err != nil {
			return nil, err
		}
		missing = append(missing, response.Sequences...)
	}
	slices.Sort(missing)
	return missing, nil
}

func (v2) uncleared(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd, sent []uint64) ([]uint64, error) {
	response, err := channelv2.NewQueryClient(state).UnreceivedAcks(ctx, &channelv2.QueryUnreceivedAcksRequest{ClientId: end.ID, PacketAckSequences: sent})
	return response.GetSequences(), err
}

func (v2) acknowledged(ctx context.Context, state gogogrpc.ClientConn, end ibcclient.ChannelEnd, received []uint64) (commitments, error) {
	written := commitments{}
	for some := range slices.Chunk(received, sequencesPerQuery) {
		response, err := channelv2.NewQueryClient(state).PacketAcknowledgements(ctx,
			&channelv2.QueryPacketAcknowledgementsRequest{ClientId: end.ID, PacketCommitmentSequences: some})
		if err != nil {
			return nil, err
		}
		for _, ack := range response.Acknowledgements {
			written[ack.Sequence] = ibcclient.CommitmentOf(ack.Data)
		}
	}
	return written, nil
}

func (v2) acknowledgement(ofApp []byte) ([]byte, ibcclient.Commitment) {
	ack := channelv2.NewAcknowledgement(ofApp)
	encoded, _ := ack.Marshal() // bytes always encode
	return encoded, ibcclient.CommitmentOf(channelv2.CommitAcknowledgement(ack))
}

func (v v2) parse(event abci.Event) (packet, error) {
	var p channelv2.Packet
	encoded, badPacket := hexAttribute(event, channelv2.AttributeKeyEncodedPacketHex)
	ack, badAck := hexAttribute(event, channelv2.AttributeKeyEncodedAckHex)
	if err := errors.Join(badPacket, badAck, p.Unmarshal(encoded), p.ValidateBasic(), new(channelv2.Acknowledgement).Unmarshal(ack)); err != nil {
		return packet{}, fmt.Errorf("%s event: %w", event.Type, err)
	}
	return v.packet(p, ack), nil
}

func (v v2) transfer(msg *transfertypes.MsgTransfer, data transfertypes.FungibleTokenPacketData, to ibcclient.ChannelEnd, sequence uint64) packet {
	encoding := cmp.Or(msg.Encoding, transfertypes.EncodingJSON)
	value, _ := transfertypes.MarshalPacketData(data, transfertypes.V1, encoding) // or else no chain has such a packet
	payload := channelv2.NewPayload(transfertypes.PortID, transfertypes.PortID, transfertypes.V1, encoding, value)
	return v.packet(channelv2.NewPacket(sequence, msg.SourceChannel, to.ID, msg.TimeoutTimestamp, payload), nil)
}

func (v2) packet(p channelv2.Packet, ack []byte) packet {
	encoded, _ := p.Marshal() // none of its fields can fail

	const second = uint64(time.Second) // in which it counts its deadline
	deadline := channeltypes.Timeout{Timestamp: min(p.TimeoutTimestamp, math.MaxUint64/second) * second}
	payload := p.Payloads[0] // a valid packet has one
	sender, plain := transferIn(payload.SourcePort, payload.Value, payload.Encoding)
	return packet{
		source: ibcclient.ChannelEnd{ID: p.SourceClient}, destination: ibcclient.ChannelEnd{ID: p.DestinationClient}, sequence: p.Sequence, deadline: deadline,
		sender: sender, plain: plain, encoded: encoded, ack: ack,
		commitment: ibcclient.CommitmentOf(channelv2.CommitPacket(p)),
	}
}

func hexAttribute(event abci.Event, key string) ([]byte, error) {
	for _, attribute := range event.Attributes {
		if attribute.Key == key {
			return hex.DecodeString(attribute.Value)
		}
	}
	return nil, nil
}

func (v2) endAttribute(eventType string) string {
	if eventType == channelv2.EventTypeWriteAck {
		return channelv2.AttributeKeyDstClient
	}
	return channelv2.AttributeKeySrcClient
}

func (v2) storeKey(eventType string, end ibcclient.ChannelEnd, sequence uint64) []byte {
	if eventType == channelv2.EventTypeWriteAck {
		return hostv2.PacketAcknowledgementKey(end.ID, sequence)
	}
	return hostv2.PacketCommitmentKey(end.ID, sequence)
}

func (v2) message(ctx context.Context, p prover, m pendingMsg) (sdk.Msg, error) {
	var packet channelv2.Packet
	var ack channelv2.Acknowledgement
	if err := errors.Join(packet.Unmarshal(m.packet.encoded), ack.Unmarshal(m.packet.ack)); err != nil {
		return nil, err
	}
	client := m.lane.from.ID
	switch m.kind {
	case receive:
		proven, err := p.commitment(ctx, hostv2.PacketCommitmentKey(client, packet.Sequence), channelv2.CommitPacket(packet))
		return channelv2.NewMsgRecvPacket(packet, proven.Proof, proven.Height, p.signer), err
	case acknowledge:
		proven, err := p.commitment(ctx, hostv2.PacketAcknowledgementKey(client, packet.Sequence), channelv2.CommitAcknowledgement(ack))
		return channelv2.NewMsgAcknowledgement(packet, ack, proven.Proof, proven.Height, p.signer), err
	default: // a timeout, since its lanes never close
		receipt, err := p.prove(ctx, hostv2.PacketReceiptKey(client, packet.Sequence))
		if err == nil && len(receipt.Value) > 0 {
			err = errOvertaken
		}
		return channelv2.NewMsgTimeout(packet, receipt.Proof, receipt.Height, p.signer), err
	}
}
