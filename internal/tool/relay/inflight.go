package relay

import (
	"context"
	"fmt"
	"maps"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"

	"example.org/changeover/internal/ibcclient"
)

// A StoppedEnd is what the last state of a chain holds for one end of a channel.
type StoppedEnd struct {
	Channel      ibcclient.Channel // A is that chain's
	Sent         map[uint64]ibcclient.Commitment
	Acknowledged map[uint64]ibcclient.Commitment // ever
}

// InFlight finds the events that relayers still need of such a chain, in order: those of its packets that are not cleared, and of
// its acknowledgements of the counterparty's that are not. Each has the hash that state holds. It also names those that no endpoint has.
func InFlight(ctx context.Context, chain, counterparty *ibcclient.Chain, end StoppedEnd) (events []abci.Event, missing []string, _ error) {
	l := lane{protocol: classic{}, from: end.Channel.A, to: end.Channel.B}
	if l.from.IsV2() {
		l.protocol = v2{}
	}
	var awaited commitments
	if len(end.Acknowledged) > 0 {
		var err error
		if awaited, err = l.protocol.committed(ctx, counterparty, l.to); err != nil {
			return nil, nil, err
		}
	}
	var keys []eventKey
	for _, sequence := range slices.Sorted(maps.Keys(end.Sent)) {
		keys = append(keys, l.sendOnFrom(sequence))
	}
	for _, sequence := range slices.Sorted(maps.Keys(awaited)) {
		if _, written := end.Acknowledged[sequence]; written {
			keys = append(keys, l.ackOnFrom(sequence))
		}
	}
	found := map[eventKey]abci.Event{}
	learn := func(events []abci.Event) {
		for _, event := range events {
			for key, p := range packetsIn([]abci.Event{event}) {
				if end.holds(key, p) {
					found[key] = event
				}
			}
		}
	}
	for _, key := range keys {
		has := func() bool { return found[key].Type != "" }
		seekStopped(ctx, chain, key, l.from, learn, has)
		if has() {
			events = append(events, found[key])
		} else {
			missing = append(missing, fmt.Sprintf("%s %d on %s", key.kind, key.sequence, key.end))
		}
	}
	return events, missing, ctx.Err()
}

func (e StoppedEnd) holds(key eventKey, p packet) bool {
	if key.kind == channeltypes.EventTypeSendPacket {
		return sends{e.Channel.A, e.Channel.B, e.Sent}.fit(p)
	}
	hash := channeltypes.CommitAcknowledgement(p.ack)
	if ack := (channelv2.Acknowledgement{}); e.Channel.A.IsV2() && ack.Unmarshal(p.ack) == nil {
		hash = channelv2.CommitAcknowledgement(ack)
	}
	return p.source == e.Channel.B && p.destination == e.Channel.A && e.Acknowledged[p.sequence] == ibcclient.CommitmentOf(hash)
}

// seekStopped tries the indexes, and then the block that wrote the hash, and the last, which a node may have been stopped before it indexed.
func seekStopped(ctx context.Context, chain *ibcclient.Chain, key eventKey, end ibcclient.ChannelEnd, learn func([]abci.Event), has func() bool) {
	if has() {
		return
	}
	_, _ = ibcclient.Search(ctx, chain, func(ctx context.Context, index ibcclient.Index) (struct{}, error) {
		for _, search := range []func(context.Context, string, int) ([]ibcclient.Match, error){index.Txs, index.Blocks} {
			matches, _ := search(ctx, key.query(), searchResults)
			if learn(eventsOf(matches)); has() {
				return struct{}{}, nil
			}
		}
		return struct{}{}, ibcclient.ErrNotIndexed
	})
	if !has() {
		events, _, _ := chain.EventsThatCameWith(ctx, key.protocol.storeKey(key.kind, end, key.sequence))
		learn(events)
	}
	if last, err := chain.Height(ctx); !has() && err == nil {
		events, _ := chain.EventsAt(ctx, last)
		learn(events)
	}
}
