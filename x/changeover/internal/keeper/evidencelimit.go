package keeper

import (
	"errors"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// A stock proposer puts all its pending evidence in its block, up to evidence.max_bytes, and the application cannot take any out.
// To reject that block would silence the proposer until the evidence expired. So the module lowers that parameter instead.
// It does so at the end of a block, and puts the chain's own value back at the start of the next, for governance and every rule to see.

const (
	// Anyone can make variants of a piece, and CometBFT's work on a block grows as the square of their number. So a block
	// with manyRepeats limits the next slowBlocks to slowBytes, which is some 170 pieces.
	manyRepeats, slowBlocks, slowBytes = 32, 1000, 64 << 10
)

func (k *Keeper) noteRepeats(ctx sdk.Context, repeats int) error {
	if repeats < manyRepeats {
		return nil
	}
	return k.evidenceLimit.Set(ctx, types.EvidenceLimit{SlowBlocks: slowBlocks}) // the end of the block fills the rest in
}

// evidenceIsShut is true from the block that arms the gate until L. A new validator that lacks the header of an offence halts at a block with
// its evidence. The heartbeats that confirm the swap prove that a quorum got past the arming, and nothing may stop it between there and L+1.
func (k *Keeper) evidenceIsShut(ctx sdk.Context) (bool, error) {
	latest, err := k.latestOutline(ctx, 0)
	if err != nil || latest.Phase != types.PhaseCommitted {
		return latest.Phase == types.PhaseArmed, err
	}
	latest, err = k.latest(ctx)
	return ctx.BlockHeight() < latest.HandoffHeight, err
}

// limitEvidence sets the limit for the next block.
func (k *Keeper) limitEvidence(ctx sdk.Context) error {
	shut, shutErr := k.evidenceIsShut(ctx)
	limit, err := stored.OrNil(k.evidenceLimit.Get(ctx))
	switch {
	case err != nil || shutErr != nil || limit == nil && !shut:
		return errors.Join(shutErr, err)
	case !shut && limit.SlowBlocks == 0:
		return k.evidenceLimit.Remove(ctx)
	}
	signers, signersErr := k.CountSigners(ctx)
	params, err := k.consensusParams.Get(ctx)
	if err = errors.Join(signersErr, err); err != nil || params.Evidence == nil {
		return err
	}
	next := types.EvidenceLimit{Own: params.Evidence.MaxBytes, SlowBlocks: max(limit.GetSlowBlocks()-1, 0)}
	if !shut {
		next.Given = min(next.Own, max(slowBytes, types.EvidenceRoom(signers)))
	}
	params.Evidence.MaxBytes = next.Given
	return errors.Join(k.evidenceLimit.Set(ctx, next), k.consensusParams.Set(ctx, params))
}

func (k *Keeper) restoreEvidenceLimit(ctx sdk.Context) error {
	limit, err := stored.OrNil(k.evidenceLimit.Get(ctx))
	if limit == nil {
		return err
	}
	params, err := k.ownParams(ctx)
	if err != nil {
		return err
	}
	return errors.Join(k.consensusParams.Set(ctx, params), k.evidenceLimit.Set(ctx, types.EvidenceLimit{SlowBlocks: limit.SlowBlocks}))
}

// ownParams are the chain's own, between blocks too. A limit that an upgrade or an edit of an export has set there stands.
func (k *Keeper) ownParams(ctx sdk.Context) (cmtproto.ConsensusParams, error) {
	limit, limitErr := stored.OrNil(k.evidenceLimit.Get(ctx))
	params, err := k.consensusParams.Get(ctx)
	if limit != nil && params.Evidence != nil && params.Evidence.MaxBytes == limit.Given {
		params.Evidence.MaxBytes = limit.Own
	}
	return params, errors.Join(limitErr, err)
}
