package archive

import (
	"encoding/hex"
	"errors"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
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
	switch {
	case !p.ID.Acknowledged:
		return p.sendCommitment()
	case p.ID.isV2():
		return channelv2.CommitAcknowledgement(p.v2Acknowledgement())
	}
	return channeltypes.CommitAcknowledgement(p.Acknowledgement)
}

// sendCommitment returns what the state of the chain that sent the packet holds for it.
func (p *Packet) sendCommitment() []byte {
	if p.ID.isV2() {
		return channelv2.CommitPacket(p.v2())
	}
	return channeltypes.CommitPacket(p.ibc())
}

func addAttribute(event *abci.Event, key, value string) {
	event.Attributes = append(event.Attributes, abci.EventAttribute{Key: key, Value: value, Index: true})
}

// event rebuilds the event that ibc-go emitted. Events are not stored as they come, so that a peer
// has no attribute to fill that goes unchecked.
func (p *Packet) event() abci.Event {
	if p.ID.isV2() {
		return p.v2Event()
	}
	event := abci.Event{Type: channeltypes.EventTypeSendPacket}
	packet := p.ibc()
	addAttribute(&event, channeltypes.AttributeKeyDataHex, hex.EncodeToString(packet.Data))
	addAttribute(&event, channeltypes.AttributeKeyTimeoutHeight, packet.TimeoutHeight.String())
	addAttribute(&event, channeltypes.AttributeKeyTimeoutTimestamp, strconv.FormatUint(packet.TimeoutTimestamp, 10))
	addAttribute(&event, channeltypes.AttributeKeySequence, strconv.FormatUint(packet.Sequence, 10))
	addAttribute(&event, channeltypes.AttributeKeySrcPort, packet.SourcePort)
	addAttribute(&event, channeltypes.AttributeKeySrcChannel, packet.SourceChannel)
	addAttribute(&event, channeltypes.AttributeKeyDstPort, packet.DestinationPort)
	addAttribute(&event, channeltypes.AttributeKeyDstChannel, packet.DestinationChannel)
	if p.ID.Acknowledged {
		event.Type = channeltypes.EventTypeWriteAck
		addAttribute(&event, channeltypes.AttributeKeyAckHex, hex.EncodeToString(p.Acknowledgement))
	}
	ordering := channeltypes.UNORDERED
	if p.Route.Ordered {
		ordering = channeltypes.ORDERED
	}
	addAttribute(&event, channeltypes.AttributeKeyChannelOrdering, ordering.String())
	addAttribute(&event, channeltypes.AttributeKeyConnection, p.Route.Connection)
	addAttribute(&event, channeltypes.AttributeKeyConnectionID, p.Route.Connection)
	return event
}

// packetsIn picks out the sends and acknowledgements.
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
	acknowledged := event.Type == channeltypes.EventTypeWriteAck
	if _, isV2 := values[channelv2.AttributeKeyEncodedPacketHex]; isV2 { // its events have the same names, and another shape
		return parseV2Packet(acknowledged, values)
	}
	data, dataErr := hex.DecodeString(values[channeltypes.AttributeKeyDataHex])
	ack, ackErr := hex.DecodeString(values[channeltypes.AttributeKeyAckHex])
	sequence, sequenceErr := strconv.ParseUint(values[channeltypes.AttributeKeySequence], 10, 64)
	timestamp, timestampErr := strconv.ParseUint(values[channeltypes.AttributeKeyTimeoutTimestamp], 10, 64)
	height, heightErr := clienttypes.ParseHeight(values[channeltypes.AttributeKeyTimeoutHeight])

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

type attributeKeys struct{ port, channel, client string }

// endKeys returns the attributes that name one end of a packet's channel, or its client there.
func endKeys(destination bool) attributeKeys {
	if destination {
		return attributeKeys{channeltypes.AttributeKeyDstPort, channeltypes.AttributeKeyDstChannel, channelv2.AttributeKeyDstClient}
	}
	return attributeKeys{channeltypes.AttributeKeySrcPort, channeltypes.AttributeKeySrcChannel, channelv2.AttributeKeySrcClient}
}
