package history

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

// A Packet is everything that was done under one source chain, channel and sequence.
type Packet struct {
	PacketID
	Sent *Step // nil if no verified block sent it
	// The steps that their results say took effect.
	Receipts, Acks, Timeouts []*Step
	// The steps that their results say did not.
	Duplicates []*Step
}

// A PacketID identifies a packet.
type PacketID struct {
	From, To *Chain
	Channel  string
	Sequence uint64
}

// A Step is a send, a receipt, an acknowledgement or a timeout.
type Step struct {
	Message
	Block  *Block
	Packet channeltypes.Packet // as this step has it
	Order  int                 // rises from step to step on one chain
}

func (id PacketID) String() string {
	return fmt.Sprintf("packet %d of %s/%s", id.Sequence, id.From.ID, id.Channel)
}

// Source is the channel that the packet left by, or nil if no handshake opened one.
func (id PacketID) Source() *Channel { return id.From.Channels[id.Channel] }

// Rejected reports whether the step is, or wrote, an error acknowledgement.
func (s *Step) Rejected() bool {
	var ack []byte
	if msg, ok := s.Body.(*channeltypes.MsgAcknowledgement); ok {
		ack = msg.Acknowledgement
	}
	for _, event := range s.Events {
		if event.Type == "write_acknowledgement" {
			ack, _ = hex.DecodeString(Attribute(event, "packet_ack_hex"))
		}
	}
	var outcome struct{ Error *string }
	return json.Unmarshal(ack, &outcome) == nil && outcome.Error != nil
}

// Refunds lists the steps that gave the packet's value back: timeouts and error acknowledgements.
func (p *Packet) Refunds() []*Step {
	refunds := append([]*Step(nil), p.Timeouts...)
	for _, ack := range p.Acks {
		if ack.Rejected() {
			refunds = append(refunds, ack)
		}
	}
	return refunds
}

// Delivery returns the first receipt that was not rejected, or nil.
func (p *Packet) Delivery() *Step {
	for _, receipt := range p.Receipts {
		if !receipt.Rejected() {
			return receipt
		}
	}
	return nil
}

// FirstSeen returns when the first of some steps was seen, or Never.
func FirstSeen(steps []*Step) time.Time {
	if len(steps) == 0 {
		return Never
	}
	return steps[0].Block.Seen
}

// packetTracer gathers steps under the packets that they name.
type packetTracer struct {
	run     *Run
	packets map[PacketID]*Packet
	steps   int
}

func (r *Run) tracePackets() {
	tracer := packetTracer{run: r, packets: map[PacketID]*Packet{}}
	for _, chain := range r.Chains {
		for block, message := range chain.Messages() {
			tracer.traceRelay(chain, block, message)
			for _, event := range message.Events {
				if event.Type == "send_packet" {
					tracer.traceSend(chain, block, message, event)
				}
			}
		}
	}
}

func (t *packetTracer) traceSend(chain *Chain, block *Block, message Message, event abci.Event) {
	step := &Step{Message: message, Block: block, Packet: sentPacket(event)}
	packet := t.file(chain, step, false)
	if packet == nil {
		return
	}
	if packet.Sent == nil {
		packet.Sent = step
	}
	channel := packet.Source()
	channel.Sends = append(channel.Sends, packet)
	channel.Ordered = Attribute(event, "packet_channel_ordering") == channeltypes.ORDERED.String()
}

// sentPacket reads a send. A field that is malformed stays zero, and then matches no receipt.
func sentPacket(event abci.Event) channeltypes.Packet {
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
	return packet
}

func (t *packetTracer) traceRelay(chain *Chain, block *Block, message Message) {
	step := &Step{Message: message, Block: block}
	var steps func(*Packet) *[]*Step
	switch body := message.Body.(type) {
	case *channeltypes.MsgRecvPacket:
		step.Packet, steps = body.Packet, func(p *Packet) *[]*Step { return &p.Receipts }
	case *channeltypes.MsgAcknowledgement:
		step.Packet, steps = body.Packet, func(p *Packet) *[]*Step { return &p.Acks }
	case *channeltypes.MsgTimeout:
		step.Packet, steps = body.Packet, func(p *Packet) *[]*Step { return &p.Timeouts }
	case *channeltypes.MsgTimeoutOnClose:
		step.Packet, steps = body.Packet, func(p *Packet) *[]*Step { return &p.Timeouts }
	default:
		return
	}
	var response channeltypes.MsgRecvPacketResponse // all four have the same shape
	if response.Unmarshal(message.Response) == nil && response.Result == channeltypes.NOOP {
		steps = func(p *Packet) *[]*Step { return &p.Duplicates }
	}
	_, inbound := message.Body.(*channeltypes.MsgRecvPacket)
	if packet := t.file(chain, step, inbound); packet != nil {
		*steps(packet) = append(*steps(packet), step)
	}
}

// file finds the packet that a step on chain belongs to.
func (t *packetTracer) file(chain *Chain, step *Step, inbound bool) *Packet {
	local := step.Packet.SourceChannel
	if inbound {
		local = step.Packet.DestinationChannel
	}
	channel := chain.Channels[local]
	if channel == nil {
		err := fmt.Errorf("block %d, with a packet on %s, which no handshake opened", step.Block.Height, local)
		chain.Garbled = append(chain.Garbled, Garbled{step.Block.Body.Source, err})
		return nil
	}
	id := PacketID{From: chain, To: channel.Peer(), Channel: step.Packet.SourceChannel, Sequence: step.Packet.Sequence}
	if inbound {
		id.From, id.To = id.To, id.From
	}
	if t.packets[id] == nil {
		t.packets[id] = &Packet{PacketID: id}
		t.run.Packets = append(t.run.Packets, t.packets[id])
	}
	t.steps++
	step.Order = t.steps
	return t.packets[id]
}
