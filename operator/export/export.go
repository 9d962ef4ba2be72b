// Package export packs a handoff header for a light client that no courier can update.
package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmtmath "github.com/cometbft/cometbft/libs/math"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
)

// ErrNoChange is for a header that any client can skip.
var ErrNoChange = errors.New("the header changes no validator")

// ErrNotBeyond is of an export that is sound as far as the handoff, and lacks only what comes after.
var ErrNotBeyond = errors.New("the export stops at the handoff")

// A Handoff is the last header that an old set signed, with its commit and both sets.
type Handoff struct {
	Hash         cmtbytes.HexBytes      `json:"hash"`
	SignedHeader *cmttypes.SignedHeader `json:"signed_header"`
	Old          *cmttypes.ValidatorSet `json:"validator_set"`
	New          *cmttypes.ValidatorSet `json:"next_validator_set"`
	// Next is the new set's first block, unless the chain has yet to make it or the endpoint has pruned it.
	Next *Next `json:"next_block,omitempty"`
	// Updates take one client past the handoff, in order.
	Updates []Update `json:"updates,omitempty"`
}

// Next is a block that the new set has signed.
type Next struct {
	SignedHeader *cmttypes.SignedHeader `json:"signed_header"`
	Set          *cmttypes.ValidatorSet `json:"next_validator_set"`
}

// FetchLatest is [Fetch] of the last of some handoffs that changed a key or a power.
func FetchLatest(ctx context.Context, source ibcclient.RecordedSource, heights []int64) (*Handoff, error) {
	for _, height := range slices.Backward(heights) {
		if handoff, err := Fetch(ctx, source, height); !errors.Is(err, ErrNoChange) {
			return handoff, err
		}
	}
	return nil, ErrNoChange
}

// Fetch reads the handoff at height, and checks that its parts belong together.
func Fetch(ctx context.Context, source ibcclient.RecordedSource, height int64) (*Handoff, error) {
	block, err := source.LightBlock(ctx, height)
	if ibcclient.LacksHeight(err) && recordsNoChange(ctx, source, height) {
		return nil, ErrNoChange
	} else if err != nil {
		return nil, err
	}
	if bytes.Equal(block.ValidatorsHash, block.NextValidatorsHash) {
		return nil, ErrNoChange
	}
	next, err := source.Validators(ctx, height+1, block.NextValidatorsHash)
	if err != nil {
		return nil, err
	}
	return &Handoff{Hash: block.Hash(), SignedHeader: block.SignedHeader, Old: block.ValidatorSet, New: next}, checkEverySignature(block)
}

// recordsNoChange is for a header that is pruned. Nobody sends the chain one that changes no validator.
func recordsNoChange(ctx context.Context, source ibcclient.RecordedSource, height int64) bool {
	set, err := source.RecordedValidators(ctx, height)
	if err != nil {
		return false
	}
	next, err := source.RecordedValidators(ctx, height+1)
	return err == nil && bytes.Equal(set.Hash(), next.Hash())
}

// Complete adds the block after the handoff, if that can be had. Then, for a client whose newest height is trusted, it adds
// the updates to the handoff and [ibcclient.Beyond]. Two do, unless the set has changed too much since then. Zero means no client.
func (h *Handoff) Complete(ctx context.Context, source ibcclient.RecordedSource, tip *cmttypes.LightBlock, trusted int64, level cmtmath.Fraction) error {
	last := &cmttypes.LightBlock{SignedHeader: h.SignedHeader, ValidatorSet: h.Old}
	if trusted > 0 && trusted < last.Height {
		next, err := trustedSet(ctx, source, trusted)
		if err == nil {
			err = h.addUpdates(ctx, source, ibcclient.Trust{Height: trusted, Next: next, Level: level}, last)
		}
		if err != nil {
			return err
		}
	}
	if err := h.addBeyond(ctx, source, tip, trusted > 0, level); err != nil {
		return fmt.Errorf("%w: %w", ErrNotBeyond, err)
	}
	return nil
}

func (h *Handoff) addBeyond(ctx context.Context, source ibcclient.Source, tip *cmttypes.LightBlock, forClient bool, level cmtmath.Fraction) error {
	last := h.SignedHeader
	if tip.Height <= last.Height {
		return errors.New("the new set has yet to make a block")
	}
	beyond := ibcclient.Beyond(ctx, source, last.Height, tip)
	if beyond.Height == last.Height+1 {
		if !bytes.Equal(beyond.ValidatorsHash, last.NextValidatorsHash) {
			return fmt.Errorf("block %d is not of the set that the handoff names", beyond.Height)
		}
		set, err := source.Validators(ctx, beyond.Height+1, beyond.NextValidatorsHash)
		if err = errors.Join(err, checkEverySignature(beyond)); err != nil {
			return err
		}
		h.Next = &Next{beyond.SignedHeader, set}
	}
	if !forClient {
		return nil
	}
	return h.addUpdates(ctx, source, ibcclient.Trust{Height: last.Height, Next: h.New, Level: level}, beyond)
}

// trustedSet is what a client trusts once it has accepted a height. If that header is pruned, nothing here can check the set, but the client will.
func trustedSet(ctx context.Context, source ibcclient.RecordedSource, trusted int64) (*cmttypes.ValidatorSet, error) {
	start, err := source.LightBlock(ctx, trusted)
	if err == nil {
		return source.Validators(ctx, trusted+1, start.NextValidatorsHash)
	}
	set, unrecorded := source.RecordedValidators(ctx, trusted+1)
	if unrecorded != nil {
		return nil, errors.Join(err, unrecorded)
	}
	return set, nil
}

func (h *Handoff) addUpdates(ctx context.Context, source ibcclient.Source, from ibcclient.Trust, target *cmttypes.LightBlock) error {
	path, err := ibcclient.FindPath(ctx, source, from, target, ibcclient.Bisect)
	if err != nil {
		return err
	}
	for _, hop := range path {
		update, err := updateFor(hop)
		if err != nil {
			return err
		}
		h.Updates = append(h.Updates, update)
	}
	return nil
}

// checkEverySignature goes beyond the quorum at which a source stops, since another's verifier may not stop there.
func checkEverySignature(block *cmttypes.LightBlock) error {
	if err := block.ValidatorSet.VerifyCommit(block.ChainID, block.Commit.BlockID, block.Height, block.Commit); err != nil {
		return fmt.Errorf("commit at height %d: %w", block.Height, err)
	}
	return nil
}

// JSON writes each part as CometBFT's RPC does, which every light client can already read.
func (h *Handoff) JSON() ([]byte, error) { return cmtjson.MarshalIndent(h, "", "  ") }
