package wiring

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"

	"example.org/changeover/x/changeover/types"
)

// Load takes heartbeats around the handlers that the application has by now, makes x/changeover the one module that returns
// validator updates, and loads the latest state, with IAVL's index off. At the height of the [Upgrade] it adds the new stores.
func (c *Changeover) Load() error {
	if err := c.wire(); err != nil {
		return wrong(err)
	}
	if err := c.addStoresIfDue(); err != nil {
		return err
	}
	err := c.cfg.App.LoadLatestVersion()
	// The SDK has no typed error for this.
	lacks := func(store string) bool { return strings.Contains(err.Error(), "version of store "+store+" mismatch") }
	switch {
	case err == nil:
		dropCacheAtRestore(c.cfg.App.CommitMultiStore())
		return errors.Join(c.checkSources(), c.checkEVM())
	case !slices.ContainsFunc(c.Stores(), lacks):
		return err
	case c.cfg.Upgrade == nil:
		return wrong(fmt.Errorf("this chain's state has no changeover yet: set Config.Upgrade, and pass that upgrade (%w)", err))
	case c.cfg.Upgrade.Height > 0:
		return fmt.Errorf("this chain's state has no changeover yet: run the earlier binary until its last block is %d, by halt-height (%w)", c.cfg.Upgrade.Height-1, err)
	default:
		return fmt.Errorf("this chain's state has no changeover yet: run the earlier binary until it stops for the upgrade %q (%w)",
			c.cfg.Upgrade.Name, err)
	}
}

// checkSources refuses a release that has dropped a source too soon, which would otherwise fail its first block.
func (c *Changeover) checkSources() error {
	app := c.cfg.App
	if app.LastBlockHeight() == 0 {
		return nil
	}
	if err := c.keeper.CheckSources(app.NewUncachedContext(false, cmtproto.Header{Height: app.LastBlockHeight()})); err != nil {
		return wrong(fmt.Errorf("keep Config.Provider, Incumbent and each of Sources until the chain has left that source (%w)", err))
	}
	return nil
}

// LoadHeight is [Changeover.Load] for an earlier state, as an export needs.
func (c *Changeover) LoadHeight(height int64) error {
	if err := c.wire(); err != nil {
		return wrong(err)
	}
	return c.cfg.App.LoadVersion(height)
}

func (c *Changeover) wire() error {
	if c.injected != nil {
		if err := c.installInjected(); err != nil {
			return err
		}
	}
	if err := c.checkBlocks(); err != nil {
		return err
	}
	own, err := c.ownHandlers()
	if err != nil {
		return err
	}
	if err := errors.Join(c.guardParameters(), c.guard(c.refuseUnknownVoters, &types.MsgPlan{}), c.guard(refuseUncountedVotes, &types.MsgPlan{})); err != nil {
		return err
	}
	if err := errors.Join(c.findVoters(), c.answerForSigners()); err != nil {
		return err
	}
	c.findUpgrades()
	c.takeTurns()
	if err := c.routeHeartbeats(own); err != nil {
		return err
	}
	// IAVL's index has no versions, and a commit writes to it while queries of the last height still read it,
	// so they would get the next block's values.
	c.cfg.App.CommitMultiStore().SetIAVLDisableFastNode(true)
	c.wired = true
	return nil
}

func (u *Upgrade) check() error {
	switch {
	case u == nil:
		return nil
	case u.Name == "" || u.Keeper == nil:
		return errors.New("Config.Upgrade lacks Name or Keeper: set both, or leave Upgrade out")
	case u.Keeper.HasHandler(u.Name):
		return fmt.Errorf("the upgrade %q has a handler already: leave Config.Upgrade out, and add Changeover.Stores in your own store upgrade", u.Name)
	}
	return nil
}

func (c *Changeover) handleUpgrade() {
	c.cfg.Upgrade.Keeper.SetUpgradeHandler(c.cfg.Upgrade.Name,
		func(ctx context.Context, _ upgradetypes.Plan, versions module.VersionMap) (module.VersionMap, error) {
			return c.cfg.Modules.RunMigrations(ctx, c.cfg.Configurator, versions)
		})
}

func (u *Upgrade) plan() upgradetypes.Plan { return upgradetypes.Plan{Name: u.Name, Height: u.Height} }

// applyAtHeight schedules an upgrade that has a Height, in the block for which it is due. x/upgrade then applies it as any other.
func (u *Upgrade) applyAtHeight(next sdk.PreBlocker) sdk.PreBlocker {
	if u == nil || u.Height == 0 {
		return next
	}
	return func(ctx sdk.Context, req *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
		if req.Height == u.Height {
			if err := u.Keeper.ScheduleUpgrade(ctx, u.plan()); err != nil {
				return nil, err
			}
		}
		return next(ctx, req)
	}
}

func (c *Changeover) addStoresIfDue() error {
	upgrade := c.cfg.Upgrade
	if upgrade == nil {
		return nil
	}
	due, err := upgrade.Keeper.ReadUpgradeInfoFromDisk()
	if upgrade.Height > due.Height {
		due = upgrade.plan()
	}
	if err == nil && due.Name == upgrade.Name && !upgrade.Keeper.IsSkipHeight(due.Height) {
		c.cfg.App.SetStoreLoader(func(stores storetypes.CommitMultiStore) error {
			return upgradetypes.UpgradeStoreLoader(due.Height, &storetypes.StoreUpgrades{Added: lacking(stores, c.Stores())})(stores)
		})
	}
	return err
}

// lacking leaves out the stores that an earlier upgrade added, which stock IAVL cannot add again. The chunked store can.
func lacking(stores storetypes.CommitMultiStore, names []string) []string {
	stock, isStock := stores.(interface {
		GetCommitInfo(version int64) (*storetypes.CommitInfo, error)
	})
	if !isStock {
		return names
	}
	last, err := stock.GetCommitInfo(stores.LastCommitID().Version)
	if err != nil { // there is no state, or loading it will say what is wrong
		return names
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(last.StoreInfos, func(info storetypes.StoreInfo) bool { return info.Name == name })
	})
}
