package history

import (
	"encoding/hex"
	"encoding/json"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
)

// A Step is a send, a receipt, an acknowledgement or a timeout.
type Step struct {
	Message
	Kind  StepKind
	Block *Block
	Order int // rises from step to step on one chain
	Contents
	Proof    Proof  // that the relayer gave; a send has none
	Signer   string // of the relayer's message
	Rejected bool   // it is, or wrote, an error acknowledgement
	Repeat   bool   // its result says that it took no effect
}

// A StepKind is what a step does to a packet.
type StepKind int

// The kinds of step.
const (
	Send StepKind = iota
	Receipt
	Ack
	Timeout
)

// Contents are a packet as one step has it.
type Contents struct {
	// Packet is in classic IBC's shape. That of IBC v2 has clients for channels, and its deadline in nanoseconds.
	Packet     channeltypes.Packet
	IsV2       bool
	Encoding   string // of its data, where the packet names one
	Commitment []byte // covers what that shape has no room for
}

// A Proof is a relayer's evidence of what the other chain's state held, and what that must be for the step to be due.
type Proof struct {
	Height     clienttypes.Height
	Bytes      []byte
	Key, Value []byte // a timeout has no value: its key is that of the receipt that must be absent
}

// sendIn reads a send. A field that is malformed stays zero, and then matches no receipt.
func sendIn(event abci.Event) *Step {
	if isV2(event) {
		return v2SendIn(event)
	}
	packet := channeltypes.Packet{
		SourcePort:         Attribute(event, "packet_src_port"),
		SourceChannel:      Attribute(event, "packet_src_channel"),
		DestinationPort:    Attribute(event, "packet_dst_port"),
		DestinationChannel: Attribute(event, "packet_dst_channel"),
	}
	packet.Sequence, _ = strconv.ParseUint(Attribute(event, "packet_sequence"), 10, 64)
	packet.Data, _ = hex.DecodeString(Attribute(event, "packet_data_hex"))
	packet.TimeoutHeight, _ = clienttypes.ParseHeight(Attribute(event, "packet_timeout_height"))
	packet.TimeoutTimestamp, _ = strconv.ParseUint(Attribute(event, "packet_timeout_timestamp"), 10, 64)
	return &Step{Kind: Send, Contents: contentsOf(packet)}
}

func contentsOf(packet channeltypes.Packet) Contents {
	return Contents{Packet: packet, Commitment: channeltypes.CommitPacket(packet)}
}

// relayIn reads a relayer's message. It returns nil for any other.
func relayIn(message Message) (step *Step) {
	switch body := message.Body.(type) {
	case *channeltypes.MsgRecvPacket:
		p := body.Packet
		key := host.PacketCommitmentKey(p.SourcePort, p.SourceChannel, p.Sequence)
		step = &Step{Kind: Receipt, Contents: contentsOf(p), Signer: body.Signer, Rejected: isError(writtenAck(message, "packet_ack_hex"))}
		step.Proof = Proof{body.ProofHeight, body.ProofCommitment, key, step.Commitment}
	case *channeltypes.MsgAcknowledgement:
		p := body.Packet
		key := host.PacketAcknowledgementKey(p.DestinationPort, p.DestinationChannel, p.Sequence)
		step = &Step{Kind: Ack, Contents: contentsOf(p), Signer: body.Signer, Rejected: isError(body.Acknowledgement)}
		step.Proof = Proof{body.ProofHeight, body.ProofAcked, key, channeltypes.CommitAcknowledgement(body.Acknowledgement)}
	case *channeltypes.MsgTimeout:
		step = timeoutOf(body.Packet, body.ProofHeight, body.ProofUnreceived, body.Signer)
	case *channeltypes.MsgTimeoutOnClose:
		step = timeoutOf(body.Packet, body.ProofHeight, body.ProofUnreceived, body.Signer)
	default:
		return v2RelayIn(message)
	}
	var response channeltypes.MsgRecvPacketResponse // all four have the same shape
	step.Repeat = response.Unmarshal(message.Response) == nil && response.Result == channeltypes.NOOP
	return step
}

func timeoutOf(p channeltypes.Packet, height clienttypes.Height, proof []byte, signer string) *Step {
	key := host.PacketReceiptKey(p.DestinationPort, p.DestinationChannel, p.Sequence)
	return &Step{Kind: Timeout, Contents: contentsOf(p), Signer: signer, Proof: Proof{Height: height, Bytes: proof, Key: key}}
}

// writtenAck returns the last acknowledgement that a message wrote, from the named attribute of its event.
func writtenAck(message Message, attribute string) (ack []byte) {
	for _, event := range message.Events {
		if event.Type == "write_acknowledgement" {
			ack, _ = hex.DecodeString(Attribute(event, attribute))
		}
	}
	return ack
}

func isError(ack []byte) bool {
	var outcome struct{ Error *string }
	return json.Unmarshal(ack, &outcome) == nil && outcome.Error != nil
}
