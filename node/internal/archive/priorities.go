package archive

import (
	"bytes"
	"context"
	"slices"

	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/proposers"
	"example.org/changeover/x/changeover/types"
)

// No hash covers proposer priorities, so the archive keeps none that a peer or a server gives with a block. It has its node's own,
// and works out the others from the verified sets: from the chain's first, from one that shares no member with the last,
// or from a record in the module's state. Below all of those they are unknown.

// unknownPriority is given to every validator then. No true set has that, since true priorities never sum to less than zero.
const unknownPriority = -1

// deriveBatch bounds the blocks of one step, and so how long the rest of the filler's work waits.
const deriveBatch = 1024

// priorities returns nil if they are unknown.
func (s *store) priorities(height int64) ([]int64, error) {
	var row Block
	err := s.read(priorityTable.key(encodeHeight(height)), &row)
	return row.Priorities, unlessNotHeld(err)
}

func (c *change) putPriorities(height int64, priorities []int64) {
	c.write(priorityTable.key(encodeHeight(height)), &Block{Priorities: priorities})
}

// A derivation is a walk up the run of light blocks.
type derivation struct {
	lowest, height int64
	signers        *storedSet
	order          *proposers.Order // nil while the priorities are unknown
	proven         bool             // or else they are only the node's own
}

// derivePriorities takes that walk one batch further.
func (k *filler) derivePriorities(ctx context.Context, extent Extent) error {
	d := k.derivation
	k.derivation = derivation{} // a step that fails begins again
	if d.lowest != extent.Lowest {
		d = derivation{lowest: extent.Lowest, height: extent.Lowest - 1}
	}
	derived := map[int64][]int64{}
	for last := min(d.height+deriveBatch, extent.Executed-1); d.height < last; {
		if err := k.deriveNext(ctx, &d); err != nil {
			return err
		}
		if d.order != nil {
			derived[d.height] = prioritiesOf(d.order.Set())
		}
	}
	done := d.height >= extent.Executed-1
	err := k.advance(extent, func(c *change) {
		for height, priorities := range derived {
			c.putPriorities(height, priorities)
		}
		c.extent.PrioritiesDerived = done
	})
	if err == nil && !done {
		k.derivation = d
	}
	return err
}

func (k *filler) deriveNext(ctx context.Context, d *derivation) error {
	d.height++
	block, err := k.store.block(d.height)
	if err != nil {
		return err
	}
	signers, err := k.store.storedSet(block.Header.ValidatorsHash)
	if err != nil {
		return err
	}
	before := d.signers
	d.signers = signers
	if d.proven {
		return d.order.Advance(signers.validators)
	}
	var known *cmt.ValidatorSet
	if len(block.Header.LastBlockId.Hash) == 0 || before != nil && signers.sharesNoneWith(before) {
		known = cmt.NewValidatorSet(signers.validators)
	} else if known, err = k.recorded(ctx, d.height, signers); err != nil {
		return err
	}
	if d.proven = known != nil; !d.proven {
		if known, err = k.own(d, signers); known == nil {
			return err
		}
	}
	if d.order, err = proposers.New(known); err != nil { // damaged, which must not keep the node from being ready
		d.proven = false
	}
	return nil
}

// recorded returns the set of a height with the module's priorities, if that keeps a checkpoint there.
func (k *filler) recorded(ctx context.Context, height int64, signers *storedSet) (*cmt.ValidatorSet, error) {
	if height%types.PrioritiesEvery != 0 {
		return nil, nil
	}
	record, err := k.ledger.Priorities(ctx, height)
	if record == nil || err != nil {
		return nil, err
	}
	return record.After(0, signers.validatorSet(nil, nil)), nil
}

// own returns the set with the priorities that the node itself had at that height. If it had none, it advances the derivation's.
func (k *filler) own(d *derivation, signers *storedSet) (*cmt.ValidatorSet, error) {
	switch priorities, err := k.store.priorities(d.height); {
	case err != nil:
		return nil, err
	case priorities != nil:
		return signers.validatorSet(nil, priorities), nil
	case d.order != nil:
		return nil, d.order.Advance(signers.validators)
	}
	set, err := k.comet.states.LoadValidators(d.height)
	if err != nil || !bytes.Equal(set.Hash(), signers.hash) {
		return nil, nil //nolint:nilerr // pruned, or from before the node joined
	}
	return set, nil
}

func (r *storedSet) sharesNoneWith(other *storedSet) bool {
	if bytes.Equal(r.hash, other.hash) {
		return false
	}
	return !slices.ContainsFunc(r.validators, func(a *cmt.Validator) bool {
		return slices.ContainsFunc(other.validators, func(b *cmt.Validator) bool { return bytes.Equal(a.Address, b.Address) })
	})
}
