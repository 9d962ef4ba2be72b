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
	// Shed is who was left out until now.
	Shed Roll
	// Allowance is the most power that may be left out. Shedding concentrates
	// power in those who remain, and this bounds by how much.
	Allowance int64
}

// Next says who is left out from now on. A heartbeat brings a validator back.
// Others join them only while a plan is pending; those already shed stay so
// after a cancellation, since seating the dead again could stall the chain.
func (s Shedding) Next(rules Rules, phase Phase, view View) Roll {
	candidates := s.Offered.Only(s.Shed)
	if phase.Pending() {
		silent := view.Silences.lasting(window{shedAfterBlocks, rules.ShedAfter}, view.Now)
		newlySilent := s.Offered.Without(s.Shed).Only(silent)
		slices.SortStableFunc(newlySilent, func(a, b Member) int { return cmp.Compare(b.Power, a.Power) })
		candidates = append(candidates, newlySilent...)
	}

	shed, left := Roll{}, s.Allowance
	for _, m := range candidates {
		if _, back := view.Heartbeats[m.Address]; !back && m.Power <= left {
			shed[m.Address] = true
			left -= m.Power
		}
	}
	return shed
}
