package catchup

import (
	"cmp"
	"maps"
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
	// Unheard is set if that key has less, and the block lacks its precommit for the one before. One that has it closes a round trip.
	Unheard bool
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
// But no block shows the whole lead if all come by a slow link, and none shows that the node's clock is fast: a steady delay looks the same.
//
// Only the kernel, or a round trip to the validators, tells those apart. A node that has neither goes by the latest time that its clock,
// any block or any server has shown, and takes none of it back. So one true clock among them is enough, and a wrong one can only make it refuse.
// The zero value is ready, and safe for concurrent use.
type Clock struct {
	mu     sync.Mutex
	height int64
	last   Arrival
	synced bool // the last came by block sync
	lead   time.Duration
	set    bool
	// soonestEver is how late the soonest block would be by the wall clock as it is now, which had been stepped so far.
	soonestEver, stepped time.Duration
	// unheard is set if the last block would have set the clock, had the node's own vote come back in it.
	unheard bool
	gaps    gaps
	pace    time.Duration

	servers     map[string]reading // the last of each that has ever answered
	unexplained time.Duration

	spanBegan             time.Time
	soonest, soonestPrior time.Duration // the least that a block was late by, in this span and the one before; 0 if none
}

// A reading is the time that a server told, at some moment between the question and the answer.
type reading struct{ asked, answered, told time.Time }

// Expect names one of the operator's servers, and returns what is to hear the time that it tells in each answer.
func (c *Clock) Expect(server string) (hear func(asked, answered, told time.Time)) {
	return func(asked, answered, told time.Time) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.servers == nil {
			c.servers = map[string]reading{}
		}
		c.servers[server] = reading{asked, answered, told}
	}
}

// Now is the time by the validators' clocks, as far as the node knows.
func (c *Clock) Now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Add(c.lead)
}

// hiddenDelay is how much later than the node's reckoning it is by the latest server. A reading runs on by the steady clock, so it outlasts its server.
func (c *Clock) hiddenDelay(v View) (hidden time.Duration) {
	for _, r := range c.servers {
		hidden = max(hidden, r.told.Add(v.Now.Sub(r.answered)).Sub(v.Now.Round(0))-c.lead)
	}
	if hidden < oddlyLate || v.needsNoWitness() {
		return 0
	}
	return hidden
}

// Complete adds to a view, which has its peers' reports, what the clock knows. It is to be called several times a second.
// arrival describes the view's last block, if this process executed it.
func (c *Clock) Complete(v View, arrival func() (Arrival, bool)) View {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteStep(v.Stepped)
	if v.Height > c.height {
		if block, known := arrival(); known {
			c.note(v, block)
		}
	}
	hidden := c.hiddenDelay(v) // no part of the lead, so that it is not told to others
	v.Lead, v.SteadilyLate, v.Pace = c.lead+hidden, c.unexplained+hidden, c.pace
	v.ClockUnset, v.Unheard = !c.set || v.Far, !c.set && c.unheard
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

// noteStep keeps a clock that is set back from making old blocks seem on time. A step that only undoes a fast clock changes nothing.
func (c *Clock) noteStep(stepped time.Duration) {
	if c.soonestEver, c.stepped = c.soonestEver+stepped-c.stepped, stepped; c.soonestEver < 0 && c.height > 0 {
		c.lead, c.soonestEver = c.lead-c.soonestEver, 0
	}
}

func (c *Clock) lateness(block Arrival) time.Duration {
	return block.Committed.Sub(block.Decided) + c.lead
}

func (c *Clock) note(v View, block Arrival) {
	waited, followed := block.Committed.Sub(c.last.Committed), c.height > 0 && !c.synced && !v.BlockSyncing
	near := block.Needed || !v.Far && v.Echoed.After(c.last.Committed.Add(-BlockSlack))
	// Old blocks come in a rush, and new ones no faster than they are made.
	timely := near && followed && waited >= block.Decided.Sub(c.last.Decided)/2
	c.unheard = timely && block.Unheard && !v.needsNoWitness() && len(c.servers) == 0
	c.set = c.set || timely && !c.unheard
	pace := cmp.Or(c.pace, v.BlockInterval)
	steady := followed && waited < pace+quietAfter && v.Proven <= v.Height+1 && v.levelWithPeers()
	c.gaps.note(block)
	c.pace = c.gaps.pace(v.BlockInterval)
	switch late := c.lateness(block); {
	case block.timeless() && near && steady && waited >= pace/2:
		// The validators have set their clocks back, so a server that has since fallen silent told a time that is gone.
		maps.DeleteFunc(c.servers, func(_ string, r reading) bool { return v.Now.Sub(r.answered) > stepSpan })
		fallthrough
	case late < 0:
		c.lead -= late
		c.spanBegan = time.Time{}
	case late < oddlyLate || !steady:
		c.spanBegan = time.Time{}
	default:
		c.noteLate(v, block.Committed, late, block.Needed || near && v.ThirdMeasured.After(c.spanBegan))
	}
	if c.lateness(block) < oddlyLate {
		c.unexplained = 0
	}
	if late := max(0, c.lateness(block)); c.height == 0 || late < c.soonestEver {
		c.soonestEver = late
	}
	c.height, c.last, c.synced = v.Height, block, v.BlockSyncing
}

// excuse puts unexplained lateness down to the clocks, as far as leaves the node so much lead.
func (c *Clock) excuse(least time.Duration) {
	excused := max(0, min(c.unexplained, c.lead-least))
	c.lead, c.unexplained = c.lead-excused, c.unexplained-excused
}

// leastLead is below zero only as far as every server that has answered in this span shows the node's clock to be fast.
// A round trip is not enough for that, since one configured peer could forge it.
func (c *Clock) leastLead() time.Duration {
	var leads []time.Duration
	for _, r := range c.servers {
		if r.answered.After(c.spanBegan) {
			leads = append(leads, r.told.Sub(r.asked))
		}
	}
	if len(leads) == 0 {
		return 0
	}
	return min(0, slices.Max(leads))
}

// noteLate blames no clock while each block is later than the last, as it is for a node that gets them too slowly.
// timed is set if the node has timed a round trip to the validators since the span began.
func (c *Clock) noteLate(v View, now time.Time, late time.Duration, timed bool) {
	switch {
	case c.spanBegan.IsZero():
		c.spanBegan, c.soonest, c.soonestPrior = now, late, 0
	case now.Sub(c.spanBegan) < stepSpan:
		c.soonest = min(c.soonest, late)
	case (c.soonest - c.soonestPrior).Abs() < inStep:
		switch c.unexplained = min(c.soonest, late); {
		case v.Synchronised:
			c.excuse(0)
		case timed:
			c.excuse(c.leastLead())
		case isNear(v.ThirdMeasured, v.Now):
			return // a distance outlives its link, so the span goes on until there is a new one, or none
		}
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
