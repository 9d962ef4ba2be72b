package relay

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
)

const (
	shortestWalk   = 8 // packets: fewer are as quickly found one by one
	heightsPerSend = 4 // the most that are worth asking about, for each packet sought
	sendsPerHeight = 10_000
	parallelWalks  = 4 // each keeps a core of the endpoint busy
	// impossibleHeight keeps an endpoint's word from making a count of heights overflow.
	impossibleHeight = 1 << 62
	// walkAlong is how long a pass waits for a walk, before it goes on with what has been found so far.
	walkAlong   = time.Second
	longestWalk = time.Minute
)

// walking finds many of one lane's sends in the heights from the first's to the last's: from their blocks, and then by asking the index about each.
// A stock index reads the channel's whole history for any other search that names it. It reports whether
// the walk is still going on, in the background.
//
// It is only a short cut: what it fails to find is left to single searches, which report their errors.
func (c *eventCache) walking(ctx context.Context, of *sends, missing []eventKey) bool {
	if len(missing) < shortestWalk || missing[0].kind != channeltypes.EventTypeSendPacket { // acknowledgements come in batches as it is
		return false
	}
	w := c.walkFor(ctx, of, missing)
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

// walker is a lane's end, and the endpoint that is asked first. A walk that one endpoint draws out must not hold up another's turn.
type walker struct {
	end      string
	endpoint int
}

// walk is the search for a range of one lane's sends.
type walk struct {
	last  uint64 // sequence
	done  chan struct{}
	spent atomic.Bool // single searches have had a turn at what it left
}

// serves reports whether a search for this send should wait for the walk, or follow it, and not begin another.
func (w *walk) serves(sequence uint64) bool {
	select {
	case <-w.done:
		return sequence <= w.last && !w.spent.Load()
	default:
		return true
	}
}

// walkFor returns nil if a walk is not worth taking. Both directions share one: they want the same sends, to deliver and to refund them.
func (c *eventCache) walkFor(ctx context.Context, of *sends, missing []eventKey) *walk {
	first, last := missing[0], missing[len(missing)-1]
	c.beginning.Lock()
	defer c.beginning.Unlock()
	by := walker{first.end, c.chain.Order(ctx)[0]}
	if w := c.walks[by]; w != nil && w.serves(first.sequence) {
		return w
	}
	lowest, highest, worthIt := c.heightsOf(ctx, missing)
	if !worthIt {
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
		if len(missing) >= shortestRebuild && of.mayBeTransfers() {
			c.rebuildSends(ctx, *of, missing, lowest, highest)
			left := slices.DeleteFunc(slices.Clone(missing), func(key eventKey) bool { return !c.wants(key) })
			if lowest, highest, worthIt = c.heightsOf(ctx, left); !worthIt {
				return
			}
		}
		c.searchHeights(ctx, first, lowest, highest)
	}()
	return w
}

// heightsOf gives those of the first and last of some sends, and says whether a walk between them is worth taking.
func (c *eventCache) heightsOf(ctx context.Context, missing []eventKey) (lowest, highest int64, worthIt bool) {
	if len(missing) < shortestWalk {
		return 0, 0, false
	}
	lowest, highest = c.heightOf(ctx, missing[0]), c.heightOf(ctx, missing[len(missing)-1])
	if lowest > 0 && highest == 0 { // a busy node's index trails its state
		highest, _ = c.chain.Height(ctx)
	}
	return lowest, highest, lowest > 0 && highest >= lowest && highest < impossibleHeight && highest-lowest <= heightsPerSend*int64(len(missing))
}

func (c *eventCache) searchHeights(ctx context.Context, like eventKey, lowest, highest int64) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelWalks)
	for height := lowest; height <= highest && ctx.Err() == nil; height++ {
		query := fmt.Sprintf("%s.%s='%s' AND tx.height=%d", like.kind, like.protocol.endAttribute(like.kind), like.end, height)
		group.Go(func() error {
			txs, err := ibcclient.Search(ctx, c.chain, func(ctx context.Context, index ibcclient.Index) ([]ibcclient.Match, error) {
				return index.Txs(ctx, query, sendsPerHeight)
			})
			c.learn(packetsIn(eventsOf(txs)))
			return err
		})
	}
	_ = group.Wait()
}

// heightOf is the height of the transaction that emitted an event, or zero if none is found.
func (c *eventCache) heightOf(ctx context.Context, key eventKey) int64 {
	txs, _ := ibcclient.Search(ctx, c.chain, func(ctx context.Context, index ibcclient.Index) ([]ibcclient.Match, error) {
		return index.Txs(ctx, key.query(), 1)
	})
	if len(txs) == 0 {
		return 0
	}
	return txs[0].Height
}
