package handoff

import (
	"maps"
	"slices"
)

// Update is the set that should follow the seated one, and who is then shed: those given, and any leavers that must be.
func (s Shedding) Update(rules Rules, phase Phase, view View, seated Set, shed AddressSet) (Set, AddressSet) {
	seats := s.Seats(rules, seated, shed)
	// New stake behind one who has left lies idle, as it would have if that one had been shed at once.
	left := seats.Only(view.Leaving).Without(shed).Without(view.signing(seats))
	idle := min(left.Total()-seated.Only(left.Addresses()).Total(), seats.Without(s.Shed).Total()-seated.Without(s.Shed).Total())
	s.Shed = shed
	whole := s.Offered.Total() - max(idle, 0)
	if fewer, more := s.withoutLeavers(phase, view, seats, whole, whole-rules.ShedCap.Of(whole)); !slices.Equal(fewer, seats) {
		return fewer, more
	}
	// In a set of tiny powers, rounding the cap down can take most of it. Rounding it up makes no fork cheaper than the exact cap would:
	// powers are whole, so more than a third of what is left is still more than a third of what the exact cap leaves.
	kept := Fraction{rules.ShedCap.Denominator - rules.ShedCap.Numerator, rules.ShedCap.Denominator}
	return s.withoutLeavers(phase, view, seats, whole, kept.Of(whole))
}

// Held takes the place of [Shedding.Update] while that is held, since the outdated set must outlast its leavers too.
// What is offered must be that set, with the shed in it. Then the cap, and each seat that is given back, stay as the hold found them.
func (s Shedding) Held(rules Rules, phase Phase, view View, seated Set) (Set, AddressSet) {
	shed, back := maps.Clone(s.Shed), view.Live(nil)
	maps.DeleteFunc(shed, func(address Address, _ bool) bool { return back[address] })
	due := view
	if phase != Armed {
		// Until then those who may be restarting keep their seats for as long as Update lets them.
		due.Leaving = seated.Only(view.Leaving).Only(view.Departed(rules)).Addresses()
	}
	// Nothing holds this set in its turn, so it seats nobody who has fallen silent since its heartbeat.
	if next := s.Next(rules, Progress{Phase: phase}, due); len(s.Offered.Only(shed).Without(next)) == 0 {
		shed = next
	}
	return s.Update(rules, phase, view, seated, shed)
}

// withoutLeavers sheds those who have given notice, from seats that lack s.Shed already, once that cannot be put off:
// the rest would have no quorum, now or when the silent are back.
//
// It takes the seats down to the least that the cap leaves of the whole, by leaving what exceeds the cap seated under the leavers' keys. So no other
// choice of whom to shed, and none made earlier, would have left those who stay a larger share.
func (s Shedding) withoutLeavers(phase Phase, view View, seats Set, whole, least int64) (Set, AddressSet) {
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
		} else if m.Power <= s.Offered.Without(s.Shed).Total()-least {
			fitting[m.Address] = true
		} else if m.Power <= whole-least {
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
			fewer, signing := s.filled(seats, shed, least), view.signing(seats.Without(shed))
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
