package ibcclient

import (
	"context"
	"fmt"
	"sync/atomic"

	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"golang.org/x/sync/errgroup"
)

const (
	longestRun   = 100 // a full page of results
	shortestRun  = 10  // fewer are as quickly found one by one
	runsPerFetch = 25
	parallelRuns = 4 // each keeps a core of the endpoint busy
)

// run is a range of one channel's sends, both ends included. A stock indexer reads the channel's whole
// history for every search, so a long backlog is found in time only by asking for many at once.
type run struct{ first, last eventKey }

// runsOf picks the first few runs out of ascending keys. Acknowledgements come in batches as it is.
func runsOf(missing []eventKey) (runs []run) {
	for len(missing) > 0 && len(runs) < runsPerFetch && missing[0].kind == channeltypes.EventTypeSendPacket {
		n := 1
		for n < len(missing) && missing[n].sequence-missing[0].sequence < longestRun {
			n++
		}
		if n >= shortestRun {
			runs = append(runs, run{missing[0], missing[n-1]})
		}
		missing = missing[n:]
	}
	return runs
}

// fetchRuns reports whether it found a fair number of the missing. It is only a short cut: it stops
// at the first error, and leaves the rest to single searches, which report theirs.
func (c *eventCache) fetchRuns(ctx context.Context, missing []eventKey) bool {
	var group errgroup.Group
	group.SetLimit(parallelRuns)
	var failed atomic.Bool
	for _, r := range runsOf(missing) {
		group.Go(func() error {
			if failed.Load() || !c.wants(r.first) && !c.wants(r.last) { // the other direction may have been first
				return nil
			}
			found, err := c.chain.searchRun(ctx, r)
			if err != nil {
				failed.Store(true)
			}
			c.learn(found)
			return nil
		})
	}
	_ = group.Wait() // none returns an error
	found := 0
	for _, key := range missing {
		if c.entry(key).found {
			found++
		}
	}
	return found >= longestRun
}

// searchRun finds the sends of a run that were made in transactions. It first finds the heights of
// its ends, which spare a node that searches its blocks from reading them all.
func (c *Chain) searchRun(ctx context.Context, r run) (map[eventKey]PacketEvent, error) {
	return callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (map[eventKey]PacketEvent, error) {
		var heights [2]int64
		for i, end := range []eventKey{r.first, r.last} {
			txs, err := e.searchTxs(ctx, end.query(), 1)
			if err != nil || len(txs) == 0 {
				return nil, err
			}
			heights[i] = txs[0].Height
		}
		query := fmt.Sprintf("%[1]s.%[2]s>=%[3]d AND %[1]s.%[2]s<=%[4]d AND %[1]s.%[5]s='%[6]s' AND tx.height>=%[7]d AND tx.height<=%[8]d",
			r.first.kind, channeltypes.AttributeKeySequence, r.first.sequence, r.last.sequence,
			channeltypes.AttributeKeySrcChannel, r.first.channel, heights[0], heights[1])
		txs, err := e.searchTxs(ctx, query, longestRun)
		return packetEvents(eventsOf(txs)), err
	})
}
