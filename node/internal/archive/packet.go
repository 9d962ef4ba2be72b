package archive

import (
	"encoding/hex"
	"errors"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

// ibc returns the packet as ibc-go knows it: by its source and destination.
func (p *Packet) ibc() channeltypes.Packet {
	timeout := clienttypes.NewHeight(p.TimeoutRevision, p.TimeoutHeight)
	if p.ID.Acknowledged {
		return channeltypes.NewPacket(p.Data, p.ID.Sequence, p.Route.CounterpartyPort, p.Route.CounterpartyChannel,
			p.ID.Port, p.ID.Channel, timeout, p.TimeoutTimestamp)
	}
	return channeltypes.NewPacket(p.Data, p.ID.Sequence, p.ID.Port, p.ID.Channel,
		p.Route.CounterpartyPort, p.Route.CounterpartyChannel, timeout, p.TimeoutTimestamp)
}

// commitment returns what the chain's state holds for this event.
func (p *Packet) commitment() []byte {
	if p.ID.Acknowledged {
		return channeltypes.CommitAcknowledgement(p.Acknowledgement)
	}
	return channeltypes.CommitPacket(p.ibc())
}

// event rebuilds the event that ibc-go emitted. Events are not stored as they come, so that a peer
// has no attribute to fill that goes unchecked.
func (p *Packet) event() abci.Event {
	event := abci.Event{Type: channeltypes.EventTypeSendPacket}
	add := func(key, value string) {
		event.Attributes = append(event.Attributes, abci.EventAttribute{Key: key, Value: value, Index: true})
	}
	packet := p.ibc()
	add(channeltypes.AttributeKeyDataHex, hex.EncodeToString(packet.Data))
	add(channeltypes.AttributeKeyTimeoutHeight, packet.TimeoutHeight.String())
	add(channeltypes.AttributeKeyTimeoutTimestamp, strconv.FormatUint(packet.TimeoutTimestamp, 10))
	add(channeltypes.AttributeKeySequence, strconv.FormatUint(packet.Sequence, 10))
	add(channeltypes.AttributeKeySrcPort, packet.SourcePort)
	add(channeltypes.AttributeKeySrcChannel, packet.SourceChannel)
	add(channeltypes.AttributeKeyDstPort, packet.DestinationPort)
	add(channeltypes.AttributeKeyDstChannel, packet.DestinationChannel)
	if p.ID.Acknowledged {
		event.Type = channeltypes.EventTypeWriteAck
		add(channeltypes.AttributeKeyAckHex, hex.EncodeToString(p.Acknowledgement))
	}
	ordering := channeltypes.UNORDERED
	if p.Route.Ordered {
		ordering = channeltypes.ORDERED
	}
	add(channeltypes.AttributeKeyChannelOrdering, ordering.String())
	add(channeltypes.AttributeKeyConnection, p.Route.Connection)
	add(channeltypes.AttributeKeyConnectionID, p.Route.Connection)
	return event
}

// packetsIn picks out the sends and acknowledgements. IBC v2 emits events of the same names and
// another shape, which are passed over.
func packetsIn(events []abci.Event) []Packet {
	var packets []Packet
	for _, event := range events {
		if event.Type != channeltypes.EventTypeSendPacket && event.Type != channeltypes.EventTypeWriteAck {
			continue
		}
		if packet, err := parsePacket(event); err == nil {
			packets = append(packets, packet)
		}
	}
	return packets
}

// emitted reports whether every packet is among the events.
func emitted(packets []Packet, events []abci.Event) bool {
	found := map[PacketID]bool{}
	for _, packet := range packetsIn(events) {
		found[packet.ID] = true
	}
	for _, packet := range packets {
		if !found[packet.ID] {
			return false
		}
	}
	return true
}

func parsePacket(event abci.Event) (Packet, error) {
	values := make(map[string]string, len(event.Attributes))
	for _, attribute := range event.Attributes {
		values[attribute.Key] = attribute.Value
	}
	data, dataErr := hex.DecodeString(values[channeltypes.AttributeKeyDataHex])
	ack, ackErr := hex.DecodeString(values[channeltypes.AttributeKeyAckHex])
	sequence, sequenceErr := strconv.ParseUint(values[channeltypes.AttributeKeySequence], 10, 64)
	timestamp, timestampErr := strconv.ParseUint(values[channeltypes.AttributeKeyTimeoutTimestamp], 10, 64)
	height, heightErr := clienttypes.ParseHeight(values[channeltypes.AttributeKeyTimeoutHeight])

	acknowledged := event.Type == channeltypes.EventTypeWriteAck
	ours, theirs := endKeys(acknowledged), endKeys(!acknowledged)
	return Packet{
		ID: PacketID{Acknowledged: acknowledged, Port: values[ours.port], Channel: values[ours.channel], Sequence: sequence},
		Route: Route{
			CounterpartyPort:    values[theirs.port],
			CounterpartyChannel: values[theirs.channel],
			Connection:          values[channeltypes.AttributeKeyConnectionID],
			Ordered:             values[channeltypes.AttributeKeyChannelOrdering] == channeltypes.ORDERED.String(),
		},
		Data:             data,
		TimeoutRevision:  height.RevisionNumber,
		TimeoutHeight:    height.RevisionHeight,
		TimeoutTimestamp: timestamp,
		Acknowledgement:  ack,
	}, errors.Join(dataErr, ackErr, sequenceErr, timestampErr, heightErr)
}

type attributeKeys struct{ port, channel string }

// endKeys returns the attributes that name one end of a packet's channel.
func endKeys(destination bool) attributeKeys {
	if destination {
		return attributeKeys{channeltypes.AttributeKeyDstPort, channeltypes.AttributeKeyDstChannel}
	}
	return attributeKeys{channeltypes.AttributeKeySrcPort, channeltypes.AttributeKeySrcChannel}
}
