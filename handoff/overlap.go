package handoff

import (
	"slices"
	"time"
)

const (
	// overlapTotal is the least total power of a set in an overlap. Seats of 1 would need years to earn a turn in it.
	overlapTotal = 1_000_000_000_000
	// maxOverlap is longer than the usual unbonding period, which no light client's trust outlasts.
	maxOverlap = 30 * 24 * time.Hour
)

// Overlap seats old validators beside the set in power, with a power of 1 each.
//
// A light client counts a commit's signers at the powers that it trusts. So one that trusts the old set accepts any header
// that enough of these seats have signed, and needs no handoff header. For consensus they count for nothing: a group of the
// set in power has more than a third, or two-thirds, with or without their votes, exactly if it has without an overlap.
type Overlap struct {
	// Old are the validators to seat, but for those who are in the set in power.
	Old Set
	// Counterweight has a key that nobody holds. It is seated only if a group could have exactly a third or two-thirds, which the old seats would tip over.
	Counterweight Member
}

// Beside returns the set for CometBFT, and the factor by which own's powers are scaled in it. Every other seat has less power than that factor.
// It is 1 if there are no seats, or no room for them. previous is the set in power one block earlier.
//
// CometBFT puts a newcomer far back in the line of proposers, and only a change of the others' members can bring it forward.
// So the old seats sit out the first block after each such change, and join the line anew.
func (o Overlap) Beside(own, previous Set) (_ Set, scale int64) {
	seats := o.Old.Without(own.Addresses())
	for i := range seats {
		seats[i].Power = 1
	}
	count, total := int64(len(seats)), own.Total()
	if total%3 == 0 {
		o.Counterweight.Power = 2 * count
		seats = append(seats, o.Counterweight)
	}
	// A group is a third of a unit from a threshold, if it is not on it. Scaled, that outweighs two-thirds of the seats and the counterweight.
	scale = 1
	for scale <= 6*count || total < overlapTotal/scale {
		scale *= 10
	}
	if count == 0 || total > (MaxPower-seats.Total())/scale || len(own)+len(seats) > MaxMembers {
		return own, 1
	}
	scaled := slices.Clone(own)
	for i := range scaled {
		scaled[i].Power *= scale
	}
	if !slices.EqualFunc(own, previous, func(a, b Member) bool { return a.Address == b.Address }) {
		return scaled, scale
	}
	return scaled.Plus(seats), scale
}

// WithoutOverlap is the inverse of [Overlap.Beside].
func (s Set) WithoutOverlap(scale int64) Set {
	if scale <= 1 {
		return s
	}
	own := slices.DeleteFunc(slices.Clone(s), func(m Member) bool { return m.Power < scale })
	for i := range own {
		own[i].Power /= scale
	}
	return own
}

// Negligible reports whether a seat has no more power than an old validator's in an overlap. No block should wait for its vote.
func Negligible(power, total int64) bool { return power == 1 && total >= overlapTotal }
