package types

import (
	"crypto/sha256"

	"example.org/changeover/handoff"
)

// Running reports whether there is an overlap that has not ended.
func (o *Overlap) Running() bool { return o != nil && o.Ended == nil }

// Set has each old validator at the power that it had at its handoff.
func (o *Overlap) Set() handoff.Set {
	return handoff.NewSet(convert(o.GetSeats(), OverlapSeat.Member)...)
}

// Find looks a seat up.
func (o *Overlap) Find(address handoff.Address) (OverlapSeat, bool) {
	for _, seat := range o.GetSeats() {
		if seat.Member().Address == address {
			return seat, true
		}
	}
	return OverlapSeat{}, false
}

// Member is the validator as it was at its handoff.
func (s OverlapSeat) Member() handoff.Member { return MemberOf(s.PubKey, s.Power) }

// Own is the set that CometBFT was last given, as it would be without an overlap.
func (a ActiveSet) Own() handoff.Set { return SetOf(a.Validators).WithoutOverlap(a.Scale) }

// CounterweightFor has a key of a type that a set has. The key is a hash that is a point of large order on both curves, so nobody can sign with it.
func CounterweightFor(set handoff.Set) handoff.Member {
	point := sha256.Sum256([]byte("changeover overlap counterweight"))
	if len(KeyOf(set[0]).Secp256K1) > 0 {
		const evenY = 2
		return MemberOf(PublicKey{Secp256K1: append([]byte{evenY}, point[:]...)}, 0)
	}
	return MemberOf(PublicKey{Ed25519: point[:]}, 0)
}
