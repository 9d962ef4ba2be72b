package pulse

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/topology"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/proposers"
	"example.org/changeover/node/internal/tip"
	changeover "example.org/changeover/x/changeover/types"
)

const (
	// turnsAhead is how many turns before its own a validator begins to pulse. A large set's turns are slower, and most go to another validator.
	turnsAhead, turnsAheadIfLarge, largeSet = 12, 6, 32
	// A late block needs the word of a quorum. It is given by the largest validators that have three-quarters of the power, and by leastSpeakers
	// at least. The others join in if they have not heard a quorum within reserveAfter, though the block has been late for two beats.
	leastSpeakers, reserveAfter = 16, 1500 * time.Millisecond
)

// Node is what the node knows of itself and its chain.
type Node struct {
	Self cmttypes.Address
	Tip  *tip.Tip
	// State returns that of consensus, which stands still during block sync.
	State func() comet.State
	// Armed returns the set that is about to take over, or nil.
	Armed func() *cmttypes.ValidatorSet
	// Executed is the last block whose outcome the node may have signed.
	Executed func() int64
	Guard    Guard
}

// Guard is the signing guard. None of its methods waits for as long as a beat.
type Guard interface {
	Attest(text []byte) (changeover.Attestation, error)
	// Knows says whether this process signs for the key, whether it knows all that the key has signed at a height, and whether it is locked there.
	Knows(height int64) (signs, all, locked bool)
	// SignsAlone says whether the key's signer has just shown that no standby has used it.
	SignsAlone() bool
}

// A role is what the sets ask of the node.
type role struct {
	next           int64 // the first block that it has not committed
	votes, soonDue bool
	inReserve      bool
}

// Run follows the validator sets, and makes the node's own pulses, until ctx ends.
func (p *Pulses) Run(ctx context.Context, n Node) {
	var own atomic.Pointer[role]
	var beating sync.WaitGroup
	defer beating.Wait()
	seated := make(chan struct{}, 1)
	beating.Go(func() { p.beat(ctx, n, &own, seated) })
	for ctx.Err() == nil {
		committed, last := n.Tip.Next(), n.Tip.Last().Height
		state := n.State()
		if state.LastBlockHeight < last {
			wait.Sleep(ctx, beat)
			continue
		}
		sets := []*cmttypes.ValidatorSet{state.Validators, state.NextValidators}
		standsBy, armed := n.Tip.StandsBy(), n.Armed()
		gathering := mux.Gathering(state.Validators.Size(), standsBy)
		if armed != nil { // whose pulses go by way of bystanders, and would be missed later if they came unevenly
			sets, gathering = append(sets, armed), mux.Gathering(max(armed.Size(), state.Validators.Size()), false)
		}
		p.patience.Store(int64(2 * gathering))
		now := &role{max(state.LastBlockHeight+1, state.InitialHeight), state.Validators.HasAddress(n.Self), slices.ContainsFunc(sets, n.proposesSoon), n.isInReserve(state.Validators)}
		p.seat(now.next, sets...)
		// A bystander waits for no proposer, and a large set has ways enough of its own.
		heedsAll := !standsBy || state.Validators.Size() <= largeSet || now.votes || state.NextValidators.HasAddress(n.Self)
		p.heed(func(a cmttypes.Address) bool {
			return heedsAll || !state.Validators.HasAddress(a) || armed != nil && armed.HasAddress(a)
		})
		own.Store(now)
		wait.Ring(seated)
		select {
		case <-committed:
		case <-ctx.Done():
		}
	}
}

// IsMinor reports whether a validator of a large set is neither needed for a quorum of the largest, nor on the way between others, nor soon to propose.
func IsMinor(self cmttypes.Address, set *cmttypes.ValidatorSet) bool {
	n := Node{Self: self}
	rank, _ := set.GetByAddress(self)
	return rank >= topology.Backbone && n.isInReserve(set) && !n.proposesSoon(set)
}

func (n Node) proposesSoon(set *cmttypes.ValidatorSet) bool {
	among := turnsAhead
	if set.Size() > largeSet {
		among = turnsAheadIfLarge
	}
	_, soon := proposers.TurnsUntil(n.Self, set, among)
	return soon
}

// isInReserve relies on a set's order, which is by power.
func (n Node) isInReserve(set *cmttypes.ValidatorSet) bool {
	rank, _ := set.GetByAddress(n.Self)
	var above int64
	for _, larger := range set.Validators[:max(0, rank)] {
		above += larger.VotingPower
	}
	return rank >= leastSpeakers && 4*above >= 3*set.TotalVotingPower() // a share of the work, on which no conclusion rests
}

// beat sleeps for as long as the node is in no set.
func (p *Pulses) beat(ctx context.Context, n Node, own *atomic.Pointer[role], seated <-chan struct{}) {
	var promised bool
	sent, timely := time.Time{}, time.Now()
	var blocks progress
	for {
		select {
		case <-seated:
		case <-ctx.Done():
			return
		}
		for now := own.Load(); now.votes || now.soonDue || promised; now = own.Load() {
			at := n.Tip.Now()
			late := blocks.isLate(n.Executed(), at)
			if !late {
				timely = time.Now()
			}
			speaks := late && time.Since(sent) >= lateBeat &&
				(!now.inReserve || time.Since(timely) > 2*beat && !p.Open(now.next, reserveAfter, at.View.Lead))
			if now.soonDue || promised || speaks {
				if m := n.pulse(p.chainID, *now, at, late); m != nil && (m.Undecided || m.Steady || promised || !now.inReserve) {
					_ = p.spread(m, nil) // a pulse that does not verify goes nowhere
				}
				promised, sent = now.soonDue, time.Now()
			}
			if !wait.Beat(ctx, beat) { // all beat together, so that their pulses share messages
				return
			}
		}
	}
}

// progress times the node's blocks on its own steady clock.
type progress struct {
	executed int64
	since    time.Time
	took     time.Duration // the last
}

// isLate is true from a second after the next block is due, so that pulses are with every node before its last block is too old to go by.
// After a slow block it is true at once, since that one may be too old as it comes. A block is that old after [catchup.BlockSlack], however long the pause.
func (p *progress) isLate(executed int64, at tip.Snapshot) bool {
	if executed != p.executed {
		*p = progress{executed, time.Now(), time.Since(p.since)}
	}
	due := min(at.View.BlockInterval, cmp.Or(at.View.Pace, at.View.BlockInterval))
	return p.took >= due+time.Second || time.Since(p.since) >= min(due+time.Second, catchup.BlockSlack-time.Second)
}

// pulse returns nil if the node would sign no proposal. The time is read first, so that whatever follows was true then too.
func (n Node) pulse(chainID string, as role, at tip.Snapshot, late bool) *Pulse {
	m := &Pulse{Validator: []byte(nameOf(n.Self)), Time: time.Now().UnixNano(), Steady: as.soonDue}
	m.Height = max(n.Executed()+1, as.next)
	signs, knowsAll, locked := n.Guard.Knows(m.Height)
	if !signs || at.Halted || at.View.BlockSyncing {
		return nil
	}
	stored := at.View.Executing && at.Height+1 == m.Height
	m.Undecided = late && knowsAll && !locked && !stored && at.View.Proven < m.Height && n.Guard.SignsAlone()
	signed, err := n.Guard.Attest(m.text(chainID))
	if err != nil {
		return nil
	}
	m.Signature, m.Grant = signed.Signature, signed.Grant
	return m
}
