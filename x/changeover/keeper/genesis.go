package keeper

import (
	"errors"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// InitGenesis restores the module and returns the chain's first validators.
// It must run after staking and genutil.
func (k *Keeper) InitGenesis(ctx sdk.Context, genesis types.GenesisState) ([]abci.ValidatorUpdate, error) {
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	ctx, err := k.withConsensusParams(ctx)
	if err != nil {
		return nil, err
	}
	seating := genesis.Seating
	seating.Departures, seating.Unsent = nil, len(seating.Outgoing) > 0
	for _, changeover := range genesis.Changeovers {
		if _, err := k.sourceOf(changeover.Plan); err != nil {
			return nil, err
		}
		if changeover.Phase.Swapped() {
			changeover.HandoffHeight = handoffAfterRestart(changeover, seating, max(ctx.BlockHeight(), 1))
		}
		if err := k.changeovers.Set(ctx, changeover.Id, changeover); err != nil {
			return nil, err
		}
	}

	if len(seating.Validators) == 0 {
		staked, err := k.ownStake.Source(k.ownStake.Terms()).Offer(ctx)
		if err != nil {
			return nil, err
		}
		seating.Validators = types.ValidatorsOf(staked.Without(types.RollOf(seating.Shed)))
	}
	first := types.SetOf(nextSigners(seating))
	if err := errors.Join(types.CheckSet(ctx, types.SetOf(seating.Validators)), types.CheckSet(ctx, first)); err != nil {
		return nil, err
	}
	return types.UpdatesOf(first), k.seating.Set(ctx, seating)
}

// nextSigners is the set that the last header names for the block after it. A
// chain that started from an export on any other could not be followed by a light client.
func nextSigners(seating types.Seating) []types.Validator {
	if len(seating.Outgoing) > 0 {
		return seating.Outgoing
	}
	return seating.Validators
}

// handoffAfterRestart is L, for a chain whose first block has the given height.
func handoffAfterRestart(changeover types.Changeover, seating types.Seating, first int64) int64 {
	// Exported at H: the first block returns the swap again, and the old set signs the one after.
	if changeover.Phase == types.PhaseCommitted && seating.Unsent {
		return first + 1
	}
	// The new set signs from the first block, even if the chain counts its heights from one again.
	return min(changeover.HandoffHeight, first-1)
}

// ExportGenesis is the inverse of [Keeper.InitGenesis].
func (k *Keeper) ExportGenesis(ctx sdk.Context) (types.GenesisState, error) {
	history, err := k.History(ctx)
	if err != nil {
		return types.GenesisState{}, err
	}
	seating, err := k.seating.Get(ctx)
	seating.Departures = nil
	return types.GenesisState{Changeovers: history, Seating: seating}, err
}

// GenesisValidators is the set that signs next, for an exported genesis file. Staking's
// own list is not it, once the chain has changed hands.
func (k *Keeper) GenesisValidators(ctx sdk.Context) ([]cmttypes.GenesisValidator, error) {
	seating, err := k.seating.Get(ctx)
	if err != nil {
		return nil, err
	}
	signers := nextSigners(seating)
	validators := make([]cmttypes.GenesisValidator, len(signers))
	for i, validator := range signers {
		key, err := validator.PubKey.Parse()
		if err != nil {
			return nil, err
		}
		validators[i] = cmttypes.GenesisValidator{Address: key.Address(), PubKey: key, Power: validator.Power}
	}
	return validators, nil
}
