package archive

import (
	"encoding/hex"
	"errors"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
)

// IBC v2 sends packets between a pair of clients, with no channel. The archive files them as it does any other:
// under this chain's client in place of a channel, and with no port.

func (id PacketID) isV2() bool { return id.Port == "" }

// v2 returns the packet as IBC v2 knows it.
func (p *Packet) v2() channelv2.Packet {
	source, destination := p.ID.Channel, p.Route.CounterpartyChannel
	if p.ID.Acknowledged {
		source, destination = destination, source
	}
	var e Envelope // a peer may have left it out
	if p.Envelope != nil {
		e = *p.Envelope
	}
	payload := channelv2.NewPayload(e.SourcePort, e.DestinationPort, e.Version, e.Encoding, p.Data)
	return channelv2.NewPacket(p.ID.Sequence, source, destination, p.TimeoutTimestamp, payload)
}

func (p *Packet) v2Acknowledgement() channelv2.Acknowledgement {
	return channelv2.NewAcknowledgement(p.Acknowledgement)
}

func (p *Packet) v2Event() abci.Event {
	packet, ack := p.v2(), p.v2Acknowledgement()
	encoded, _ := packet.Marshal() // strings, bytes and numbers always encode
	event := abci.Event{Type: channelv2.EventTypeSendPacket}
	addAttribute(&event, channelv2.AttributeKeySrcClient, packet.SourceClient)
	addAttribute(&event, channelv2.AttributeKeyDstClient, packet.DestinationClient)
	addAttribute(&event, channelv2.AttributeKeySequence, strconv.FormatUint(packet.Sequence, 10))
	addAttribute(&event, channelv2.AttributeKeyTimeoutTimestamp, strconv.FormatUint(packet.TimeoutTimestamp, 10))
	addAttribute(&event, channelv2.AttributeKeyEncodedPacketHex, hex.EncodeToString(encoded))
	if p.ID.Acknowledged {
		event.Type = channelv2.EventTypeWriteAck
		addAttribute(&event, channelv2.AttributeKeyEncodedAckHex, hex.EncodeToString(ack.Acknowledgement()))
	}
	return event
}

func parseV2Packet(acknowledged bool, values map[string]string) (Packet, error) {
	var packet channelv2.Packet
	var ack channelv2.Acknowledgement
	encoded, packetErr := hex.DecodeString(values[channelv2.AttributeKeyEncodedPacketHex])
	encodedAck, ackErr := hex.DecodeString(values[channelv2.AttributeKeyEncodedAckHex])
	if err := errors.Join(packetErr, ackErr, packet.Unmarshal(encoded), ack.Unmarshal(encodedAck)); err != nil {
		return Packet{}, err
	}
	if len(packet.Payloads) != 1 || acknowledged && len(ack.AppAcknowledgements) != 1 {
		return Packet{}, errors.New("ibc-go allows a packet one payload, and an acknowledgement one reply")
	}
	payload, ours, theirs := packet.Payloads[0], packet.SourceClient, packet.DestinationClient
	var reply []byte
	if acknowledged {
		ours, theirs, reply = theirs, ours, ack.AppAcknowledgements[0]
	}
	return Packet{
		ID:               PacketID{Acknowledged: acknowledged, Channel: ours, Sequence: packet.Sequence},
		Route:            Route{CounterpartyChannel: theirs},
		Envelope:         &Envelope{payload.SourcePort, payload.DestinationPort, payload.Version, payload.Encoding},
		Data:             payload.Value,
		TimeoutTimestamp: packet.TimeoutTimestamp,
		Acknowledgement:  reply,
	}, nil
}
