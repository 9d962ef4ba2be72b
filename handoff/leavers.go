package handoff

import (
	"maps"
	"slices"
)

// Update is the set that should follow the seated one, and who is then shed: those given, and any leavers that must be.
func (s Shedding) Update(rules Rules, phase Phase, view View, seated Set, shed AddressSet) (Set, AddressSet) {
	seats := s.Seats(rules, seated, shed)
	s.Shed = shed
	return s.withoutLeavers(rules, phase, view, seats)
}

// Held takes the place of [Shedding.Update] while that is held. The outdated set must outlast its leavers too.
func (s Shedding) Held(rules Rules, phase Phase, view View, seated Set) (Set, AddressSet) {
	seated, s.Shed = s.reinstated(seated, view.Live(nil))
	s.Offered = seated.Apply(s.Offered.Only(s.Shed))
	return s.withoutLeavers(rules, phase, view, seated)
}

// reinstated seats again, in a held set, those of the shed who are back. What they are
// offered may be part of what is held, so they regain no more than shedding can have taken.
func (s Shedding) reinstated(seated Set, back AddressSet) (Set, AddressSet) {
	shed, away := maps.Clone(s.Shed), s.Offered.Only(s.Shed).Without(back)
	left := s.Allowance - max(0, away.Total()-seated.Only(away.Addresses()).Total())
	for _, m := range slices.Backward(largestFirst(s.Offered.Only(s.Shed).Only(back))) {
		seat, _ := seated.Find(m.Address)
		lacking := max(0, m.Power-seat.Power)
		if lacking > 0 && left <= 0 {
			continue
		}
		m.Power = seat.Power + min(lacking, max(left, 0))
		left -= lacking
		seated = seated.Apply([]Member{m})
		delete(shed, m.Address)
	}
	return seated, shed
}

// withoutLeavers sheds those who have given notice, from seats that lack s.Shed already, once that cannot be put off:
// the rest would have no quorum, now or when the silent are back.
//
// It uses the cap to the last coin, by leaving what exceeds it seated under the leavers' keys. So no other
// choice of whom to shed, and none made earlier, would have left those who stay a larger share.
func (s Shedding) withoutLeavers(rules Rules, phase Phase, view View, seats Set) (Set, AddressSet) {
	least := s.Offered.Total() - s.allowance(rules)
	leavers := seats.Only(view.Leaving).Without(s.Shed)
	if !phase.Pending() || len(leavers) == 0 || seats.Total() <= least {
		return seats, s.Shed
	}
	// The chain may need the votes of those who still sign. One that is too large to be shed whole keeps its seat while it does.
	// One that is too large only for what others have left of the cap is the last resort.
	gone, fitting, all := AddressSet{}, AddressSet{}, AddressSet{}
	maps.Copy(gone, s.Shed)
	for _, m := range leavers {
		if _, silent := view.Silences[m.Address]; silent {
			gone[m.Address] = true
		} else if m.Power <= s.Allowance-s.Offered.Only(s.Shed).Total() {
			fitting[m.Address] = true
		} else if m.Power <= s.Allowance {
			all[m.Address] = true
		}
	}
	maps.Copy(fitting, gone)
	maps.Copy(all, fitting)

	for _, outlook := range view.Outlooks(s.Shed) {
		staying := outlook.Staying(seats.Without(s.Shed))
		if seats.HasQuorum(staying) {
			break
		}
		for _, shed := range []AddressSet{fitting, gone, all} {
			fewer, signing := s.filled(shed, least), view.signing(seats.Without(shed))
			if fewer.HasQuorum(staying) && fewer.HasQuorum(signing) && !slices.Equal(fewer, seats) {
				return fewer, shed
			}
		}
	}
	return seats, s.Shed
}

func (v View) signing(set Set) AddressSet { return View{Silences: v.Silences}.Staying(set) }

// Outlooks is a view, and then the same with the silent back, but for those who are leaving or shed. The chain
// must provide for the second even if it cannot for the first, or a pause would end in a stall that outlasts it.
func (v View) Outlooks(shed AddressSet) [2]View {
	back := v
	back.Silences = maps.Clone(v.Silences)
	maps.DeleteFunc(back.Silences, func(address Address, _ BlockInfo) bool { return !v.Leaving[address] && !shed[address] })
	return [2]View{v, back}
}
