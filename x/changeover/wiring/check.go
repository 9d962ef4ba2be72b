package wiring

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"cosmossdk.io/x/evidence"
	evidencetypes "cosmossdk.io/x/evidence/types"
	"github.com/cosmos/cosmos-sdk/x/distribution"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	"github.com/cosmos/cosmos-sdk/x/staking"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/x/changeover/types"
)

// check refuses an application that is not ready for [Install].
func (cfg Config) check() error {
	for field, value := range reflect.ValueOf(cfg).Fields() {
		if value.IsNil() && field.Name != "Provider" && field.Name != "Upgrade" {
			return fmt.Errorf("the field Config.%s is nil: set it", field.Name)
		}
	}
	switch {
	case cfg.App.IsSealed():
		return errors.New("the state is loaded already: remove LoadLatestVersion, and call Load after Install")
	case cfg.App.AnteHandler() == nil:
		return errors.New("there is no ante handler yet: call Install after SetAnteHandler")
	case cfg.Modules.Modules[types.ModuleName] != nil || cfg.Keys[types.StoreKey] != nil:
		return errors.New("the application has the module or its store already: call Install once, and add neither by hand")
	case cfg.Keys[slashingtypes.StoreKey] == nil:
		return errors.New("Config.Keys lacks the store of x/slashing: pass the map of all the application's keys")
	}
	if err := cfg.checkModules(); err != nil {
		return err
	}
	if err := cfg.community().Check(cfg.Accounts); err != nil {
		return err
	}
	if cfg.Provider != nil {
		if err := cfg.Provider.Check(cfg); err != nil {
			return err
		}
	}
	return cfg.Upgrade.check()
}

// checkModules refuses a chain's own version of a module whose work is taken over, since what it adds would be lost.
func (cfg Config) checkModules() error {
	m := cfg.Modules
	for _, stock := range []struct {
		name   string
		module any
		order  []string
	}{
		{stakingtypes.ModuleName, staking.AppModule{}, m.OrderEndBlockers},
		{distrtypes.ModuleName, distribution.AppModule{}, m.OrderBeginBlockers},
		{slashingtypes.ModuleName, slashing.AppModule{}, m.OrderBeginBlockers},
		{evidencetypes.ModuleName, evidence.AppModule{}, m.OrderBeginBlockers},
	} {
		if found := m.Modules[stock.name]; reflect.TypeOf(found) != reflect.TypeOf(stock.module) {
			return fmt.Errorf("the module %s is %T: register the SDK's %T, and move what yours adds to a module of its own",
				stock.name, found, stock.module)
		}
		if !slices.Contains(stock.order, stock.name) {
			return fmt.Errorf("the module %s has no turn in a block: keep it in SetOrderBeginBlockers and SetOrderEndBlockers", stock.name)
		}
	}
	return nil
}

// recheck refuses an application that has undone some of [Install].
func (c *Changeover) recheck() error {
	m := c.cfg.Modules
	before := func(order []string, first string) bool {
		return slices.Index(order, first) < slices.Index(order, types.ModuleName)
	}
	switch {
	case !slices.Contains(m.OrderBeginBlockers, types.ModuleName) || slices.ContainsFunc(m.OrderBeginBlockers, handlesLastCommit),
		!before(m.OrderEndBlockers, stakingtypes.ModuleName), !before(m.OrderInitGenesis, stakingtypes.ModuleName):
		return errors.New("the order of modules was set after Install: move the calls of SetOrder before it, and leave its modules out of them")
	case !c.admitsHeartbeats():
		return errors.New("the ante handler was replaced after Install, and would refuse heartbeats: move SetAnteHandler before it")
	}
	return nil
}
