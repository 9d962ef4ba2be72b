package handoff

import (
	"cmp"
	"slices"
)

// However slow blocks are, nobody is shed for missing fewer than this many.
const shedAfterBlocks = 10

// Shedding keeps old validators who leave one after another from adding up to
// a stall, by leaving the silent out of the set.
type Shedding struct {
	// Offered is the whole set, as its source offers it.
	Offered Set
	// Shed is who was left out until now, whether offered or not.
	Shed AddressSet
	// Allowance limits new shedding, which concentrates power in those who
	// remain. The power of those already shed counts against it.
	Allowance int64
}

// Next says who is left out from now on. More are shed only while a plan is pending.
//
// Only a heartbeat brings one back, since putting the dead back could stall the
// chain: not a change of power or of plan, nor a time out of the source's set.
func (s Shedding) Next(rules Rules, phase Phase, view View) AddressSet {
	heard, shed := view.Heartbeats.Ready(), AddressSet{}
	for address := range s.Shed {
		if !heard[address] {
			shed[address] = true
		}
	}
	if !phase.Pending() {
		return shed
	}
	silent := view.Silences.lasting(window{shedAfterBlocks, rules.ShedAfter}, view.Now)
	candidates := s.Offered.Only(silent).Without(shed).Without(heard)
	slices.SortStableFunc(candidates, func(a, b Member) int { return cmp.Compare(b.Power, a.Power) })

	left := s.Allowance - s.Offered.Only(shed).Total()
	for _, m := range candidates {
		if m.Power <= left {
			shed[m.Address] = true
			left -= m.Power
		}
	}
	return shed
}
