package following

import (
	"cmp"
	"slices"

	"example.org/changeover/handoff"
)

// WholePower is the total of a capped set. With one total for all such sets, a power is a share, and what moves between two is exact.
// Every number up to 16 divides it, so that rounding does not give two of three equal seats a quorum.
const WholePower = 720_720_000

// Capped gives each member its share of [WholePower], but none more than the limit: the excess goes to the others, by power.
// If they are too few for that, the limit is an equal share. One whose share rounds to nothing is left out.
func Capped(s handoff.Set, limit handoff.Fraction) handoff.Set {
	if len(s) == 0 {
		return nil
	}
	most := max(limit.Of(WholePower), (WholePower-1)/int64(len(s))+1)
	rest := handoff.Set(slices.SortedStableFunc(slices.Values(s), func(a, b handoff.Member) int { return cmp.Compare(b.Power, a.Power) }))
	left, weight := int64(WholePower), s.Total()
	var seats []handoff.Member
	for (handoff.Fraction{Numerator: rest[0].Power, Denominator: weight}).Compare(handoff.Fraction{Numerator: most, Denominator: left}) > 0 {
		seat := rest[0]
		left, weight, rest = left-most, weight-seat.Power, rest[1:]
		seat.Power = most
		seats = append(seats, seat)
	}
	return handoff.Set(nil).Apply(append(seats, apportion(left, rest)...))
}

// refilled brings what is left of a capped set back to [WholePower]. It takes nothing from any seat, even one that is above
// the limit since there were too few, so no more power moves than was removed. One that is changing keys has one limit for all its seats.
func refilled(s handoff.Set, limit handoff.Fraction, operatorOf func(handoff.Address) string) handoff.Set {
	seatsOf := map[string]handoff.Set{}
	for _, m := range s {
		operator := string(m.Address[:])
		if operatorOf != nil {
			operator = operatorOf(m.Address)
		}
		seatsOf[operator] = append(seatsOf[operator], m)
	}
	var operators, seats []handoff.Member
	most := limit.Of(WholePower)
	for operator, own := range seatsOf {
		operators, most = append(operators, handoff.Member{Address: own[0].Address, Key: operator, Power: own.Total()}), max(most, own.Total())
	}
	for _, operator := range Capped(handoff.NewSet(operators...), handoff.Fraction{Numerator: most, Denominator: WholePower}) {
		seats = append(seats, apportion(operator.Power, seatsOf[operator.Key])...)
	}
	return handoff.NewSet(seats...)
}

// Toward moves at most that much power on the straight way to a target with the same total.
func Toward(s handoff.Set, target handoff.Set, most int64) handoff.Set {
	var gains, losses handoff.Set
	for _, m := range s.ChangesTo(target) {
		old, _ := s.Find(m.Address)
		if m.Power -= old.Power; m.Power > 0 {
			gains = append(gains, m)
		} else {
			m.Power = -m.Power
			losses = append(losses, m)
		}
	}
	if gains.Total() <= most {
		return target
	}
	changes := slices.Concat(apportion(most, gains), apportion(most, losses))
	for i, m := range changes {
		old, _ := s.Find(m.Address)
		if changes[i].Power = old.Power + m.Power; i >= len(gains) {
			changes[i].Power = old.Power - m.Power
		}
	}
	return s.Apply(changes)
}

// apportion shares all of an amount by power. It rounds running totals, so no part is out by a whole unit.
func apportion(amount int64, among []handoff.Member) []handoff.Member {
	parts, total := slices.Clone(among), handoff.Set(among).Total()
	var weight, given int64
	for i, m := range among {
		weight += m.Power
		parts[i].Power = handoff.Fraction{Numerator: weight, Denominator: total}.Of(amount) - given
		given += parts[i].Power
	}
	return parts
}
