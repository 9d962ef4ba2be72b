package tip

import "time"

// Advice is what a node should do to reach the tip.
type Advice int

// From the least drastic to the most.
const (
	// CarryOn: the node is at the tip, or getting there, or nothing would help.
	CarryOn Advice = iota
	// BlockSync: it gets blocks one by one, as a follower of consensus does, and that is too slow.
	BlockSync
	// Replay: it is very far behind, and executing blocks brings it too little nearer. Applying changesets would be faster.
	Replay
	// Refetch: no peer still has its next block.
	Refetch
)

const (
	// strandedAfter gives the other peers time to connect and report.
	strandedAfter = 3 * time.Second
	// A gap of more than wideGap blocks should shrink by a third in each gapPeriod.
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
	blockSyncing  bool
}

// Advise judges the progress since earlier views. firstHeight is the chain's first block.
func (p *Pace) Advise(v View, firstHeight int64) Advice {
	peers := v.fresh()
	next := max(v.Height+1, firstHeight)
	if stranded(peers, next) {
		p.gapSince = time.Time{}
		if p.strandedSince.IsZero() || p.strandedAt != next {
			p.strandedAt, p.strandedSince = next, v.Now
		}
		if v.Now.Sub(p.strandedSince) < strandedAfter {
			return CarryOn
		}
		p.strandedSince = time.Time{}
		return Refetch
	}
	p.strandedSince = time.Time{}

	gap := median(peers) - next
	tolerated, period, advice := int64(wideGap), gapPeriod, BlockSync
	if v.BlockSyncing {
		tolerated, period, advice = VastGap, vastPeriod, Replay
	}
	switch {
	case gap <= tolerated:
		p.gapSince = time.Time{}
	case p.gapSince.IsZero() || p.blockSyncing != v.BlockSyncing || gap <= p.gap-p.gap/3:
		p.gap, p.gapSince, p.blockSyncing = gap, v.Now, v.BlockSyncing
	case v.Now.Sub(p.gapSince) >= period:
		p.gapSince = time.Time{}
		return advice
	}
	return CarryOn
}

// stranded reports whether some peers are past the next block, and none of them has it.
func stranded(peers []Report, next int64) bool {
	ahead := false
	for _, peer := range peers {
		if peer.Height >= next {
			if peer.Base <= next {
				return false
			}
			ahead = true
		}
	}
	return ahead
}
