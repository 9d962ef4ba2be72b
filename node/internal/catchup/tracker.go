// Package catchup tells whether a node is at the tip of its chain, and what it
// should do if it is not getting there.
//
// CometBFT's catching_up turns false once, on leaving block sync, and stays so
// through any pause or partition. Here the question is asked again each time.
//
// A peer's height is only a claim. It tells the node whom to ask for proof: a commit
// that validators whom the node knows have signed. Only proof makes a node say that it is
// behind, stay in block sync, restart or fetch another state.
//
// Nor does the lack of such proof show that it is at the tip. That takes fresh signatures too:
// the commit of a recent block, or a quorum's pulses that say that the next is still to come.
package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// reportLife is how long a peer's report says anything about the present.
	reportLife = 4 * time.Second
	// BlockSlack allows for consensus itself, beyond the pause between blocks. It is also how long a validator's call is good for.
	BlockSlack = 3 * time.Second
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
	// Self is the address of the node's consensus key.
	Self cmttypes.Address
	// Height is that of the node's last block.
	Height int64
	// Reached is a height that the chain is known to have reached, from outside the node's data.
	Reached int64
	// BlockInterval is the pause that validators make between blocks, if their setting is the node's.
	BlockInterval time.Duration
	BlockSyncing  bool
	// Executing is set while the node has a block that it has not finished with.
	Executing bool
	// Undecided is set if a quorum has just said that the chain has no later block.
	Undecided bool
	// Stalled is set if a third of the power has. One liar could make that false, so it never makes the node [Current].
	Stalled bool
	// Synchronised is set if the kernel says that its clock is.
	Synchronised bool
	// Stepped is how much further the wall clock has gone than the steady one, since the node started.
	Stepped time.Duration

	// These are what [Clock.Complete] adds.

	// BlockTime is when the last block was decided, by the node's clock. It is zero unless this process executed it.
	BlockTime time.Time
	// Pace is how soon the chain's blocks have lately followed one another, or 0 if that is unknown.
	Pace time.Duration
	// Lead is how far the validators' clocks are ahead of the node's.
	Lead time.Duration
	// ClockUnset is set until the node has seen blocks come as they are made, and while it is far. An old one may then seem recent.
	ClockUnset bool
	// SteadilyLate is set if the blocks all come so late, by a delay or by a wrong clock, and the node cannot tell which.
	SteadilyLate time.Duration
	// Unheard is set while the clock is unset only since the node's own votes reach no block.
	Unheard bool
	// WantsEcho is set while the clock needs to know that the node's links are not all slow.
	WantsEcho bool

	// The rest is what [Reactor.Complete] adds.
	Peers []Report
	// Proven is the highest block that signatures have shown the chain to have.
	Proven int64
	// LackingSince is when they first showed a block that the node still lacks, or zero.
	LackingSince time.Time
	// Echoed is when the node sent the last question that a peer answered promptly, or zero.
	Echoed time.Time
	// Far is set if neither a third of the power nor a peer that tells no distances is a short round trip away: see ways.go.
	Far bool
	// Measured is a time since which every link on the way to the nearer of those has been timed, or zero. It is the earlier, the longer the way.
	Measured time.Time
	// ThirdMeasured is the same for a third of the power alone, to which only configured peers lead.
	ThirdMeasured time.Time
	// AskingSince is when the node got in touch with its peers or, if that is later, when it was last proven behind.
	AskingSince time.Time
}

// behind allows for the one block that is always on its way to some node.
func (v View) behind() bool { return v.Proven > v.Height+1 }

// needsNoWitness reports whether the node can tell a delay from a slow clock by itself: by the kernel's word, or by a round trip to the validators.
func (v View) needsNoWitness() bool { return v.Synchronised || isNear(v.ThirdMeasured, v.Now) }

// TellsTimeAlone reports whether the node needs no witness, and finds that blocks come in time by its own clock.
func (v View) TellsTimeAlone() bool {
	inTime := v.Lead.Abs() < inStep && v.SteadilyLate == 0 && v.blockAge() < -askAhead
	return inTime && v.needsNoWitness()
}

// outdated needs no clock but the node's steady one.
func (v View) outdated() bool {
	return !v.LackingSince.IsZero() && v.Now.Sub(v.LackingSince) > BlockSlack
}

// awaitsProof reports whether a claim may yet turn out to be true.
func (v View) awaitsProof() bool { return v.Now.Sub(v.AskingSince) < proofWait }

