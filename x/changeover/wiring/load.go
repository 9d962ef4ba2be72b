package wiring

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/cosmos/cosmos-sdk/types/module"
)

// Load checks the wiring once more, and loads the application's latest state.
// At the height of the [Upgrade] it adds the new stores.
func (c *Changeover) Load() error {
	if err := c.recheck(); err != nil {
		return wrong(err)
	}
	if err := c.addStoresIfDue(); err != nil {
		return err
	}
	c.spareMempool()
	err := c.cfg.App.LoadLatestVersion()
	// The SDK has no typed error for this.
	lacks := func(store string) bool { return strings.Contains(err.Error(), "version of store "+store+" mismatch") }
	switch {
	case err == nil || !slices.ContainsFunc(c.Stores, lacks):
		return err
	case c.cfg.Upgrade == nil:
		return wrong(fmt.Errorf("this chain's state has no changeover yet: set Config.Upgrade, and pass that upgrade (%w)", err))
	default:
		return fmt.Errorf("this chain's state has no changeover yet: run the earlier binary until it stops for the upgrade %q (%w)",
			c.cfg.Upgrade.Name, err)
	}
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

func (c *Changeover) addStoresIfDue() error {
	upgrade := c.cfg.Upgrade
	if upgrade == nil {
		return nil
	}
	due, err := upgrade.Keeper.ReadUpgradeInfoFromDisk()
	if err == nil && due.Name == upgrade.Name && !upgrade.Keeper.IsSkipHeight(due.Height) {
		c.cfg.App.SetStoreLoader(upgradetypes.UpgradeStoreLoader(due.Height, &storetypes.StoreUpgrades{Added: c.Stores}))
	}
	return err
}
