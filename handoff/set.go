package handoff

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// MaxPower is the most that a set's powers may add up to. CometBFT halts on more.
const MaxPower = math.MaxInt64 / 8

// MaxMembers is the most validators whose votes CometBFT passes on.
const MaxMembers = 10_000

// The ways in which a set can be unfit to sign.
var (
	ErrEmptySet        = errors.New("the set is empty")
	ErrTooManyMembers  = fmt.Errorf("the set has more than %d validators", MaxMembers)
	ErrDuplicateMember = errors.New("a validator is in the set twice")
	ErrNoPower         = errors.New("a validator's power is not positive")
	ErrTooMuchPower    = errors.New("the set's total power overflows")
)

// Address identifies a validator to CometBFT.
type Address [20]byte

// Compare orders addresses as CometBFT does.
func (a Address) Compare(b Address) int { return bytes.Compare(a[:], b[:]) }

// Member is one validator of a set.
type Member struct {
	Address Address
	// Key is the public key, in whatever form the caller wants it back.
	Key   string
	Power int64
}

// Set is a validator set, in order of address.
type Set []Member

// NewSet puts members in order. Whether they are fit to sign is for [Set.Validate] to say.
func NewSet(members ...Member) Set {
	return slices.SortedFunc(slices.Values(members), func(a, b Member) int { return a.Address.Compare(b.Address) })
}

// Validate refuses a set that would halt CometBFT. Sums of power are safe from
// overflow only on a set that has passed.
func (s Set) Validate() error {
	if len(s) == 0 {
		return ErrEmptySet
	}
	if len(s) > MaxMembers {
		return ErrTooManyMembers
	}
	var total int64
	for i, m := range s {
		switch {
		case i > 0 && m.Address == s[i-1].Address:
			return fmt.Errorf("%w: %X", ErrDuplicateMember, m.Address)
		case m.Power <= 0:
			return fmt.Errorf("%w: %X has %d", ErrNoPower, m.Address, m.Power)
		case m.Power > MaxPower-total:
			return ErrTooMuchPower
		}
		total += m.Power
	}
	return nil
}

// Find looks a member up.
func (s Set) Find(address Address) (Member, bool) {
	i, found := slices.BinarySearchFunc(s, address, func(m Member, a Address) int { return m.Address.Compare(a) })
	if !found {
		return Member{}, false
	}
	return s[i], true
}

// Has reports whether the address is a member's.
func (s Set) Has(address Address) bool {
	_, found := s.Find(address)
	return found
}

// Total is the power of the whole set.
func (s Set) Total() int64 {
	var total int64
	for _, m := range s {
		total += m.Power
	}
	return total
}

// Only keeps the members who have one of these addresses.
func (s Set) Only(addresses AddressSet) Set {
	return slices.DeleteFunc(slices.Clone(s), func(m Member) bool { return !addresses[m.Address] })
}

// Without drops the members who have one of these addresses.
func (s Set) Without(addresses AddressSet) Set {
	return slices.DeleteFunc(slices.Clone(s), func(m Member) bool { return addresses[m.Address] })
}

// Share is the part of the set's power that these addresses hold.
func (s Set) Share(addresses AddressSet) Fraction {
	return Fraction{s.Only(addresses).Total(), s.Total()}
}

// HasQuorum reports whether these addresses hold strictly more than two-thirds of the power.
func (s Set) HasQuorum(addresses AddressSet) bool {
	return s.Only(addresses).Total() >= s.Quorum()
}

// Quorum is the least power that is more than two-thirds of the set's.
func (s Set) Quorum() int64 { return quorumOf(s.Total()) }

func quorumOf(total int64) int64 { return 2*total/3 + 1 }

// Addresses lists the members.
func (s Set) Addresses() AddressSet {
	addresses := make(AddressSet, len(s))
	for _, m := range s {
		addresses[m.Address] = true
	}
	return addresses
}

// Apply folds changes in. A change states a power outright, and zero removes.
func (s Set) Apply(changes []Member) Set {
	members := make(map[Address]Member, len(s))
	for _, m := range slices.Concat(s, changes) {
		members[m.Address] = m
		if m.Power == 0 {
			delete(members, m.Address)
		}
	}
	return NewSet(slices.Collect(maps.Values(members))...)
}

// Plus adds each member's power to what it has in s.
func (s Set) Plus(more Set) Set {
	sums := slices.Clone(more)
	for i, m := range sums {
		own, _ := s.Find(m.Address)
		sums[i].Power += own.Power
	}
	return s.Apply(sums)
}

// Minus is the power that each member has beyond what it has in another set.
func (s Set) Minus(less Set) Set {
	rest := slices.Clone(s)
	for i, m := range rest {
		other, _ := less.Find(m.Address)
		rest[i].Power = max(0, m.Power-other.Power)
	}
	return s.Apply(rest)
}

// ChangesTo lists the changes that turn s into next. It names no key twice and
// removes none that s lacks, since CometBFT halts on either.
func (s Set) ChangesTo(next Set) []Member {
	var changes []Member
	for _, m := range next {
		if old, _ := s.Find(m.Address); old.Power != m.Power {
			changes = append(changes, m)
		}
	}
	for _, m := range s {
		if !next.Has(m.Address) {
			m.Power = 0
			changes = append(changes, m)
		}
	}
	return changes
}

// AddressSet is a set of validators, without powers: those who are ready, say.
type AddressSet map[Address]bool

// Sorted gives the addresses in an order that every node agrees on.
func (s AddressSet) Sorted() []Address {
	return slices.SortedFunc(maps.Keys(s), Address.Compare)
}
