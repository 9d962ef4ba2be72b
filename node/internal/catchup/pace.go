package catchup

import (
	"slices"
	"time"
)

// Advice is what a node should do to reach the tip.
type Advice int

// From the least drastic to the most.
const (
	// CarryOn: the node is at the tip, or getting there, or nothing would help.
	CarryOn Advice = iota
	// BlockSync: it gets blocks one by one, as a follower of consensus does, and that is too slow.
	BlockSync
	// Replay: it is very far behind and executing blocks brings it too little nearer, or it is losing ground. Applying changesets would be faster.
	Replay
	// Refetch: no peer still has its next block.
	Refetch
)

const (
	// strandedAfter gives the other peers time to connect and report.
	strandedAfter = 3 * time.Second
	// abandonedAfter takes its place if only strangers say that the next block is pruned.
	abandonedAfter = time.Minute
	// A gap of more than wideGap blocks should shrink by a third in each gapPeriod.
	// A twelfth will do if the node was executing for a third of that time: block sync would win back less than the restart costs.
	wideGap   = 50
	gapPeriod = 5 * time.Second
	// VastGap is the same for a node in block sync, in each vastPeriod.
	VastGap    = 500
	vastPeriod = 30 * time.Second
)

// Pace watches a node's progress. It is to be given a view about every second.
type Pace struct {
	strandedAt    int64
	strandedSince time.Time
	gap           int64
	gapSince      time.Time
	views, busy   int // since then
	blockSyncing  bool
	chase         chase
}

// Advise judges the progress since earlier views. firstHeight is the chain's first block.
// Without proof that the node is behind, the advice is always to carry on.
func (p *Pace) Advise(v View, firstHeight int64) Advice {
	next := max(v.Height+1, firstHeight)
	if patience, pruned := stranded(v.fresh(), next); pruned && v.Proven >= next {
		p.gapSince = time.Time{}
		if p.strandedSince.IsZero() || p.strandedAt != next {
			p.strandedAt, p.strandedSince = next, v.Now
		}
		if v.Now.Sub(p.strandedSince) < patience {
			return CarryOn
		}
		p.strandedSince = time.Time{}
		return Refetch
	}
	p.strandedSince = time.Time{}

	gap := v.Proven - next
	if p.chase.hopeless(v, gap) {
		return Replay
	}
	tolerated, period, advice := int64(wideGap), gapPeriod, BlockSync
	if v.BlockSyncing {
		tolerated, period, advice = VastGap, vastPeriod, Replay
	}
	if p.views++; v.Executing {
		p.busy++
	}
	due := v.Now.Sub(p.gapSince) >= period
	working := due && !v.BlockSyncing && 3*p.busy >= p.views && gap <= p.gap-p.gap/12
	switch {
	case gap <= tolerated:
		p.gapSince = time.Time{}
	case p.gapSince.IsZero() || p.blockSyncing != v.BlockSyncing || gap <= p.gap-p.gap/3 || working:
		p.gap, p.gapSince, p.blockSyncing, p.views, p.busy = gap, v.Now, v.BlockSyncing, 0, 0
	case due:
		p.gapSince = time.Time{}
		return advice
	}
	return CarryOn
}

// chase is where a node in block sync was when it was last gaining on the chain.
type chase struct {
	since       time.Time
	height, gap int64
}

// hopeless reports whether block sync has brought many blocks, and yet the gap has only grown for a whole vastPeriod.
func (c *chase) hopeless(v View, gap int64) bool {
	const manyBlocks = 10
	losing := v.BlockSyncing && gap > wideGap && !c.since.IsZero() && gap > c.gap
	if losing && (v.Now.Sub(c.since) < vastPeriod || v.Height < c.height+manyBlocks) {
		return false
	}
	if *c = (chase{}); v.BlockSyncing && gap > wideGap {
		*c = chase{v.Now, v.Height, gap}
	}
	return losing
}

// stranded reports whether the next block seems to have been pruned, and for how long it must then fail to come.
// Nobody can prove that a block is not to be had. So only a listed peer is believed to have it, and a stranger
// who says that it is gone counts for little more than the block's absence.
func stranded(peers []Report, next int64) (patience time.Duration, pruned bool) {
	patience = abandonedAfter
	for _, peer := range peers {
		if peer.Listed && peer.has(next) {
			return 0, false
		}
		if peer.Base > next {
			if pruned = true; peer.Listed {
				patience = strandedAfter
			}
		}
	}
	if slices.ContainsFunc(peers, func(peer Report) bool { return peer.has(next) }) {
		patience = abandonedAfter
	}
	return patience, pruned
}

func (r Report) has(height int64) bool { return r.Base <= height && height <= r.Height }
