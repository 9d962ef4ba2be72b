package handoff

import (
	"maps"
	"time"
)

// View is what the chain knows at the end of a block.
type View struct {
	Now BlockInfo
	// Old is the set that signs now.
	Old Set
	// New is the exact set that would be swapped in. It is valid, or else nil
	// because the source offers none that is.
	New        Set
	Heartbeats Heartbeats
	// Backlogged lists those whose latest heartbeat says that more transactions are waiting than the next few blocks will take.
	Backlogged AddressSet
	Silences   Silences
	// Leaving lists those who gave notice in an earlier block, and have sent no heartbeat since. A notice in this block
	// may have been given in a stall, and the last commit, which is from before that, does not say who is left.
	Leaving AddressSet
	// Unheard holds, for each member of New that has no heartbeat, the moment from which it has had none.
	Unheard Silences
	// RecentBlocks counts the blocks made in the last [ConfirmationTime].
	RecentBlocks int64
	// BlockTime is what a block usually takes. It is needed only while the gate is armed.
	BlockTime time.Duration
	// Upgrade is the height at which the chain is due to halt for new software, or zero.
	Upgrade int64
}

// Verdict says whether the gate is open, and why.
type Verdict string

// The gate is closed.
const (
	NoSet           Verdict = "the source offers no usable set yet"
	NoQuorum        Verdict = "no more than two-thirds of the new power is ready"
	AbsentProposers Verdict = "too many proposers in a row are not ready"
	UpgradeDue      Verdict = "the chain is about to halt for a software upgrade"
	StillArriving   Verdict = "ready power is below the margin, and may still rise"
	Backlog         Verdict = "transactions are queueing, and the switch would add to their wait"
)

// The gate is open.
const (
	AtMargin     Verdict = "ready power has reached the margin"
	PatienceOver Verdict = "a quorum is ready, and ready power has stopped rising"
	OldSetAtRisk Verdict = "a quorum is ready, and the old set is close to losing its own"
)

// Open reports whether the swap may go ahead.
func (v Verdict) Open() bool { return v == AtMargin || v == PatienceOver || v == OldSetAtRisk }

// Gate decides whether the swap may go ahead. The conditions of safety come
// first; time and the old set's plight only ever cut short the wait for a margin, for absent proposers, or for a backlog to clear.
func (p Progress) Gate(rules Rules, view View) Verdict {
	ready := view.Heartbeats.Ready()
	atMargin := view.reaches(rules.Margin, ready)
	switch {
	case view.New == nil:
		return NoSet
	case !view.New.HasQuorum(ready):
		return NoQuorum
	case !p.canBeSeated(rules, view, ready):
		return AbsentProposers
	case view.Upgrade != 0 && view.Upgrade <= p.expectedHandoff(rules, view)+2: // whoever is ready now may not come back from it
		return UpgradeDue
	case atMargin && (p.Phase == Armed || !view.backlogged()):
		return AtMargin
	case p.patienceOver(rules, view):
		return PatienceOver
	case view.oldSetAtRisk():
		return OldSetAtRisk
	case atMargin:
		return Backlog
	default:
		return StillArriving
	}
}

func (p Progress) patienceOver(rules Rules, view View) bool {
	return view.Now.Time.Sub(p.PeakTime) >= rules.Patience
}

// dead lists those who have been silent for ten blocks and any ShedAfter. If a shorter silence counted, a few small validators could keep the gate
// shut by signing now and then. An armed gate leaves them to the confirmation, which gives more time after each miss.
func (p Progress) dead(rules Rules, view View) AddressSet {
	if p.Phase == Armed {
		return nil
	}
	return view.Silences.lasting(rules.shedWindow(), view.Now)
}

func (p Progress) canBeSeated(rules Rules, view View, present AddressSet) bool {
	_, ok := p.seating(rules, view, present, p.dead(rules, view))
	return ok
}

func (v View) reaches(margin Fraction, ready AddressSet) bool {
	return v.New != nil && v.New.Share(ready).Compare(margin) >= 0
}

// backlogged takes more than a third of the new power, which includes someone honest.
func (v View) backlogged() bool { return v.New.Share(v.Backlogged).Compare(Fraction{1, 3}) > 0 }

// oldSetAtRisk reports whether a quarter of the old power has gone quiet. At a
// third the chain stalls, and can then no longer hand over.
//
// Shedding provides for validators that leave on notice, so those hurry the gate only into a set with a larger share present.
func (v View) oldSetAtRisk() bool {
	quiet, quarter := v.Old.Only(v.Silences.lasting(window{3, 3 * time.Second}, v.Now)), Fraction{1, 4}
	if v.Old.Share(quiet.Without(v.Leaving).Addresses()).Compare(quarter) >= 0 {
		return true
	}
	oldAbsent, newAbsent := v.Old.Share(quiet.Addresses()), v.New.Share(v.New.Without(v.Heartbeats.Ready()).Addresses())
	return oldAbsent.Compare(quarter) >= 0 && newAbsent.Compare(oldAbsent) < 0
}

// confirm reports whether, and how, the new set could run on those alone who
// have been heard from since arming. A heartbeat outlives a crash by many
// blocks; the confirmation narrows that to the last few before the swap.
func (p Progress) confirm(rules Rules, view View) (Seating, bool) {
	answered := view.Heartbeats.Since(p.ArmedHeight)
	maps.DeleteFunc(answered, func(address Address, _ bool) bool { return view.haltedSince(rules, view.Heartbeats[address]) })
	if !view.New.HasQuorum(answered) {
		return Seating{}, false
	}
	return p.seating(rules, view, answered, view.Silences.since(p.ArmedHeight))
}

// haltedSince reports whether a heartbeat's whole life has passed since a block, beyond twice what the blocks after it should have taken.
func (v View) haltedSince(rules Rules, block BlockInfo) bool {
	blocks := max(v.Now.Height-block.Height, 1)
	return (v.Now.Time.Sub(block.Time)-rules.HeartbeatLife)/time.Duration(2*blocks) > v.BlockTime
}
