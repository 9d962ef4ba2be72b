package ibcclient

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

// searchResults bounds a search. One result is expected.
const searchResults = 10

// PacketEvent is what an event says about a packet. State holds only hashes of it.
type PacketEvent struct {
	Packet channeltypes.Packet
	Ack    []byte // in a write_acknowledgement event
}

// ParsePacketEvent reads a send_packet or write_acknowledgement event.
func ParsePacketEvent(event abci.Event) (PacketEvent, error) {
	values := attributes(event)
	sequence, badSequence := strconv.ParseUint(values[channeltypes.AttributeKeySequence], 10, 64)
	timestamp, badTimestamp := strconv.ParseUint(values[channeltypes.AttributeKeyTimeoutTimestamp], 10, 64)
	height, badHeight := clienttypes.ParseHeight(values[channeltypes.AttributeKeyTimeoutHeight])
	data, badData := hex.DecodeString(values[channeltypes.AttributeKeyDataHex])
	ack, badAck := hex.DecodeString(values[channeltypes.AttributeKeyAckHex])
	packet := channeltypes.NewPacket(data, sequence,
		values[channeltypes.AttributeKeySrcPort], values[channeltypes.AttributeKeySrcChannel],
		values[channeltypes.AttributeKeyDstPort], values[channeltypes.AttributeKeyDstChannel], height, timestamp)
	if err := errors.Join(badSequence, badTimestamp, badHeight, badData, badAck, packet.ValidateBasic()); err != nil {
		return PacketEvent{}, fmt.Errorf("%s event: %w", event.Type, err)
	}
	return PacketEvent{Packet: packet, Ack: ack}, nil
}

// eventKey names an event on the chain that emitted it.
type eventKey struct {
	kind     string // send_packet or write_acknowledgement
	channel  string // that chain's end
	sequence uint64
}

func sendOf(channel ChannelEnd, sequence uint64) eventKey {
	return eventKey{channeltypes.EventTypeSendPacket, channel.ID, sequence}
}

func ackOf(channel ChannelEnd, sequence uint64) eventKey {
	return eventKey{channeltypes.EventTypeWriteAck, channel.ID, sequence}
}

// query has no more conditions than it needs, since the indexer scans all matches of each.
func (k eventKey) query() string {
	side := channeltypes.AttributeKeySrcChannel
	if k.kind == channeltypes.EventTypeWriteAck {
		side = channeltypes.AttributeKeyDstChannel
	}
	return fmt.Sprintf("%[1]s.%[2]s='%[3]d' AND %[1]s.%[4]s='%[5]s'", k.kind, channeltypes.AttributeKeySequence, k.sequence, side, k.channel)
}

// packetEvents picks out the well-formed sends and acknowledgements.
func packetEvents(events []abci.Event) map[eventKey]PacketEvent {
	found := make(map[eventKey]PacketEvent)
	for _, event := range events {
		if event.Type != channeltypes.EventTypeSendPacket && event.Type != channeltypes.EventTypeWriteAck {
			continue
		}
		parsed, err := ParsePacketEvent(event)
		if err != nil {
			continue
		}
		key := eventKey{event.Type, parsed.Packet.SourceChannel, parsed.Packet.Sequence}
		if event.Type == channeltypes.EventTypeWriteAck {
			key.channel = parsed.Packet.DestinationChannel
		}
		found[key] = parsed
	}
	return found
}

// searchEvent finds an event, among transactions or else among blocks' own events. It also returns
// those that were emitted with it, since relayers work in batches.
func (c *Chain) searchEvent(ctx context.Context, key eventKey) (map[eventKey]PacketEvent, error) {
	return callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (map[eventKey]PacketEvent, error) {
		txs, err := e.searchTxs(ctx, key.query(), searchResults)
		if err != nil {
			return nil, err
		}
		found := packetEvents(eventsOf(txs))
		if _, ok := found[key]; ok {
			return found, nil
		}
		events, err := searchBlocks(ctx, e.rpc, key.query())
		if err != nil {
			return nil, err
		}
		found = packetEvents(events)
		if _, ok := found[key]; ok {
			return found, nil
		}
		return nil, fmt.Errorf("no event matches %s", key.query())
	})
}

func searchBlocks(ctx context.Context, rpc *rpchttp.HTTP, query string) ([]abci.Event, error) {
	result, err := rpc.BlockSearch(ctx, query, new(1), new(searchResults), "asc")
	if err != nil {
		return nil, err
	}
	var events []abci.Event
	for _, block := range result.Blocks[:min(len(result.Blocks), searchResults)] {
		if block == nil || block.Block == nil {
			continue
		}
		results, err := rpc.BlockResults(ctx, &block.Block.Height)
		if err != nil {
			return nil, err
		}
		events = append(events, results.FinalizeBlockEvents...)
	}
	return events, nil
}
