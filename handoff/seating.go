package handoff

import (
	"maps"
	"slices"
)

const (
	// One early seat would do. The others are for its dying in the two blocks before its turn.
	earlySeats = 3
	// Early seats have a power of 1 each, and together no more than this part of the old set's, so that they hardly move its quorum.
	oldPowerPerEarlySeat = 100
	// EarlyScale multiplies the powers of an old set that has too little for that, in the one block that has early seats.
	EarlyScale = 1_000_000
)

// Seating is what a swap needs so that no more absent validators propose in a row than the rules allow. It is empty unless the plan sets [Rules.ShedAfter].
//
// CometBFT gives all newcomers one priority, so those of one power propose in the order of their addresses, and absent neighbours cost a round
// each. The first block of the new set must have the source's exact set. So the order is changed on either side of that block.
type Seating struct {
	// Early are present newcomers that sign L beside the old set, with a power of 1. Having come first, they propose L+1.
	Early Set
	// PassedOver are absent validators that are shed at the end of L, and so have no turn from L+2 on.
	PassedOver AddressSet
}

// seating reports false if the swap must wait for absent proposers.
//
// No such wait lasts for good, or a few absentees could deny a ready quorum its chain. When it is over
// the swap seats them as the source says, and their turns cost what they would on any chain with that set.
func (p Progress) seating(rules Rules, v View, present, dead AddressSet) (Seating, bool) {
	gone := v.goneAhead(present, dead)
	absent := inLongRuns(v.New.firstTurns(rules, gone), present, rules.MaxAbsentProposers)
	if len(absent) == 0 {
		return Seating{}, true
	}
	waitedEnough := p.patienceOver(rules, v) || v.oldSetAtRisk()
	if !rules.shedsTheSilent() {
		return Seating{}, waitedEnough
	}
	unheard := v.Unheard.lasting(rules.shedWindow(), v.Now)
	if seating, ok := v.passOver(rules, present, gone, unheard); ok {
		return seating, true
	}
	mayYetBePassedOver := len(v.New.Only(absent).Without(unheard)) > 0
	mayYetBeShed := len(v.New.Only(absent).Only(gone).Without(v.Departed(rules))) > 0
	return Seating{}, waitedEnough && !mayYetBePassedOver && !mayYetBeShed
}

// passOver reports false if it cannot break up every long run of absent proposers.
//
// To pass over is to shed, with the same cost in safety, and so it has the same wait and the same cap.
func (v View) passOver(rules Rules, present, gone, unheard AddressSet) (Seating, bool) {
	passed := AddressSet{}
	for {
		absent := inLongRuns(v.New.Without(passed).firstTurns(rules, gone), present, rules.MaxAbsentProposers)
		if len(absent) == 0 {
			break
		}
		// Without them the others' turns move, and other runs may join up.
		before := len(passed)
		maps.Copy(passed, v.New.Only(absent).Only(unheard).Addresses())
		if len(passed) == before || v.New.Only(passed).Total() > rules.ShedCap.Of(v.New.Total()) {
			return Seating{}, false
		}
	}
	early, ok := v.firstProposers(rules, present, gone)
	return Seating{early, passed}, ok
}

// firstProposers sees to L+1, in which those who are passed over still have their turns.
func (v View) firstProposers(rules Rules, present, gone AddressSet) (early Set, ok bool) {
	turns := v.New.firstTurns(rules, gone)
	tooMany := func(ends func(Address) bool) bool {
		run := slices.IndexFunc(turns, ends)
		return run < 0 || int64(run) > rules.MaxAbsentProposers
	}
	switch {
	case !tooMany(func(a Address) bool { return present[a] }):
		return nil, true
	case tooMany(func(a Address) bool { return !gone[a] }): // no newcomer can get ahead of those
		return nil, false
	case len(v.New.Only(present).Only(v.Old.Addresses())) > 0: // whoever stays is ahead of newcomers, as an early seat is once it is taken
		return nil, true
	}
	early = v.New.Only(present)
	early = early[:min(len(early), earlySeats)]
	for i := range early {
		early[i].Power = 1
	}
	return early, len(early) > 0 && v.Old.Apply(early).Validate() == nil
}

// WithEarly adds early seats to an old set, and reports whether that had to be scaled.
func (s Set) WithEarly(early Set) (_ Set, scaled bool) {
	if scaled = s.Total() < oldPowerPerEarlySeat*early.Total(); scaled {
		s = slices.Clone(s)
		for i := range s {
			s[i].Power *= EarlyScale
		}
	}
	return s.Apply(early), scaled
}

// inLongRuns lists those who are not present, and whose turns are among more than the most such in a row.
func inLongRuns(turns []Address, present AddressSet, most int64) AddressSet {
	found := AddressSet{}
	for len(turns) > 0 {
		run := slices.IndexFunc(turns, func(a Address) bool { return present[a] })
		if run < 0 {
			run = len(turns)
		}
		if int64(run) > most {
			for _, address := range turns[:run] {
				found[address] = true
			}
		}
		turns = turns[max(run, 1):]
	}
	return found
}
