package handoff

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// However slow blocks are, nobody is shed for missing fewer than this many.
	shedAfterBlocks = 10
	// restartTime is how long a validator that has stopped on its notice is taken to be restarting.
	restartTime = 10 * time.Minute
)

// Shedding keeps old validators who leave one after another from adding up to
// a stall, by leaving out of the set those who have given notice. The chain cannot tell a crash from an
// attack, so silence alone sheds only if the plan sets [Rules.ShedAfter]. Otherwise it is for the source to jail.
type Shedding struct {
	// Offered is the whole set, as its source offers it.
	Offered Set
	// Shed is who was left out until now, whether offered or not.
	Shed AddressSet
	// Allowance limits the shedding of whole seats, which concentrates power in those who
	// remain. The power of those already shed counts against it. It shrinks with
	// the offer, or stake that leaves would make room for more.
	Allowance int64
}

// Next says who is left out from now on. More are shed only while a plan is pending.
//
// Only a heartbeat brings one back, since putting the dead back could stall the
// chain: not a change of power or of plan, nor a time out of the source's set.
func (s Shedding) Next(rules Rules, progress Progress, view View) AddressSet {
	heard, shed := view.Heartbeats.Ready(), AddressSet{}
	for address := range s.Shed {
		if !heard[address] {
			shed[address] = true
		}
	}
	if !progress.Phase.Pending() {
		return shed
	}
	with := func(shed, more AddressSet) AddressSet {
		return shedLargest(s.Offered.Only(more).Without(shed).Without(heard), s.allowance(rules)-s.Offered.Only(shed).Total(), shed)
	}
	shed = with(shed, view.Departed(rules))

	// Whoever gives notice may only be restarting, and without its seat its return could end no stall. So it keeps that unless the chain
	// would otherwise stall now, or the gate is armed: nobody can be shed from L's set later. Where this will not do, see [Shedding.Update].
	staying := view.Staying(s.Offered)
	if progress.Phase != Armed && s.Offered.Without(shed).HasQuorum(staying) {
		return shed
	}
	// Members of both sets go first: with any seat in the old one, they could be ahead of the new set's proposers, and block the swap.
	if more := with(with(shed, view.New.Only(view.Leaving).Addresses()), view.Leaving); s.Offered.Without(more).HasQuorum(staying) {
		return more
	}
	return shed
}

// Staying lists the members of a set that are neither silent nor leaving.
func (v View) Staying(set Set) AddressSet {
	staying := set.Without(v.Leaving).Addresses()
	for address := range v.Silences {
		delete(staying, address)
	}
	return staying
}

func (s Shedding) allowance(rules Rules) int64 {
	return min(s.Allowance, rules.ShedCap.Of(s.Offered.Total()))
}

// Seats is the set that follows the one that is seated: the offer, without those who are shed from now on.
//
// Stake that leaves the seated makes the shed a larger part of the offer, until a few would sign for all. So the
// seats never shrink below what the cap leaves of the offer. The shed fill what is lacking, and no more, since
// they may be dead: their whole seats could stall the chain as soon as one coin was withdrawn.
func (s Shedding) Seats(rules Rules, seated Set, shed AddressSet) Set {
	seats := s.Offered.Without(shed)
	if len(shed) == 0 {
		return seats
	}
	kept := seated.Total() - seated.Only(shed).Without(s.Shed).Total()
	return s.filled(seated, shed, min(kept, s.Offered.Total()-rules.ShedCap.Of(s.Offered.Total())))
}

// filled is the offer without the shed, but for as much of their power as it lacks of a total. Those who still have seats give it first.
func (s Shedding) filled(seated Set, shed AddressSet, least int64) Set {
	seats, spare, sitting := s.Offered.Without(shed), s.Offered.Only(shed), seated.Addresses()
	for _, m := range slices.Concat(largestFirst(spare.Only(sitting)), largestFirst(spare.Without(sitting))) {
		lacking := least - seats.Total()
		if lacking <= 0 {
			break
		}
		m.Power = min(m.Power, lacking)
		seats = NewSet(append(seats, m)...)
	}
	return seats
}

// InsteadOfStalling says who is left out of an update that has been held for MaxHold, so that it has a live quorum. They are
// those who have a seat already, and have departed or given notice. The cap is on those seats, and not on what has been delegated
// to them since, or one coin would pass it. If that is not enough, nobody more is left out.
func (s Shedding) InsteadOfStalling(rules Rules, view View, live AddressSet) AddressSet {
	wanted := s.Offered.Without(s.Shed)
	if wanted.HasQuorum(live) {
		return s.Shed
	}
	rules.ShedAfter = min(rules.ShedAfter, rules.MaxHold) // the hold has waited for as long as the plan allows
	silent := view.Departed(rules)
	maps.Copy(silent, view.Leaving)
	candidates := view.Old.Only(wanted.Addresses()).Only(silent).Without(view.Heartbeats.Ready()).Without(live)
	already := s.Offered.Only(s.Shed).Total()
	shed := shedLargest(candidates, rules.ShedCap.Of(min(view.Old.Without(s.Shed).Total()+already, s.Offered.Total()))-already, s.Shed)
	if !s.Offered.Without(shed).HasQuorum(live) {
		return s.Shed
	}
	return shed
}

// Departed lists those who have been away for long enough to be shed, whether or not the quorum needs that yet.
func (v View) Departed(rules Rules) AddressSet {
	if rules.shedsTheSilent() {
		return v.Silences.lasting(rules.shedWindow(), v.Now)
	}
	departed := v.Silences.lasting(window{shedAfterBlocks, restartTime}, v.Now)
	maps.DeleteFunc(departed, func(address Address, _ bool) bool { return !v.Leaving[address] })
	return departed
}

func (r Rules) shedsTheSilent() bool { return r.ShedAfter > 0 }

func (r Rules) shedWindow() window { return window{shedAfterBlocks, r.ShedAfter} }

// shedLargest adds to those who are shed, the largest first, as much power as is left to shed.
func shedLargest(candidates Set, left int64, already AddressSet) AddressSet {
	shed := AddressSet{}
	maps.Copy(shed, already)
	for _, m := range largestFirst(candidates) {
		if m.Power <= left {
			shed[m.Address] = true
			left -= m.Power
		}
	}
	return shed
}

func largestFirst(set Set) []Member {
	return slices.SortedStableFunc(slices.Values(set), func(a, b Member) int { return cmp.Compare(b.Power, a.Power) })
}
