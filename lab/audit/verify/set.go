// Package verify is the audit's own arithmetic and cryptography: who signed a commit, whether they
// are a quorum, and whether a proof leads to a root. It is pure.
package verify

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/lab/audit/record"
)

// An Address identifies a consensus key.
type Address [20]byte

// AddressOf returns the address of an ed25519 key, or the zero address if it is not one.
func AddressOf(pubKey []byte) Address {
	if len(pubKey) != ed25519.PubKeySize {
		return Address{}
	}
	return Address(ed25519.PubKey(pubKey).Address())
}

func (a Address) String() string { return fmt.Sprintf("%X", a[:4]) }

// A Set is a validator set. Two sets are the same if their hashes are.
type Set struct {
	Members []record.Validator // in CometBFT's order
	Power   map[Address]int64
	Total   int64
	Hash    string
}

// NewSet builds a set, refusing what no chain could have as one.
func NewSet(members []record.Validator) (*Set, error) {
	if len(members) == 0 {
		return nil, errors.New("the set is empty")
	}
	set := &Set{Members: slices.Clone(members), Power: map[Address]int64{}}
	for _, member := range members {
		address := AddressOf(member.PubKey)
		switch {
		case address == Address{}:
			return nil, errors.New("a key is not ed25519")
		case set.Power[address] != 0:
			return nil, fmt.Errorf("%s is listed twice", address)
		case member.Power <= 0 || member.Power > cmttypes.MaxTotalVotingPower-set.Total:
			return nil, fmt.Errorf("%s has power %d", address, member.Power)
		}
		set.Power[address] = member.Power
		set.Total += member.Power
	}
	slices.SortFunc(set.Members, func(a, b record.Validator) int {
		x, y := AddressOf(a.PubKey), AddressOf(b.PubKey)
		return cmp.Or(cmp.Compare(b.Power, a.Power), slices.Compare(x[:], y[:]))
	})
	var comet cmttypes.ValidatorSet
	for _, member := range set.Members {
		comet.Validators = append(comet.Validators, cmttypes.NewValidator(ed25519.PubKey(member.PubKey), member.Power))
	}
	set.Hash = string(comet.Hash())
	return set, nil
}

// With returns the set after updates, each of which gives a key's new power. Zero removes it.
func (s *Set) With(updates []record.Validator) (*Set, error) {
	byKey := map[string]record.Validator{}
	for _, member := range slices.Concat(s.Members, updates) {
		byKey[string(member.PubKey)] = member
	}
	maps.DeleteFunc(byKey, func(_ string, member record.Validator) bool { return member.Power == 0 })
	return NewSet(slices.Collect(maps.Values(byKey)))
}

// PowerOf adds up the members for whom counts is true, each once.
func (s *Set) PowerOf(counts func(Address) bool) int64 {
	var sum int64
	for address, power := range s.Power {
		if counts(address) {
			sum += power
		}
	}
	return sum
}

// Quorum reports whether the members for whom counts is true hold more than two-thirds of the power.
func (s *Set) Quorum(counts func(Address) bool) bool {
	return 3*s.PowerOf(counts) > 2*s.Total
}

// Has reports whether address is a member.
func (s *Set) Has(address Address) bool { return s.Power[address] > 0 }

// Overlaps reports whether the sets share a key.
func (s *Set) Overlaps(other *Set) bool { return s.PowerOf(other.Has) > 0 }

// Within reports whether every member is in whole, with the same power.
func (s *Set) Within(whole *Set) bool {
	return s.PowerOf(func(a Address) bool { return whole.Power[a] == s.Power[a] }) == s.Total
}
