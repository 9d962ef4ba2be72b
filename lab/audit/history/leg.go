package history

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// A Leg is one handoff of the route, from the approval of its plan.
type Leg struct {
	record.Leg
	Approved       time.Time
	ApprovedHeight int64
	Renewed        time.Time // when its plan was last approved: later than Approved, if one was cancelled
	RenewedHeight  int64
	Versions       []Version // the sets that its source committed, in order
	SourceErr      error     // why those are missing or cut short
	Channel        *Channel  // the hub's end of the channel that carries them
	BasedOn        *Block    // if it follows the hub: the header by which its first set was seated
	Misseated      []error   // and each set for which the hub's record does not account

	Handoff *Block // L, or nil
	Until   int64  // the next leg's L, from which its source no longer has the say
}

// A Version is a set that a source committed.
type Version struct {
	Set     *verify.Set
	Decided int64 // the height at which the source did, on its own chain; zero for the set that it starts from
	Arrived int64 // the first height at which the chain could know of it
}

// Find returns the first version from start on that is set and had arrived by a height, or -1.
func (l *Leg) Find(set *verify.Set, start int, height int64) int {
	for i := start; i < len(l.Versions); i++ {
		if l.Versions[i].Set.Hash == set.Hash && l.Versions[i].Arrived <= height {
			return i
		}
	}
	return -1
}

// NewestBy returns the last version that the source had decided on by a height of its own chain.
func (l *Leg) NewestBy(height int64) (newest int) {
	for i, version := range l.Versions {
		if 0 < version.Decided && version.Decided <= height {
			newest = i
		}
	}
	return newest
}

// NewSet is the set that took over or, if none did, the last that the source offered. It may be nil.
func (l *Leg) NewSet() *verify.Set {
	if l.Handoff != nil {
		return l.Handoff.NextSet
	}
	if len(l.Versions) > 0 {
		return l.Versions[len(l.Versions)-1].Set
	}
	return nil
}

func (r *Run) traceLegs() {
	r.takeOutOverlaps()
	for _, e := range r.Marks {
		if e.Mark.Kind == record.PlanRenewed && len(r.Legs) > 0 {
			leg := r.Legs[len(r.Legs)-1]
			leg.Renewed, leg.RenewedHeight = e.At, e.Mark.Height
		}
		if e.Mark.Kind != record.PlanApproved || len(r.Legs) == len(r.Manifest.Route) {
			continue
		}
		leg := &Leg{Leg: r.Manifest.Route[len(r.Legs)], Approved: e.At, Renewed: e.At, ApprovedHeight: e.Mark.Height, RenewedHeight: e.Mark.Height, Until: math.MaxInt64}
		switch leg.Source {
		case record.SourceHub:
			leg.SourceErr = r.traceHubSets(leg)
		case record.SourceStaking:
			leg.SourceErr = r.traceStakingSets(leg)
		case record.SourceList:
			leg.SourceErr = r.traceListSets(leg)
		case record.SourceFollow:
			leg.SourceErr = r.traceFollowedSets(leg)
		default:
			leg.SourceErr = fmt.Errorf("%q is no source of a set", leg.Source)
		}
		if len(leg.Versions) == 0 && leg.SourceErr == nil {
			leg.SourceErr = errors.New("the record shows no set from it")
		}
		r.Legs = append(r.Legs, leg)
	}
	r.findHandoffs()
}

func (l *Leg) offer(members []record.Validator, arrived int64) error {
	set, err := verify.NewSet(members)
	if err == nil {
		l.Versions = append(l.Versions, Version{Set: set, Arrived: arrived})
	}
	return err
}

// findHandoffs finds each L from the headers. It is the first change, after a plan's approval,
// to a set of the plan's source, or to one with a key that the present source never had.
func (r *Run) findHandoffs() {
	known, present := []*verify.Set{r.Main.Genesis}, record.SourceStaking
	next := 0
	for _, block := range r.possibleHandoffs() {
		if next == len(r.Legs) || block.Height < r.Legs[next].ApprovedHeight {
			continue
		}
		leg := r.Legs[next]
		stranger := func(a verify.Address) bool {
			return !slices.ContainsFunc(known, func(set *verify.Set) bool { return set.Has(a) })
		}
		// Two sources of one kind may offer the very same updates, and following one is no handoff to the other.
		planned := leg.Find(block.NextSet, 0, block.Height) >= 0 && (leg.Source != present || r.announced(block))
		if !planned {
			block.withoutEarly = r.withoutEarlySeats(block, leg)
		}
		if !planned && block.Offered().PowerOf(stranger) == 0 {
			continue
		}
		leg.Handoff, known, present = block, []*verify.Set{block.NextSet}, leg.Source
		for _, version := range leg.Versions {
			known = append(known, version.Set)
		}
		if next > 0 {
			r.Legs[next-1].Until = block.Height
		}
		next++
	}
}

// possibleHandoffs are the changes of set, and the blocks that the chain itself calls L. A handoff to
// the very same keys and powers shows in no header. The chain's word alone never makes one: the set
// must still be the source's.
func (r *Run) possibleHandoffs() []*Block {
	return slices.DeleteFunc(slices.Clone(r.Main.Blocks), func(block *Block) bool {
		return block.NextSet == nil || block.NextSet == block.Set && !r.announced(block)
	})
}

// announced reports whether the chain itself calls a block L.
func (r *Run) announced(block *Block) bool {
	parent := r.Main.Block(block.Height - 1)
	return parent != nil && parent.Body != nil && parent.Body.Swaps
}

// After returns the leg that follows another, or nil if no later plan was approved.
func (r *Run) After(leg *Leg) *Leg {
	if next := slices.Index(r.Legs, leg) + 1; next < len(r.Legs) {
		return r.Legs[next]
	}
	return nil
}

// Handoffs lists the legs that have an L.
func (r *Run) Handoffs() []*Leg {
	return slices.DeleteFunc(slices.Clone(r.Legs), func(leg *Leg) bool { return leg.Handoff == nil })
}

// LastSwitch returns the last leg that has an L+1, or nil.
func (r *Run) LastSwitch() *Leg {
	for _, leg := range slices.Backward(r.Handoffs()) {
		if leg.Handoff.Height < r.Main.Tip() {
			return leg
		}
	}
	return nil
}

// Outcome says how the run ended.
func (r *Run) Outcome() string {
	last := r.LastSwitch()
	switch {
	case r.Stalled():
		return record.Stalled
	case last != nil && len(r.Legs) == len(r.Manifest.Route) && last == r.Legs[len(r.Legs)-1]:
		return record.Switched
	default:
		return record.Waiting
	}
}

// Stalled reports whether the chain had stopped by the end. A few slow rounds are not a stall,
// unless faults have taken its quorum.
func (r *Run) Stalled() bool {
	patience := 30 * time.Second
	if !r.HasQuorum(r.Main, r.End()) {
		patience = 2 * time.Second
	}
	return len(r.Main.Blocks) == 0 || r.End().Sub(r.Main.SeenAt(r.Main.Tip())) > patience+2*r.Manifest.BlockTime
}
