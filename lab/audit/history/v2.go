package history

import (
	"bytes"
	"encoding/hex"
	"math"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	hostv2 "github.com/cosmos/ibc-go/v10/modules/core/24-host/v2"
)

// IBC v2 carries packets between a pair of clients. The audit takes each such client for one end of an unordered
// channel with no connection, and so holds its packets to the same checks as any others.

// IsV2 reports whether the channel is one of a pair of clients.
func (c *Channel) IsV2() bool { return c.Connection == nil }

func (c *Chain) nameCounterparty(block *Block, msg *clientv2.MsgRegisterCounterparty) {
	if client := c.client(msg.ClientId); client != nil && c.Channels[client.ID] == nil { // 2.2 refuses a second
		c.Channels[client.ID] = &Channel{Chain: c, ID: client.ID, RemoteID: msg.CounterpartyClientId, Client: client, Opened: block}
	}
}

func isV2(event abci.Event) bool { return Attribute(event, "encoded_packet_hex") != "" }

func v2SendIn(event abci.Event) *Step {
	var packet channelv2.Packet
	encoded, _ := hex.DecodeString(Attribute(event, "encoded_packet_hex"))
	_ = packet.Unmarshal(encoded) // what is malformed matches no receipt
	return &Step{Kind: Send, Contents: v2ContentsOf(packet)}
}

func v2ContentsOf(p channelv2.Packet) Contents {
	var payload channelv2.Payload
	if len(p.Payloads) > 0 { // ibc-go allows no more than one
		payload = p.Payloads[0]
	}
	return Contents{IsV2: true, Encoding: payload.Encoding, Commitment: channelv2.CommitPacket(p), Packet: channeltypes.Packet{
		Sequence: p.Sequence, Data: payload.Value, TimeoutTimestamp: Nanoseconds(p.TimeoutTimestamp),
		SourcePort: payload.SourcePort, SourceChannel: p.SourceClient,
		DestinationPort: payload.DestinationPort, DestinationChannel: p.DestinationClient,
	}}
}

// Nanoseconds converts a deadline of IBC v2, which counts in seconds.
func Nanoseconds(seconds uint64) uint64 {
	const second = uint64(time.Second)
	return min(seconds, math.MaxUint64/second) * second
}

func v2RelayIn(message Message) (step *Step) {
	switch body := message.Body.(type) {
	case *channelv2.MsgRecvPacket:
		var ack channelv2.Acknowledgement
		_ = ack.Unmarshal(writtenAck(message, "encoded_acknowledgement_hex")) // if malformed, the credit will not match
		p := body.Packet
		step = &Step{Kind: Receipt, Contents: v2ContentsOf(p), Signer: body.Signer, Rejected: isV2Error(ack)}
		step.Proof = Proof{body.ProofHeight, body.ProofCommitment, hostv2.PacketCommitmentKey(p.SourceClient, p.Sequence), step.Commitment}
	case *channelv2.MsgAcknowledgement:
		p, ack := body.Packet, body.Acknowledgement
		step = &Step{Kind: Ack, Contents: v2ContentsOf(p), Signer: body.Signer, Rejected: isV2Error(ack)}
		step.Proof = Proof{body.ProofHeight, body.ProofAcked, hostv2.PacketAcknowledgementKey(p.DestinationClient, p.Sequence), channelv2.CommitAcknowledgement(ack)}
	case *channelv2.MsgTimeout:
		p := body.Packet
		step = &Step{Kind: Timeout, Contents: v2ContentsOf(p), Signer: body.Signer}
		step.Proof = Proof{Height: body.ProofHeight, Bytes: body.ProofUnreceived, Key: hostv2.PacketReceiptKey(p.DestinationClient, p.Sequence)}
	default:
		return nil
	}
	var response channelv2.MsgRecvPacketResponse // all three have the same shape
	step.Repeat = response.Unmarshal(message.Response) == nil && response.Result == channelv2.NOOP
	return step
}

func isV2Error(ack channelv2.Acknowledgement) bool {
	return len(ack.AppAcknowledgements) > 0 && bytes.Equal(ack.AppAcknowledgements[0], channelv2.ErrorAcknowledgement[:])
}
