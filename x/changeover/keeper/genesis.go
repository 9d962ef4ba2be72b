package keeper

import (
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"changeover/x/changeover/types"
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
	for _, changeover := range genesis.Changeovers {
		if _, err := k.sourceOf(changeover.Plan); err != nil {
			return nil, err
		}
		// The seated set signs from the first block, even if the export was made
		// between H and L, or the new chain counts its heights from one again.
		if changeover.Phase.Swapped() {
			changeover.HandoffHeight = min(changeover.HandoffHeight, max(ctx.BlockHeight()-1, 0))
		}
		if err := k.changeovers.Set(ctx, changeover.Id, changeover); err != nil {
			return nil, err
		}
	}

	set := types.SetOf(genesis.Seating.Validators)
	if len(set) == 0 {
		if set, err = k.ownStake.Source(k.ownStake.Terms()).Offer(ctx); err != nil {
			return nil, err
		}
	}
	if err := types.CheckSet(ctx, set); err != nil {
		return nil, err
	}
	seating := types.Seating{Validators: types.ValidatorsOf(set), Shed: genesis.Seating.Shed, HeldSince: genesis.Seating.HeldSince}
	return types.UpdatesOf(set), k.seating.Set(ctx, seating)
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

// GenesisValidators is the seated set, for an exported genesis file. Staking's
// own list is not it, once the chain has changed hands.
func (k *Keeper) GenesisValidators(ctx sdk.Context) ([]cmttypes.GenesisValidator, error) {
	seating, err := k.seating.Get(ctx)
	if err != nil {
		return nil, err
	}
	validators := make([]cmttypes.GenesisValidator, len(seating.Validators))
	for i, validator := range seating.Validators {
		key, err := validator.PubKey.Parse()
		if err != nil {
			return nil, err
		}
		validators[i] = cmttypes.GenesisValidator{Address: key.Address(), PubKey: key, Power: validator.Power}
	}
	return validators, nil
}