// Quiet reports whether the chain has stalled, or else the node is cut off
// together with its peers. From inside, the two look the same.
func (v View) Quiet() bool { return v.blockAge() > quietAfter }

// Slow reports whether the next block is overdue.
func (v View) Slow() bool { return v.blockAge() > 0 }

// JustDecided reports whether the last block was decided at most [BlockSlack] ago. No later one was decided before it, whatever the chain's pace.
func (v View) JustDecided() bool {
	return !v.BlockTime.IsZero() && v.Now.Sub(v.BlockTime) <= BlockSlack
}

// Fresh reports whether signatures show that the chain had no later block [BlockSlack] ago.
// A node can be [Current] without that, since the chain's pace makes a later block unlikely.
func (v View) Fresh() bool { return v.JustDecided() || v.Undecided && v.mayBeLast() }

// blockAge is how much older the last block is than it can be on a healthy chain.
func (v View) blockAge() time.Duration {
	if v.BlockTime.IsZero() {
		return quietAfter + time.Second
	}
	return v.Now.Sub(v.BlockTime) - cmp.Or(v.Pace, v.BlockInterval) - BlockSlack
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

// Standing is how near the tip a node knows itself to be. Each implies those before it.
type Standing int

// The standings.
const (
	// Behind is also that of a node which knows nothing yet.
	Behind Standing = iota
	// Level says that nothing shows the node to be behind. It may yet be cut off together with its peers.
	Level
	// Following says that it has also kept up since it started. That stays true in a stall, or while it is merely slow, and is enough
	// for what says nothing of the latest state: taking a transaction, or sending a heartbeat.
	Following
	// Current says that it may speak of the latest state.
	Current
)

// A Verdict is a standing, and all that the next judgement needs to know of the past. The zero value is that of a node which has just started.
type Verdict struct {
	Standing Standing
	arrived  bool // it has been current, or seen the chain stall at its height
	trailing bool // it follows only by [View.trails]
}

// Judge asks more of a node that was behind than of one that was not, so that the verdict does not flap with each block.
// A stall and a cut look the same from inside, so once the next block is overdue only the validators can say which it is.
func Judge(v View, before Verdict) Verdict {
	recent := !v.Slow() && !v.ClockUnset && !v.outdated()
	isLevel := level(v, before.Standing >= Level && !before.trailing)
	switch {
	case !isLevel && before.Standing >= Following && v.trails():
		return Verdict{Standing: Following, arrived: before.arrived, trailing: true}
	case !isLevel:
		return Verdict{Standing: Behind, arrived: before.arrived}
	case recent || v.Undecided && v.mayBeLast():
		return Verdict{Standing: Current, arrived: true}
	case before.arrived || v.SeemsStalled():
		return Verdict{Standing: Following, arrived: true}
	case v.SteadilyLate > 0 || v.Unheard:
		return Verdict{Standing: Following}
	default:
		return Verdict{Standing: Level}
	}
}

// mayBeLast reports whether nothing speaks against validators who say that the node's block is the chain's last.
func (v View) mayBeLast() bool {
	executingIt := v.Executing && !v.behind()
	return !v.Far && (v.Proven <= v.Height || executingIt)
}

// SeemsStalled reports whether the chain waits at the node's height, if no validator lies.
func (v View) SeemsStalled() bool { return v.Stalled && v.mayBeLast() }

// trails reports whether the node is in touch, and only seconds behind. If it then refused transactions, its clients would slow the next node too.
func (v View) trails() bool { return !v.BlockSyncing && !v.Quiet() && len(v.fresh()) > 0 }

func level(v View, was bool) bool {
	if v.BlockSyncing || v.Height < v.Reached {
		return false
	}
	recent := !v.Slow()
	if was && recent { // unless the blocks that it is proven to lack took longer to make than a block stays recent
		return v.BlockInterval <= 0 || v.Proven-v.Height-1 <= int64(BlockSlack/min(v.BlockInterval, cmp.Or(v.Pace, v.BlockInterval)))
	}
	peers, height := v.fresh(), v.Height
	if was {
		height++ // the next block is on its way
	}
	switch {
	case height < v.Proven:
		return false
	case v.Stalled:
		return true
	case !recent && len(peers) == 0:
		return false
	case !v.awaitsProof():
		return true
	case recent:
		return height >= median(peers)
	default: // The last block is old. Unless the chain has stalled, some peer has a newer one, and it may be the slowest to say so.
		return len(peers) == len(v.Peers) && height >= peers[len(peers)-1].Height
	}
}
