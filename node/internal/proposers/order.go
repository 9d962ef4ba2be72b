// Package proposers follows the order in which validators propose, and finds out from headers whether it is the chain's.
//
// No hash covers the priorities that set that order, so a node that joins has them on someone's word. But a block that
// is decided in round 0 was made by the validator whose turn it was, and an honest one names itself in the header. So if
// the order is true, each header that names another is the doing of a dishonest validator: the one whose turn it was.
// Those have less than a third of the power. An order that must blame a third is false, and no true one can be made to.
package proposers

import (
	"bytes"
	"errors"
	"math"
	"slices"

	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/threshold"
)

// An Order is one claim about the priorities, carried from height to height.
type Order struct {
	set    *cmt.ValidatorSet
	blamed map[string]bool // by address
}

// New takes one height's validators, with priorities that anyone may have made up. It refuses those that CometBFT never arrives at.
func New(set *cmt.ValidatorSet) (*Order, error) {
	// The bound is generous. Without one, CometBFT's arithmetic could be made to panic.
	sum, bound := int64(0), min(8*set.TotalVotingPower(), math.MaxInt64/4)
	for _, v := range set.Validators {
		if sum += v.ProposerPriority; v.ProposerPriority < -bound || v.ProposerPriority > bound {
			return nil, errors.New("a proposer priority is out of range")
		}
	}
	if sum < 0 || sum >= int64(set.Size()) {
		return nil, errors.New("the proposer priorities are not centred on zero")
	}
	return &Order{set.Copy(), map[string]bool{}}, nil
}

// Set returns the validators of the height that the order has reached, with their priorities.
func (o *Order) Set() *cmt.ValidatorSet { return o.set.Copy() }

// Advance goes on to the next height as CometBFT does, given its validators. Their priorities are not read.
func (o *Order) Advance(members []*cmt.Validator) error {
	same := func(a, b *cmt.Validator) bool {
		return a.VotingPower == b.VotingPower && bytes.Equal(a.Address, b.Address)
	}
	if !slices.EqualFunc(o.set.Validators, members, same) {
		changes, staying := slices.Clone(members), map[string]bool{}
		for _, v := range members {
			staying[string(v.Address)] = true
		}
		for _, v := range o.set.Validators {
			if !staying[string(v.Address)] {
				changes = append(changes, cmt.NewValidator(v.PubKey, 0))
			}
		}
		if err := o.set.UpdateWithChangeSet(changes); err != nil {
			return err
		}
	}
	o.set.IncrementProposerPriority(1)
	return nil
}

// Follow advances to a verified block, and holds the order against it.
func (o *Order) Follow(members []*cmt.Validator, header *cmt.Header, round int32) error {
	if err := o.Advance(members); err != nil {
		return err
	}
	if turn := o.set.Proposer.Address; round == 0 && !bytes.Equal(turn, header.ProposerAddress) {
		o.blamed[string(turn)] = true
	}
	return nil
}

// Blame is the present power of the validators who must have lied in a header, if the order is true.
func (o *Order) Blame() (power int64) {
	for _, v := range o.set.Validators {
		if o.blamed[string(v.Address)] {
			power += v.VotingPower
		}
	}
	return power
}

// Refuted reports whether the headers have shown the order to be false. It bears liars with under a third.
func (o *Order) Refuted() bool { return threshold.OneHonest(o.Blame(), o.set.TotalVotingPower()) }

// Forgive begins the count of blame anew.
func (o *Order) Forgive() { clear(o.blamed) }
