package keeper

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// keepRoom raises the limits of a block if they are too low for the sets that CometBFT has, whichever of the two has changed, and by whatever means.
//
// To hold a set back instead would let whoever can add a validator keep the jailed and the unbonded in power.
func (k *Keeper) keepRoom(ctx sdk.Context, validators int) error {
	params, err := k.consensusParams.Get(ctx) // as this block leaves them, which the context does not know
	if err != nil || params.Block == nil || params.Evidence == nil {
		return err
	}
	was := types.BlockLimitsOf(params.Block, params.Evidence)
	limits := was.WithRoomFor(validators)
	if limits == was {
		return nil
	}
	logger(ctx).Warn("changing consensus parameters that leave a block no room for its votes, evidence and a transaction", "validators", validators,
		"block.max_bytes", limits.Bytes, "block.max_gas", limits.Gas, "evidence.max_bytes", limits.EvidenceBytes)
	params.Block.MaxBytes, params.Block.MaxGas, params.Evidence.MaxBytes = limits.Bytes, limits.Gas, limits.EvidenceBytes
	return k.consensusParams.Set(ctx, params)
}

// CountSigners is the size of the set that signs the block after the last one that has ended.
func (k *Keeper) CountSigners(ctx sdk.Context) (int, error) {
	activeSet, err := k.activeSet.Get(ctx)
	return len(nextSigners(activeSet)), err
}
