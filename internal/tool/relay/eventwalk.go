package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/internal/ibcclient"
)

const (
	shortestWalk   = 8 // packets: fewer are as quickly found one by one
	heightsPerSend = 4 // the most that are worth asking about, for each packet sought
	sendsPerHeight = 10_000
	parallelWalks  = 4 // at least: each keeps a core of the endpoint busy
	// impossibleHeight keeps an endpoint's word from making a count of heights overflow.
	impossibleHeight = 1 << 62
	// walkAlong is how long a pass waits for a walk, before it goes on with what has been found so far.
	walkAlong   = time.Second
	longestWalk = time.Minute
)

// hunt is some events of one kind that a lane lacks, in order.
type hunt struct {
	missing []eventKey
	fits    func(packet) bool
	of      *sends // nil unless they can be rebuilt
}

// walking finds many of one lane's events, and reports whether that is still going on, in the background.
//
// It seeks sends in the heights from the first's to the last's: from their blocks, and then by asking the index about each. A stock
// index reads the channel's whole history for any other search that names it. What is left it asks for by sequence,
// which is all that a node of ours answers for blocks that it has pruned or never had.
//
// It is only a short cut: what it fails to find is left to single searches, which report their errors.
func (c *eventCache) walking(ctx context.Context, h hunt) bool {
	if len(h.missing) < shortestWalk {
		return false
	}
	w := c.walkFor(ctx, h)
	if w == nil {
		return false
	}
	select {
	case <-w.done:
		w.spent.Store(true)
		return false
	case <-time.After(walkAlong):
		return true
	}
}

// walker is a kind of event on a lane's end, and the endpoint that is asked first. A walk that one endpoint draws out must not hold up another's turn.
type walker struct {
	kind, end string
	endpoint  int
}

// walk is the search for a range of one lane's events.
type walk struct {
	last  uint64 // sequence
	done  chan struct{}
	spent atomic.Bool // single searches have had a turn at what it left
}

// serves reports whether a search for this event should wait for the walk, or follow it, and not begin another.
func (w *walk) serves(sequence uint64) bool {
	select {
	case <-w.done:
		return sequence <= w.last && !w.spent.Load()
	default:
		return true
	}
}

// walkFor returns nil if a walk is not worth taking. Both directions share one: they want the same sends, to deliver and to refund them.
func (c *eventCache) walkFor(ctx context.Context, h hunt) *walk {
	first, last := h.missing[0], h.missing[len(h.missing)-1]
	c.beginning.Lock()
	defer c.beginning.Unlock()
	by := walker{first.kind, first.end, c.chain.Order(ctx)[0]}
	if w := c.walks[by]; w != nil && w.serves(first.sequence) {
		return w
	}
	lowest, highest, byHeight := c.heightsOf(ctx, h.missing)
	if !byHeight && len(c.neverSought(h.missing)) <= searchesPerFetch {
		return nil
	}
	w := &walk{last: last.sequence, done: make(chan struct{})}
	c.walks[by] = w
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestWalk) // it outlasts the pass, and the turn
		defer func() {
			w.spent.Store(ctx.Err() != nil) // so that the next one goes on from there
			cancel()
			close(w.done)
		}()
		if byHeight && len(h.missing) >= shortestRebuild && h.of.mayBeTransfers() {
			lowest, highest, byHeight = c.rebuildBetween(ctx, h, lowest, highest)
		}
		if byHeight {
			c.searchHeights(ctx, first, lowest, highest)
		}
		if left := c.neverSought(h.missing); len(left) > searchesPerFetch {
			c.searchSequences(ctx, left, h.fits)
		}
	}()
	return w
}

