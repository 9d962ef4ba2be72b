// Package catchup tells whether a node is at the tip of its chain, and what it
// should do if it is not getting there.
//
// CometBFT's catching_up turns false once, on leaving block sync, and stays so
// through any pause or partition. Here the question is asked again each time.
//
// A peer's height is only a claim. It tells the node whom to ask for proof: a commit
// that validators whom the node knows have signed. Only proof makes a node say that it is
// behind, stay in block sync, restart or fetch another state.
package catchup

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
)

const (
	// reportLife is how long a peer's report says anything about the present.
	reportLife = 4 * time.Second
	// blockSlack allows for consensus itself, beyond the pause between blocks.
	blockSlack = 3 * time.Second
	// quietAfter is how much longer the chain may be silent before silence means something.
	quietAfter = 5 * time.Second
	// proofWait is how long peers get to prove their claims, once the node is in touch with them. No claim extends it.
	proofWait = 3 * time.Second
)

// Report is the range of blocks that a peer said it had.
type Report struct {
	Peer         p2p.ID
	Base, Height int64
	// Listed is set if the node's operator has named the peer in config.toml.
	Listed bool
	// Asked is when the question was sent: the answer is at least that new,
	// however long it then lay in a socket while this node was paused.
	Asked time.Time
}

// View is what a node knows at one moment.
type View struct {
	Now time.Time
	// Height and BlockTime are those of the node's last block.
	Height    int64
	BlockTime time.Time
	// Reached is a height that the chain is known to have reached, from outside the node's data.
	Reached int64
	// BlockInterval is the pause that validators make between blocks.
	BlockInterval time.Duration
	BlockSyncing  bool
	// Executing is set while the node has a block that it has not finished with.
	Executing bool
	// JustStarted is set while a node has been up only briefly, and validators have signed nothing since to show where the chain is.
	JustStarted bool
	// LastLate is what [Arrivals.LastLate] returns.
	LastLate time.Time

	// The rest is what [Reactor.Complete] adds.
	Peers []Report
	// Proven is the highest block that signatures have shown the chain to have.
	Proven int64
	// AskingSince is when the node got in touch with its peers or, if that is later, when it was last proven behind.
	AskingSince time.Time
}

// behind allows for the one block that is always on its way to some node.
func (v View) behind() bool { return v.Proven > v.Height+1 }

// awaitsProof reports whether a claim may yet turn out to be true.
func (v View) awaitsProof() bool { return v.Now.Sub(v.AskingSince) < proofWait }

// Quiet reports whether the chain has stalled, or else the node is cut off
// together with its peers. From inside, the two look the same.
func (v View) Quiet() bool { return v.blockAge() > quietAfter }

// Slow reports whether the next block is overdue.
func (v View) Slow() bool { return v.blockAge() > 0 }

// blockAge is how much older the last block is than it can be on a healthy
// chain. A block's time is that of the votes for its parent, hence two intervals.
func (v View) blockAge() time.Duration {
	if v.BlockTime.IsZero() {
		return quietAfter + time.Second
	}
	return v.Now.Sub(v.BlockTime) - 2*v.BlockInterval - blockSlack
}

// fresh returns the reports that still count, lowest first.
func (v View) fresh() []Report {
	fresh := slices.DeleteFunc(slices.Clone(v.Peers), func(r Report) bool { return v.Now.Sub(r.Asked) > reportLife })
	slices.SortFunc(fresh, func(a, b Report) int { return cmp.Compare(a.Height, b.Height) })
	return fresh
}

// median is a height that at least half of the peers claim, or 0.
func median(sorted []Report) int64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[(len(sorted)-1)/2].Height
}

// Tracker decides whether a node is caught up. It asks more of a node that was
// behind than of one that was not, so that the verdict does not flap with each
// block. The zero value has a node behind. It is safe for concurrent use.
type Tracker struct {
	caughtUp, everCaughtUp atomic.Bool
	fellBehind             atomic.Pointer[time.Time] // when it was last proven behind, having once been at the tip
}

// CaughtUp gives the verdict for a view.
func (j *Tracker) CaughtUp(v View) bool {
	if v.behind() && j.everCaughtUp.Load() {
		j.fellBehind.Store(new(v.Now))
	}
	// A node that was cut off may reach the height that was proven long after the chain did.
	if at := j.fellBehind.Load(); at != nil && at.After(v.LastLate) {
		v.LastLate = *at
	}
	verdict := caughtUp(v, j.caughtUp.Load())
	if j.caughtUp.Store(verdict); verdict {
		j.everCaughtUp.Store(true)
	}
	return verdict
}

func caughtUp(v View, was bool) bool {
	if v.BlockSyncing || v.Height < v.Reached {
		return false
	}
	recent := v.blockAge() <= 0
	if was && recent {
		return true
	}
	peers, height := v.fresh(), v.Height
	if was {
		height++ // the next block is on its way
	}
	switch {
	case height < v.Proven, !recent && (len(peers) == 0 || v.JustStarted):
		return false
	case !recent && v.Now.Sub(v.LastLate) < proofWait: // the chain went on without this node, and the proof is on its way
		return false
	case !v.awaitsProof():
		return true
	case recent:
		return height >= median(peers)
	default: // The last block is old. Unless the chain has stalled, some peer has a newer one, and it may be the slowest to say so.
		return len(peers) == len(v.Peers) && height >= peers[len(peers)-1].Height
	}
}
