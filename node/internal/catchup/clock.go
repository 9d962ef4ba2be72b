package catchup

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// Blocks that come oddlyLate, and all equally so to within inStep, for two spans of stepSpan, may show that a clock is wrong.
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
	// Needed is set if the node's own key has a third of the power. The chain then cannot get ahead of it.
	Needed bool
	// Prompt is set if the block was decided in its first round, so that no absent proposer delayed it.
	Prompt bool
	// Idle is set if the block before left the app hash as it was. Only then may validators have waited for a transaction.
	Idle bool
}

// timeless is true if the validators' clocks have gone back. The chain's time never does, so it then stands still, and tells nothing.
func (a Arrival) timeless() bool { return a.Decided.Sub(a.Proposed) < leastTick }

// Clock tells when a node's last block was decided, though the node's own clock be wrong.
//
// A block that has only just come may be old, as when a cut heals. Its time does not show that unless the node knows what
// the validators' clocks say. No block comes before it is decided, so the one that came soonest shows how far those are ahead.
// No block shows that they are behind, since a delay that never varies looks the same. That takes a server's word on the time.
// Nor does a block show the whole lead if it came by a slow link, or from a peer that is itself behind. So the clock is gone by only
// while the node is near the validators (distance.go), and gives way to servers that agree on a later time.
// The zero value is ready, and safe for concurrent use.
type Clock struct {
	mu     sync.Mutex
	height int64
	last   Arrival
	synced bool // the last came by block sync
	lead   time.Duration
	set    bool
	gaps   gaps
	pace   time.Duration

	servers     serverTimes
	unexplained time.Duration
	disowned    bool // blocks come so late though a third of the power is near, so the lead is gone

	spanBegan             time.Time
	soonest, soonestPrior time.Duration // the least that a block was late by, in this span and the one before; 0 if none
}

// Expect names one of the operator's servers, and returns what is to hear the time that it tells in each answer.
func (c *Clock) Expect(server string) (hear func(asked, answered, told time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.servers == nil {
		c.servers = serverTimes{}
	}
	c.servers[server] = serverTime{}
	return func(asked, answered, told time.Time) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.servers[server] = serverTime{answered, told.Sub(answered), told.Sub(asked)}
	}
}

// Now is the time by the validators' clocks, as far as the node knows.
// It tells of no lead that is gone, or nodes that are each other's servers would hold each other to that for good.
func (c *Clock) Now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.disowned {
		return time.Now().Add(min(c.lead, 0))
	}
	return time.Now().Add(c.lead)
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
	v.Lead, v.ClockUnset, v.SteadilyLate, v.Pace = c.lead, !c.set || v.Far, c.unexplained, c.pace
	// The servers' word is not kept, nor told to others, so it lasts only as long as they repeat it.
	var hidden time.Duration
	if ahead, told := c.servers.agreed(v.Now); told && ahead >= c.lead+oddlyLate {
		hidden = ahead - c.lead
		v.Lead, v.SteadilyLate = ahead, v.SteadilyLate+hidden
	}
	doubtful := !c.set || c.last.timeless() || c.lateness(c.last) >= oddlyLate
	v.WantsEcho = v.Echoed.IsZero() || doubtful && !v.BlockSyncing && v.Echoed.Before(c.last.Committed)
	if c.height > 0 {
		// The steady clock stands still while a machine is suspended, and the other can be set back.
		age := max(v.Now.Sub(c.last.Committed), v.Now.Round(0).Sub(c.last.Committed.Round(0))) + c.lateness(c.last) + hidden
		v.BlockTime = v.Now.Add(-age)
	}
	return v
}

// Recall takes the chain's pace from the blocks that the node already has, so that it need not see so many again after each start.
// held describes one, if the node has it and the next.
func (c *Clock) Recall(last int64, held func(height int64) (Arrival, bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for height := last - pacedBy; height < last; height++ {
		if block, known := held(height); known {
			c.gaps.note(block)
		}
	}
}

func (c *Clock) lateness(block Arrival) time.Duration {
	return block.Committed.Sub(block.Decided) + c.lead
}

func (c *Clock) note(v View, block Arrival) {
	waited, followed := block.Committed.Sub(c.last.Committed), c.height > 0 && !c.synced && !v.BlockSyncing
	near := block.Needed || !v.Far && v.Echoed.After(c.last.Committed.Add(-BlockSlack))
	// Old blocks come in a rush, and new ones no faster than they are made.
	c.set = c.set || near && followed && waited >= block.Decided.Sub(c.last.Decided)/2
	pace := cmp.Or(c.pace, v.BlockInterval)
	steady := followed && waited < pace+quietAfter && v.Proven <= v.Height+1 && v.levelWithPeers()
	c.gaps.note(block)
	c.pace = c.gaps.pace(v.BlockInterval)
	switch late := c.lateness(block); {
	case late < 0, block.timeless() && near && steady && waited >= pace/2:
		c.lead -= late
		c.spanBegan = time.Time{}
	case late < oddlyLate || !steady:
		c.spanBegan = time.Time{}
	default:
		c.noteLate(block.Committed, late, near, block.Needed || v.Measured.After(c.spanBegan), v.ThirdMeasured.After(c.spanBegan))
	}
	if late := c.lateness(block); late < oddlyLate {
		c.unexplained, c.disowned = 0, false
	} else if late > c.unexplained+oddlyLate { // a delay may have come on top
		c.disowned = false
	}
	c.height, c.last, c.synced = v.Height, block, v.BlockSyncing
}

// excuse puts lateness down to the clocks, and returns the rest. It never takes the validators' time to be
// earlier than any server has told in this span or, if none has, than the node's own.
func (c *Clock) excuse(late time.Duration) time.Duration {
	least, _ := c.servers.latest(c.spanBegan)
	excused := max(0, min(late, c.lead-least))
	c.lead -= excused
	return late - excused
}

// noteLate blames no clock while each block is later than the last, as it is for a node that gets them too slowly, nor while every link is slow.
// A distance outlives its link, so the span goes on until the node has measured one since it began, or is far.
func (c *Clock) noteLate(now time.Time, late time.Duration, near, measured, toAThird bool) {
	switch {
	case c.spanBegan.IsZero():
		c.spanBegan, c.soonest, c.soonestPrior = now, late, 0
	case now.Sub(c.spanBegan) < stepSpan:
		c.soonest = min(c.soonest, late)
	case (c.soonest - c.soonestPrior).Abs() < inStep:
		if c.unexplained = min(c.soonest, late); near && measured {
			c.unexplained = c.excuse(c.unexplained)
		}
		c.disowned = c.unexplained > 0 && near && toAThird
		if !near || measured {
			c.spanBegan = time.Time{}
		}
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
