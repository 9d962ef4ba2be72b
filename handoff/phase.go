package handoff

import (
	"fmt"
	"slices"
	"time"
)

// Phase is how far a changeover has come.
type Phase int32

// The life of a changeover:
//
//	Idle -> Planned -> AwaitingReadiness -> Armed -> Committed (H) -> Switched (L+1) -> Settled
//	           |          | ^       |
//	           |          | '-------|  the gate closes again
//	           '----------'---------'--> Cancelled
const (
	Idle Phase = iota
	Planned
	AwaitingReadiness
	Armed
	Committed
	Switched
	Settled
	Cancelled
)

var phaseNames = []string{"idle", "planned", "awaiting_readiness", "armed", "committed", "switched", "settled", "cancelled"}

// String is the phase's name in the tools' text, JSON and metrics.
func (p Phase) String() string {
	if p < 0 || int(p) >= len(phaseNames) {
		return fmt.Sprint(int32(p))
	}
	return phaseNames[p]
}

// MarshalText writes the phase's name.
func (p Phase) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads a phase's name.
func (p *Phase) UnmarshalText(name []byte) error {
	i := slices.Index(phaseNames, string(name))
	if i < 0 {
		return fmt.Errorf("%q is no phase", name)
	}
	*p = Phase(i)
	return nil
}

// Pending reports whether there is a plan whose swap is still to come. Only
// such a plan can be cancelled.
func (p Phase) Pending() bool { return p == Planned || p == AwaitingReadiness || p == Armed }

// Swapped reports whether the swap has been returned.
func (p Phase) Swapped() bool { return p == Committed || p == Switched || p == Settled }

// ConfirmationTime is the least time for which the gate stays armed, however fast
// blocks are, so that heartbeats can cross the network.
const ConfirmationTime = 3 * time.Second

// maxDoublings is how many missed confirmations double the time given to the next. The longest must last until
// those who have been silent throughout are shed, or a few small members of both sets could make each one fail.
func (r Rules) maxDoublings() int64 {
	doublings := int64(3)
	for max(r.HeartbeatLife, r.ShedAfter)>>doublings >= ConfirmationTime {
		doublings++
	}
	return doublings
}

// New highs count for this many patiences from when a quorum is first ready. Anyone can make one with a coin.
const patiencesOfArrivals = 9

// WaitsForArrivals reports whether patience lasts, given the times of the last new high and of the first that was enough.
func (r Rules) WaitsForArrivals(peak, enough, now time.Time) bool {
	return now.Sub(peak) < r.Patience && now.Sub(enough)/(patiencesOfArrivals+1) < r.Patience
}

// Progress is all that a changeover remembers from block to block.
type Progress struct {
	Phase Phase
	// Handoff is L: expected while armed, and certain from then on.
	Handoff             int64
	ArmedHeight         int64
	MissedConfirmations int64
	// Peak is who was ready at the last new high. It holds addresses and not a sum,
	// so that power moving about at the source does not pass for a new high.
	Peak     AddressSet
	PeakTime time.Time
	// QuorumTime is when a quorum was first ready.
	QuorumTime time.Time
	// SwitchTime is the time of L+1, or of L+2 if the chain restarts from an export of L.
	SwitchTime time.Time
	// Seating has the early seats that this block must return, and from the swap on who is passed over. Only the latter need be kept.
	Seating
}

// Advance takes a changeover through the end of one block. If the result is
// newly [Committed], the caller must return the swap to view.New in this block.
func (p Progress) Advance(rules Rules, view View) Progress {
	p.Early = nil
	switch p.Phase {
	case Planned, AwaitingReadiness:
		return p.await(rules, view)
	case Armed:
		return p.countDown(rules, view)
	case Committed:
		if view.Now.Height > p.Handoff {
			p.Phase, p.SwitchTime = Switched, view.Now.Time
		}
	default:
	}
	return p
}

// OverlapIsUp reports whether the old validators have signed for as long as the plan asks.
func (p Progress) OverlapIsUp(rules Rules, now time.Time) bool {
	return p.Phase == Switched && now.Sub(p.SwitchTime) >= rules.Overlap
}

// Settle ends the old stake's liability, once a whole unbonding period has passed. The caller adds the length of any overlap.
func (p Progress) Settle(now time.Time, unbonding time.Duration) Progress {
	if p.Phase == Switched && now.Sub(p.SwitchTime) >= unbonding {
		p.Phase = Settled
	}
	return p
}

// Cancel withdraws a pending plan. It reports false if there is none.
func (p Progress) Cancel() (Progress, bool) {
	if !p.Phase.Pending() {
		return p, false
	}
	return Progress{Phase: Cancelled}, true
}

func (p Progress) await(rules Rules, view View) Progress {
	if view.New == nil {
		return p
	}
	p.Phase = AwaitingReadiness
	ready := view.Heartbeats.Ready()
	if p.QuorumTime.IsZero() && view.New.HasQuorum(ready) {
		p.QuorumTime = view.Now.Time
	}
	tooLate := !p.QuorumTime.IsZero() && view.Now.Time.Sub(p.QuorumTime)/patiencesOfArrivals > rules.Patience
	// Beyond the margin a new high is no news, or latecomers could prolong the wait for a backlog.
	if !tooLate && !view.reaches(rules.Margin, p.Peak) && view.New.Only(ready).Total() > view.New.Only(p.Peak).Total() {
		p.Peak, p.PeakTime = ready, view.Now.Time
	}
	if p.Gate(rules, view).Open() {
		p.Phase, p.ArmedHeight, p.Handoff = Armed, view.Now.Height, p.expectedHandoff(rules, view)
	}
	return p
}

// expectedHandoff is L, if the gate is open now and stays so.
func (p Progress) expectedHandoff(rules Rules, view View) int64 {
	if p.Phase == Armed {
		return p.Handoff
	}
	blocks := max(rules.ArmingBlocks, view.RecentBlocks) << min(p.MissedConfirmations, rules.maxDoublings())
	return view.Now.Height + blocks + 1
}

// countDown leaves the peak alone: a late validator must not close an open gate.
func (p Progress) countDown(rules Rules, view View) Progress {
	switch {
	case !p.Gate(rules, view).Open():
		return p.disarm()
	case view.Now.Height < p.Handoff-1:
		return p
	}
	switch seating, confirmed := p.confirm(rules, view); {
	case !confirmed:
		p.MissedConfirmations++
		return p.disarm()
	case len(seating.Early) > 0: // the next block finds them in the old set, and swaps if all is still well
		p.Handoff, p.Early = view.Now.Height+2, seating.Early
		return p
	default:
		return Progress{Phase: Committed, Handoff: view.Now.Height + 1, MissedConfirmations: p.MissedConfirmations, Seating: seating}
	}
}

func (p Progress) disarm() Progress {
	p.Phase, p.ArmedHeight, p.Handoff = AwaitingReadiness, 0, 0
	return p
}
