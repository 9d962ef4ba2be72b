package relay

import (
	"context"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/internal/ibcclient"
)

// searchResults bounds a search. One result is expected.
const searchResults = 10

// eventKey names an event on the chain that emitted it.
type eventKey struct {
	protocol protocol
	kind     string // send_packet or write_acknowledgement
	end      string // that chain's
	sequence uint64
}

func (l lane) sendOnFrom(sequence uint64) eventKey {
	return eventKey{l.protocol, channeltypes.EventTypeSendPacket, l.from.ID, sequence}
}

func (l lane) ackOnFrom(sequence uint64) eventKey {
	return eventKey{l.protocol, channeltypes.EventTypeWriteAck, l.from.ID, sequence}
}

func (l lane) sendOnTo(sequence uint64) eventKey {
	return eventKey{l.protocol, channeltypes.EventTypeSendPacket, l.to.ID, sequence}
}

// query has no more conditions than it needs, since the indexer scans all matches of each.
func (k eventKey) query() string {
	return fmt.Sprintf("%[1]s.%[2]s='%[3]d' AND %[1]s.%[4]s='%[5]s'", k.kind, channeltypes.AttributeKeySequence, k.sequence, k.protocol.endAttribute(k.kind), k.end)
}

// packetsIn picks out the well-formed sends and acknowledgements.
func packetsIn(events []abci.Event) map[eventKey]packet {
	found := make(map[eventKey]packet)
	for _, event := range events {
		if event.Type != channeltypes.EventTypeSendPacket && event.Type != channeltypes.EventTypeWriteAck {
			continue
		}
		for _, version := range protocols {
			parsed, err := version.parse(event)
			if err != nil {
				continue
			}
			key := eventKey{version, event.Type, parsed.source.ID, parsed.sequence}
			if event.Type == channeltypes.EventTypeWriteAck {
				key.end = parsed.destination.ID
			}
			found[key] = parsed
			break
		}
	}
	return found
}

func eventsOf(matches []ibcclient.Match) (events []abci.Event) {
	for _, match := range matches {
		events = append(events, match.Events...)
	}
	return events
}

// searchEvent finds an event, among transactions or else among blocks' own events. It also returns
// those that were emitted with it, since relayers work in batches.
func searchEvent(ctx context.Context, chain *ibcclient.Chain, key eventKey) (map[eventKey]packet, error) {
	return ibcclient.Search(ctx, chain, func(ctx context.Context, index ibcclient.Index) (map[eventKey]packet, error) {
		for _, search := range []func(context.Context, string, int) ([]ibcclient.Match, error){index.Txs, index.Blocks} {
			matches, err := search(ctx, key.query(), searchResults)
			if err != nil {
				return nil, err
			}
			found := packetsIn(eventsOf(matches))
			if _, ok := found[key]; ok {
				return found, nil
			}
		}
		return nil, fmt.Errorf("%w: no event matches %s", ibcclient.ErrNotIndexed, key.query())
	})
}
