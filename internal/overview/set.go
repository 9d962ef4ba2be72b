package overview

import (
	"cmp"
	"slices"
)

// A Set is validators, the largest first.
type Set struct {
	Validators []Validator `json:"validators"`
	Total      int64       `json:"total_power"`
	Quorum     int64       `json:"quorum_power"`  // the least that is more than two-thirds
	Present    int64       `json:"present_power"` // signing or ready
}

// A Validator is a member of a set.
type Validator struct {
	Name    string   `json:"name"`    // its address, if no chain knows a better one
	Address string   `json:"address"` // of its consensus key, in bech32
	Power   int64    `json:"power"`
	State   Standing `json:"state"`
	// Resignation is empty unless it has resigned. It is then "accepted", or why that waits.
	Resignation string `json:"resignation,omitempty"`
}

// Standing is what the chain has lately heard from a validator.
type Standing string

// The standings.
const (
	Signing Standing = "signing"
	Silent  Standing = "silent"  // it has missed the last few blocks
	Shed    Standing = "shed"    // it is left out for being away, and has no power
	Ready   Standing = "ready"   // it waits, and has a live heartbeat
	Missing Standing = "missing" // it waits, and has none
	Retired Standing = "retired" // its set has handed over
)

// Present reports whether a validator counts towards its set's quorum.
func (s Standing) Present() bool { return s == Signing || s == Ready }

// NewSet sorts validators and adds up their power.
func NewSet(validators []Validator) Set {
	set := Set{Validators: append([]Validator{}, validators...)}
	slices.SortFunc(set.Validators, func(a, b Validator) int {
		return cmp.Or(cmp.Compare(b.Power, a.Power), cmp.Compare(a.Name, b.Name))
	})
	for _, v := range validators {
		set.Total += v.Power
		if v.State.Present() {
			set.Present += v.Power
		}
	}
	if set.Total > 0 {
		set.Quorum = 2*set.Total/3 + 1
	}
	return set
}

// Spare is how much more power could go before the quorum does. It is negative if that has gone.
func (s Set) Spare() int64 { return s.Present - s.Quorum }

// Expendable is how many more validators could go before the quorum does, whichever they are.
func (s Set) Expendable() (count int) {
	spare := s.Spare()
	for _, v := range s.Those(Signing) {
		if spare -= v.Power; spare < 0 {
			break
		}
		count++
	}
	return count
}

// Thin reports whether some are silent, and one more validator or a tenth of the power would be too many.
func (s Set) Thin() bool {
	return len(s.Those(Silent)) > 0 && (10*s.Spare() < s.Total || s.Expendable() == 0)
}

// Share is some power as a part of the set's.
func (s Set) Share(power int64) float64 { return float64(power) / float64(max(1, s.Total)) }

// Those lists the validators in a standing.
func (s Set) Those(standing Standing) []Validator {
	return slices.DeleteFunc(slices.Clone(s.Validators), func(v Validator) bool { return v.State != standing })
}

// Find looks a validator up by its address.
func (s Set) Find(address string) (Validator, bool) {
	i := slices.IndexFunc(s.Validators, func(v Validator) bool { return v.Address == address })
	if i < 0 {
		return Validator{}, false
	}
	return s.Validators[i], true
}
