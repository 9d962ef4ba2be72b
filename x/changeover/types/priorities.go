package types

import (
	"bytes"
	"encoding/binary"

	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// PrioritiesPrefix begins the key of each record of [ProposerPriorities] in the module's store.
	PrioritiesPrefix = 20
	// PrioritiesEvery is the most heights between two records. Between them the set does not change.
	PrioritiesEvery = 1024
)

// PrioritiesKey is where the record for a height is stored, if there is one.
func PrioritiesKey(height int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{PrioritiesPrefix}, uint64(height))
}

// PrioritiesOf makes the record of a set.
func PrioritiesOf(set *cmttypes.ValidatorSet) ProposerPriorities {
	proposer, _ := set.GetByAddress(set.GetProposer().Address)
	return ProposerPriorities{
		ValidatorsHash: set.Hash(),
		Priorities:     convert(set.Validators, func(v *cmttypes.Validator) int64 { return v.ProposerPriority }),
		Proposer:       proposer,
	}
}

// After returns the validators with the priorities that they have so many heights after the record, if the set has not changed since.
// It returns nil if the record is of another set. Their own priorities are not read.
func (p ProposerPriorities) After(heights int64, validators *cmttypes.ValidatorSet) *cmttypes.ValidatorSet {
	if heights < 0 || heights > PrioritiesEvery || !bytes.Equal(p.ValidatorsHash, validators.Hash()) {
		return nil
	}
	set := validators.Copy()
	for i, v := range set.Validators {
		v.ProposerPriority = p.Priorities[i]
	}
	set.Proposer = set.Validators[p.Proposer]
	for range heights { // one at a time, since each height rescales them
		set.IncrementProposerPriority(1)
	}
	return set
}
