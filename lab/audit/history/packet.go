package history

import (
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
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

func (id PacketID) String() string {
	return fmt.Sprintf("packet %d of %s/%s", id.Sequence, id.From.ID, id.Channel)
}

// Source is the channel that the packet left by, or nil if no handshake opened one.
func (id PacketID) Source() *Channel { return id.From.Channels[id.Channel] }

// Refunds lists the steps that gave the packet's value back: timeouts and error acknowledgements.
func (p *Packet) Refunds() []*Step {
	refunds := append([]*Step(nil), p.Timeouts...)
	for _, ack := range p.Acks {
		if ack.Rejected {
			refunds = append(refunds, ack)
		}
	}
	return refunds
}

// Delivery returns the first receipt that was not rejected, or nil.
func (p *Packet) Delivery() *Step {
	for _, receipt := range p.Receipts {
		if !receipt.Rejected {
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
	step := sendIn(event)
	if forked := chain.First > 1; forked && chain.Channels[step.Packet.SourceChannel] == nil {
		chain.SentAway++
		return
	}
	packet := t.file(chain, block, message, step)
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

func (t *packetTracer) traceRelay(chain *Chain, block *Block, message Message) {
	step := relayIn(message)
	if step == nil {
		return
	}
	switch packet := t.file(chain, block, message, step); {
	case packet == nil:
	case step.Repeat:
		packet.Duplicates = append(packet.Duplicates, step)
	case step.Kind == Receipt:
		packet.Receipts = append(packet.Receipts, step)
	case step.Kind == Ack:
		packet.Acks = append(packet.Acks, step)
	default:
		packet.Timeouts = append(packet.Timeouts, step)
	}
}

// file gives a step its place on chain, and finds the packet that it belongs to.
func (t *packetTracer) file(chain *Chain, block *Block, message Message, step *Step) *Packet {
	step.Block, step.Message = block, message
	local, inbound := step.Packet.SourceChannel, step.Kind == Receipt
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
