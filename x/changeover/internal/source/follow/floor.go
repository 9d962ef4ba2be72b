package follow

import (
	"slices"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/follow/types"
)

// floor keeps a proof from leaving the terms in power too few candidates. A pending plan on the same provider
// has the same proofs, and may be the cure for just that, so it is enough that either has its min_validators.
type floor struct {
	seatings []types.Seating // the one in power first
	admits   []func(operator string) bool
	bars     bars
}

// counts has the number of candidates of each seating.
type counts [2]int64

func floorOf(seatings []types.Seating, bars bars) floor {
	f := floor{seatings: seatings, bars: bars}
	for _, seating := range seatings {
		f.admits = append(f.admits, seating.Terms.Admission())
	}
	return f
}

func (f floor) count(entries map[string]types.Entry, set *types.ProvenSet) (c counts) {
	powers := set.Powers()
	for _, entry := range entries {
		c = f.add(c, entry, powers, 1)
	}
	return c
}

// add passes over an entry whose key has outgrown its stake, since that may be a stranger's.
func (f floor) add(c counts, entry types.Entry, powers map[string]int64, by int64) counts {
	power := powers[string(entry.KeyHash)]
	if entry.Tag == "" || power == 0 || entry.Weight(power) < power || f.bars.exclude(entry) {
		return c
	}
	for i, admits := range f.admits {
		if admits(entry.Operator) {
			c[i] += by
		}
	}
	return c
}

func (f floor) allows(before, after counts) bool {
	for i, seating := range f.seatings {
		if after[i] >= seating.Terms.MinValidators {
			return true
		}
	}
	return !f.seatings[0].InPower || after[0] >= before[0]
}

// keepsPower is the floor in power, for a new set. Seats are shares, so a few small keys would have them all if the large ones lapsed.
// A chain that is below min_opted_in goes on following, unless a set takes away over half of the share that is left.
func (f floor) keepsPower(entries, next map[string]types.Entry, set, nextSet *types.ProvenSet) bool {
	if !f.seatings[0].InPower || set == nil {
		return true
	}
	half := f.share(f.seatings[0], entries, set)
	half.Denominator *= 2
	return f.share(f.seatings[0], next, nextSet).Compare(half) >= 0 || slices.ContainsFunc(f.seatings, func(seating types.Seating) bool {
		return f.share(seating, next, nextSet).Compare(handoff.Fraction(seating.Terms.MinOptedIn)) >= 0
	})
}

// share is the part of a set's power that a seating's candidates back.
func (f floor) share(seating types.Seating, entries map[string]types.Entry, set *types.ProvenSet) handoff.Fraction {
	admits, powers, share := seating.Terms.Admission(), set.Powers(), handoff.Fraction{Denominator: set.Total()}
	backed := map[string]int64{} // by key, so that none counts twice
	for _, entry := range entries {
		if key := string(entry.KeyHash); admits(entry.Operator) && !f.bars.exclude(entry) {
			backed[key] = max(backed[key], entry.Weight(powers[key]))
		}
	}
	for _, weight := range backed {
		share.Numerator += weight
	}
	return share
}
