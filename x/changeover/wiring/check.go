package wiring

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"cosmossdk.io/x/evidence"
	evidencetypes "cosmossdk.io/x/evidence/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/x/distribution"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/compat/cosmos"
)

// check refuses an application that is not ready for [Install].
func (cfg Config) check() error {
	if cfg.Modules != nil { // first, since a chain that lacks a module has no keeper to set
		if err := cfg.checkModules(); err != nil {
			return err
		}
	}
	for field, value := range reflect.ValueOf(cfg).Fields() {
		if value.IsNil() && !slices.Contains([]string{"Provider", "Upgrade", "Muted"}, field.Name) {
			return fmt.Errorf("the field Config.%s is nil: set it", field.Name)
		}
	}
	switch {
	case cfg.App.IsSealed():
		return errors.New("the state is loaded already: remove LoadLatestVersion, and call Load after Install")
	case cfg.Keys[slashingtypes.StoreKey] == nil:
		return errors.New("Config.Keys lacks the store of x/slashing: pass the map of all the application's keys")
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

// checkModules refuses a chain's own version of a module whose turn is taken over, since what it adds would be lost.
func (cfg Config) checkModules() error {
	for name, stock := range map[string]reflect.Type{
		distrtypes.ModuleName:    reflect.TypeFor[distribution.AppModule](),
		slashingtypes.ModuleName: reflect.TypeFor[slashing.AppModule](),
		evidencetypes.ModuleName: reflect.TypeFor[evidence.AppModule](),
	} {
		switch found := reflect.TypeOf(cfg.Modules.Modules[name]); found {
		case stock, reflect.PointerTo(stock):
		case nil:
			return fmt.Errorf("the application has no x/%s: register the SDK's %v, with its keeper and its store. A running chain must add that store in its upgrade", name, stock)
		default:
			return fmt.Errorf("the module %s is %v: register the SDK's %v, and move what yours adds to a module of its own", name, found, stock)
		}
	}
	return nil
}

// checkBlocks refuses an application that would not run the module, or that has validators from elsewhere.
func (c *Changeover) checkBlocks(own cosmos.Handlers) error {
	app, m := c.cfg.App, c.cfg.Modules
	switch {
	case app.IsSealed():
		return errors.New("the state is loaded already: remove LoadLatestVersion, and call Load once")
	case own.InitChain == nil || own.BeginBlock == nil || own.EndBlock == nil:
		return errors.New("the application would run no modules: call SetInitChainer, SetBeginBlocker and SetEndBlocker before Load, " +
			"or, if it is built with depinject, use the module's config in place of Install")
	case app.AnteHandler() == nil:
		return errors.New("there is no ante handler: call SetAnteHandler before Load")
	case own.ExtendsVotes() && !c.knowsVoters:
		return errors.New("the application extends votes, and would halt after the switch if it looked their voters up in x/staking: " +
			"give Changeover.ValidatorStore() to baseapp.ValidateVoteExtensions, in place of the staking keeper")
	case c.cfg.Upgrade != nil && app.PreBlocker() == nil:
		return errors.New("the upgrade would never run: call SetPreBlocker before Load, with x/upgrade among the pre-blockers")
	case !slices.Contains(m.OrderBeginBlockers, distrtypes.ModuleName):
		return errors.New("x/distribution has no turn in a block: keep it in SetOrderBeginBlockers")
	case !slices.Contains(m.OrderEndBlockers, stakingtypes.ModuleName) && len(c.cfg.Muted) == 0:
		return errors.New("x/staking has no turn in a block: keep it in SetOrderEndBlockers, or name the module that stands in for it in Config.Muted")
	}
	for _, name := range without(m.OrderEndBlockers, slices.Concat(c.added, c.cfg.Muted, []string{stakingtypes.ModuleName})) {
		if _, updates := m.Modules[name].(module.HasABCIEndBlock); updates {
			return fmt.Errorf("the module %s can return validator updates, which would be dropped: name it in Config.Muted if it returns none, "+
				"or only those of x/staking. A chain that keeps its validators elsewhere cannot change hands", name)
		}
	}
	return nil
}