// rebuildBetween is [eventCache.heightsOf] for the sends that a rebuild has left. An endpoint that cannot search a height is not asked for blocks.
func (c *eventCache) rebuildBetween(ctx context.Context, h hunt, lowest, highest int64) (_, _ int64, worthIt bool) {
	if _, err := c.sendsAt(ctx, h.missing[0], lowest, 1); err != nil {
		return 0, 0, false
	}
	c.rebuildSends(ctx, *h.of, h.missing, lowest, highest)
	return c.heightsOf(ctx, slices.DeleteFunc(slices.Clone(h.missing), func(key eventKey) bool { return !c.wants(key) }))
}

// neverSought leaves out the events that are known, and those that a single search has failed at.
func (c *eventCache) neverSought(keys []eventKey) []eventKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key eventKey) bool {
		entry := c.entry(key)
		return entry.found || entry.pause > 0 || entry.disgrace > 0
	})
}

// heightsOf gives those of the first and last of some sends, and says whether a walk between them is worth taking.
func (c *eventCache) heightsOf(ctx context.Context, missing []eventKey) (lowest, highest int64, worthIt bool) {
	if len(missing) < shortestWalk || missing[0].kind != channeltypes.EventTypeSendPacket { // acknowledgements come in batches as it is
		return 0, 0, false
	}
	together(func() { lowest = c.heightOf(ctx, missing[0]) }, func() { highest = c.heightOf(ctx, missing[len(missing)-1]) })
	if lowest > 0 && highest == 0 { // a busy node's index trails its state
		highest, _ = c.chain.Height(ctx)
	}
	return lowest, highest, lowest > 0 && highest >= lowest && highest < impossibleHeight && highest-lowest <= heightsPerSend*int64(len(missing))
}

// heightOf is the height of the transaction that emitted an event, or zero if none is found.
func (c *eventCache) heightOf(ctx context.Context, key eventKey) int64 {
	txs, _ := c.searchTxs(ctx, key.query(), 1)
	if len(txs) == 0 {
		return 0
	}
	return txs[0].Height
}

// searchHeights ends at the first failure.
func (c *eventCache) searchHeights(ctx context.Context, like eventKey, lowest, highest int64) {
	var failed atomic.Bool
	newFanOut(ctx, c.chain, parallelWalks).each(int(highest-lowest+1), func(i int) {
		if failed.Load() {
			return
		}
		txs, err := c.sendsAt(ctx, like, lowest+int64(i), sendsPerHeight)
		c.learn(packetsIn(eventsOf(txs)))
		failed.CompareAndSwap(false, err != nil)
	})
}

func (c *eventCache) sendsAt(ctx context.Context, like eventKey, height int64, most int) ([]ibcclient.Match, error) {
	return c.searchTxs(ctx, fmt.Sprintf("%s.%s='%s' AND tx.height=%d", like.kind, like.protocol.endAttribute(like.kind), like.end, height), most)
}

func (c *eventCache) searchTxs(ctx context.Context, query string, most int) ([]ibcclient.Match, error) {
	return ibcclient.Search(ctx, c.chain, func(ctx context.Context, index ibcclient.Index) ([]ibcclient.Match, error) {
		return index.Txs(ctx, query, most)
	})
}

// searchSequences keeps only the events that fit, or a liar's walk could go on undoing what others' turns have found.
// It ends once most of its searches have failed, or one has timed out: a node goes on with that, and more would swamp it.
func (c *eventCache) searchSequences(ctx context.Context, missing []eventKey, fits func(packet) bool) {
	var shortfall atomic.Int64 // of finds
	var over atomic.Bool
	c.searchEach(ctx, missing, len(missing), func(key eventKey) (count int) {
		if over.Load() {
			return 0
		}
		found, err := searchEvent(ctx, c.chain, key)
		maps.DeleteFunc(found, func(other eventKey, p packet) bool { return other.kind != key.kind || other.end != key.end || !fits(p) })
		c.learn(found)
		if _, hit := found[key]; hit {
			shortfall.Add(-1)
		} else if shortfall.Add(1) >= parallelRequests || errors.Is(err, context.DeadlineExceeded) {
			over.Store(true)
		}
		return len(found)
	})
}
