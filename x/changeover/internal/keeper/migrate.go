package keeper

import (
	"errors"
	"fmt"
	"time"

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
	case errors.Is(err, collections.ErrNotFound):
		version = 1 // which stored none
	case err != nil || version == types.ConsensusVersion:
		return err
	case version > types.ConsensusVersion:
		return fmt.Errorf("the state of x/%s is of version %d, and this release knows only %d: run a later one", types.ModuleName, version, types.ConsensusVersion)
	}
	if err := k.migrateFrom(ctx, version); err != nil {
		return err
	}
	logger(ctx).Info("migrated the module's state", "version", types.ConsensusVersion)
	// After a swap at a halt height, nothing else tells a node that its binary cannot execute the earlier blocks.
	return k.migratedAt.Set(ctx, uint64(ctx.BlockHeight()))
}

// migrateFrom serves a state that was imported from an export too.
func (k *Keeper) migrateFrom(ctx sdk.Context, version uint64) error {
	for ; version < types.ConsensusVersion; version++ {
		for _, step := range k.migrations()[version] {
			if err := step(ctx); err != nil {
				return fmt.Errorf("migrate x/%s to version %d: %w", types.ModuleName, version+1, err)
			}
		}
	}
	return k.version.Set(ctx, types.ConsensusVersion)
}

// migrations has the steps from each version to the next. They run in order, before the rest of the block.
func (k *Keeper) migrations() map[uint64][]func(sdk.Context) error {
	return map[uint64][]func(sdk.Context) error{
		// Two builds had this version. The first recorded no changeover's liability or
		// quorum time, and no hold's first height: each step must take those at zero.
		1: {k.lengthenShedAfter},
		// A followed chain's entries have no proven stake, so they are outdated, and couriers prove them again.
		2: {k.lists.Index, k.doubtUnseated},
		3: {k.rebuildInfos, k.keepTxRules, k.rememberListed},
		4: {k.migrateSources, k.barConvicted, k.lists.Profiles.IndexWaiting, k.refusePruned},
	}
}

// migrateSources is a step to version 5.
func (k *Keeper) migrateSources(ctx sdk.Context) (err error) {
	for _, kind := range k.sourceKinds {
		if own, migrates := kind.(types.Migrator); migrates {
			err = errors.Join(err, own.MigrateFrom4(ctx))
		}
	}
	return err
}

// doubtUnseated marks a set from which version 2 has shed, until the next block that holds no update. That version counted
// what the present offer gave the shed, which is not what they lost if their stake has moved in a hold, or moves in this block.
func (k *Keeper) doubtUnseated(ctx sdk.Context) error {
	activeSet, err := k.activeSet.Get(ctx)
	if err != nil || len(activeSet.Shed) == 0 {
		return err
	}
	activeSet.UnseatedUnknown = true
	return k.activeSet.Set(ctx, activeSet)
}

// lengthenShedAfter gives the default of versions 2 and 3 to the plans whose rules can still shed anyone: the one in power, and any since.
// A stored plan has its defaults spelt out, so one that asked for ten seconds cannot be told from one that asked for nothing.
// For the same reason those of versions 2 and 3 keep their shed_after with no step of their own.
func (k *Keeper) lengthenShedAfter(ctx sdk.Context) error {
	const oldDefault, newDefault = 10 * time.Second, 10 * time.Minute
	history, err := k.historySince(ctx, ctx.BlockHeight())
	if err != nil {
		return err
	}
	for _, changeover := range history {
		if changeover.Plan.Rules.ShedAfter != oldDefault {
			continue
		}
		changeover.Plan.Rules.ShedAfter = newDefault
		if err := k.changeovers.Set(ctx, changeover.Id, changeover); err != nil {
			return err
		}
	}
	return nil
}
