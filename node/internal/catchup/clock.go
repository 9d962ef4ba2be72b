package catchup

import (
	"slices"
	"sync"
	"time"
)

const (
	// Blocks that come oddlyLate, and all equally so to within inStep, for two spans of stepSpan, are taken to show that a clock is wrong.
	oddlyLate = BlockSlack - askAhead
	inStep    = 250 * time.Millisecond
	stepSpan  = 5 * time.Second
	// leastTick is more than a vote's time exceeds its block's by, when the voter's clock is behind the block.
	leastTick = 2 * time.Millisecond
)

// Arrival is how a node came by a block.
type Arrival struct {
	// Proposed is the block's time, and Decided that of its commit. Both are by the validators' clocks.
	Proposed, Decided time.Time
	// Committed is when the node had executed it.
	Committed time.Time
}

// Clock tells when a node's last block was decided, though the node's own clock be wrong.
//
// A block that has only just come may be old, as when a cut heals. Its time does not show that unless the node knows what
// the validators' clocks say. No block comes before it is decided, so the one that came soonest shows how far those are ahead.
// The zero value is ready, and safe for concurrent use.
type Clock struct {
	mu     sync.Mutex
	height int64
	last   Arrival
	synced bool // the last came by block sync
	lead   time.Duration
	set    bool

	spanBegan             time.Time
	soonest, soonestPrior time.Duration // the least that a block was late by, in this span and the one before; 0 if none
}

// Complete adds to a view, which has its peers' reports, what the clock knows. It is to be called several times a second.
// arrival describes the view's last block, if this process executed it.
func (c *Clock) Complete(v View, arrival func() (Arrival, bool)) View {
	c.mu.Lock()
	defer c.mu.Unlock()
	if v.Height > c.height {
		if block, known := arrival(); known {
			c.note(v, block)
		}
	}
	if v.Lead, v.ClockUnset = c.lead, !c.set; c.height > 0 {
		// The steady clock stands still while a machine is suspended, and the other can be set back.
		age := max(v.Now.Sub(c.last.Committed), v.Now.Round(0).Sub(c.last.Committed.Round(0))) + c.lateness(c.last)
		v.BlockTime = v.Now.Add(-age)
	}
	return v
}

func (c *Clock) lateness(block Arrival) time.Duration {
	return block.Committed.Sub(block.Decided) + c.lead
}

func (c *Clock) note(v View, block Arrival) {
	waited, followed := block.Committed.Sub(c.last.Committed), c.height > 0 && !c.synced && !v.BlockSyncing
	// Old blocks come in a rush, and new ones no faster than they are made.
	c.set = c.set || followed && waited >= block.Decided.Sub(c.last.Decided)/2
	steady := followed && waited < v.BlockInterval+quietAfter && v.Proven <= v.Height+1 && v.levelWithPeers()
	// The chain's time never goes back. If the validators' clocks do, it stands still, and tells nothing.
	timeless := block.Decided.Sub(block.Proposed) < leastTick
	switch late := c.lateness(block); {
	case late < 0, timeless && steady && waited >= v.BlockInterval/2:
		c.lead -= late
		c.spanBegan = time.Time{}
	case late < oddlyLate || !steady:
		c.spanBegan = time.Time{}
	default:
		c.noteLate(block.Committed, late)
	}
	c.height, c.last, c.synced = v.Height, block, v.BlockSyncing
}

// noteLate tells a node whose clock is ahead from one that gets its blocks too slowly, for which each is later than the last.
func (c *Clock) noteLate(now time.Time, late time.Duration) {
	switch {
	case c.spanBegan.IsZero():
		c.spanBegan, c.soonest, c.soonestPrior = now, late, 0
	case now.Sub(c.spanBegan) < stepSpan:
		c.soonest = min(c.soonest, late)
	case (c.soonest - c.soonestPrior).Abs() < inStep:
		c.lead -= min(c.soonest, late)
		c.spanBegan = time.Time{}
	default:
		c.spanBegan, c.soonest, c.soonestPrior = now, late, c.soonest
	}
}

// levelWithPeers reports whether at least half of the peers have lately said that they are no further on. Strangers count only if none is listed.
func (v View) levelWithPeers() bool {
	peers := slices.DeleteFunc(slices.Clone(v.Peers), func(peer Report) bool { return !peer.Listed })
	if len(peers) == 0 {
		peers = v.Peers
	}
	level := 0
	for _, peer := range peers {
		if v.Now.Sub(peer.Asked) <= reportLife && !v.isAhead(peer) {
			level++
		}
	}
	return 2*level >= len(peers)
}
