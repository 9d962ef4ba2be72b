package keeper

import (
	"errors"
	"fmt"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// Migrate brings the state of an earlier release up to [types.ConsensusVersion], and leaves a current one alone.
//
// An upgrade's handler calls it through the module manager. BeginBlock calls it too, for a chain that swaps
// binaries at a halt height, and so runs no handler. That is why the module keeps its version in its own store.
func (k *Keeper) Migrate(ctx sdk.Context) error {
	version, err := k.version.Get(ctx)
	switch {
	case errors.Is(err, collections.ErrNotFound): // version 1 stored none
	case err != nil || version == types.ConsensusVersion:
		return err
	default:
		return fmt.Errorf("the state of x/%s is of version %d, and this release knows only %d: run a later one", types.ModuleName, version, types.ConsensusVersion)
	}
	for _, step := range k.stepsFromVersion1() {
		if err := step(ctx); err != nil {
			return fmt.Errorf("migrate x/%s to version %d: %w", types.ModuleName, types.ConsensusVersion, err)
		}
	}
	logger(ctx).Info("migrated the module's state", "version", types.ConsensusVersion)
	return k.version.Set(ctx, types.ConsensusVersion)
}

// stepsFromVersion1 run in order, before the rest of the block. Two builds had that version. The first
// recorded no changeover's liability or quorum time, and no hold's first height: each step must take those at zero.
func (k *Keeper) stepsFromVersion1() []func(sdk.Context) error {
	return []func(sdk.Context) error{}
}
