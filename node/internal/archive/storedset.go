package archive

import (
	"errors"

	cryptoenc "github.com/cometbft/cometbft/crypto/encoding"
	"github.com/cometbft/cometbft/crypto/merkle"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"
)

// A storedSet is a validator set as its hash defines it: keys and powers, in order. Unlike CometBFT's
// type it does not change from one height to the next, so it is stored once and never modified.
type storedSet struct {
	hash       []byte
	members    Members
	validators []*cmt.Validator
}

func newStoredSet(members Members) (*storedSet, error) {
	r := &storedSet{members: members}
	leaves := make([][]byte, len(members.Validators))
	for i, member := range members.Validators {
		if member.PubKey == nil {
			return nil, errors.New("a validator has no key")
		}
		key, err := cryptoenc.PubKeyFromProto(*member.PubKey)
		if err != nil {
			return nil, err
		}
		r.validators = append(r.validators, cmt.NewValidator(key, member.VotingPower))
		leaves[i] = r.validators[i].Bytes()
	}
	r.hash = merkle.HashFromByteSlices(leaves)
	return r, nil
}

func storedSetOf(set *cmt.ValidatorSet) (*storedSet, error) {
	var members Members
	for _, validator := range set.Validators {
		key, err := cryptoenc.PubKeyToProto(validator.PubKey)
		if err != nil {
			return nil, err
		}
		members.Validators = append(members.Validators, cmtproto.SimpleValidator{PubKey: &key, VotingPower: validator.VotingPower})
	}
	return newStoredSet(members)
}

func prioritiesOf(set *cmt.ValidatorSet) (priorities []int64) {
	for _, validator := range set.Validators {
		priorities = append(priorities, validator.ProposerPriority)
	}
	return priorities
}

// validatorSet returns a fresh set for one height. IBC refuses a set that names no proposer, so
// the first member stands in when the proposer is not known. Priorities are nil if they are unknown.
func (r *storedSet) validatorSet(proposer cmt.Address, priorities []int64) *cmt.ValidatorSet {
	set := &cmt.ValidatorSet{Validators: make([]*cmt.Validator, len(r.validators))}
	for i, validator := range r.validators {
		set.Validators[i] = validator.Copy()
		if set.Validators[i].ProposerPriority = unknownPriority; i < len(priorities) {
			set.Validators[i].ProposerPriority = priorities[i]
		}
	}
	if _, set.Proposer = set.GetByAddress(proposer); set.Proposer == nil {
		_, set.Proposer = set.GetByIndex(0)
	}
	return set
}
