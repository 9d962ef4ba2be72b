package history

import (
	"slices"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// withoutEarlySeats returns a block's next set less the seats that it gives early to members of a leg's set, or nil if it gives none that are allowed.
// Those are three at most, with a power of 1 each and a hundredth of the others' together. They last one block, which is L unless the swap is called off.
func (r *Run) withoutEarlySeats(block *Block, leg *Leg) *verify.Set {
	var seats []record.Validator
	for _, member := range block.NextSet.Members {
		address := verify.AddressOf(member.PubKey)
		if member.Power == 1 && !block.Set.Has(address) && slices.ContainsFunc(leg.Versions, func(v Version) bool { return v.Set.Has(address) }) {
			seats = append(seats, record.Validator{PubKey: member.PubKey})
		}
	}
	rest, err := block.NextSet.With(seats)
	if err != nil || len(seats) == 0 || len(seats) > 3 || 100*int64(len(seats)) > rest.Total {
		return nil
	}
	if held := r.Main.Block(block.Height + 1); held != nil && held.NextSet != nil && leg.Find(held.NextSet, 0, held.Height) < 0 &&
		slices.ContainsFunc(seats, func(seat record.Validator) bool { return held.NextSet.Has(verify.AddressOf(seat.PubKey)) }) {
		return nil
	}
	if parent := r.Main.Block(block.Height - 1); parent == nil || parent.Offered() == nil || rest.Total/1000 < parent.Offered().Total {
		return rest // its powers were of this order before
	}
	return unscaled(rest, len(seats))
}

// unscaled undoes the millionfold that the others' powers get if early seats would have more than a hundredth of them.
func unscaled(rest *verify.Set, seats int) *verify.Set {
	const scale = 1_000_000
	members := slices.Clone(rest.Members)
	for i := range members {
		members[i].Power /= scale
	}
	if own, err := verify.NewSet(members); err == nil && own.Total*scale == rest.Total && own.Total < 100*int64(seats) {
		return own
	}
	return rest
}

// Offered is the block's next set, less any early seats: what the source in power must answer for.
func (b *Block) Offered() *verify.Set {
	if b.withoutEarly != nil {
		return b.withoutEarly
	}
	return b.NextSet
}
