package wiring

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	evidencetypes "cosmossdk.io/x/evidence/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
)

// check refuses an application that is not ready for [Install].
func (cfg Config) check() error {
	optional := []string{"Provider", "Upgrade", "Muted", "Authority", "Incumbent", "Treasury", "Sources", "KeyRevoked", "Handlers", "TxRules", "Electorate"}
	if cfg.Staking == nil {
		optional = append(optional, "Staking", "Distribution", "Slashing", "Evidence")
	} else if err := cfg.checkModules(); err != nil { // first, since a chain that lacks a module has no keeper to set
		return err
	}
	for field, value := range reflect.ValueOf(cfg).Fields() {
		if !slices.Contains(optional, field.Name) && value.IsNil() {
			return fmt.Errorf("the field Config.%s is nil: set it", field.Name)
		}
	}
	_, notAnAddress := cfg.Accounts.AddressCodec().StringToBytes(cfg.Authority)
	switch {
	case cfg.App.IsSealed():
		return errors.New("the state is loaded already: remove LoadLatestVersion, and call Load after Install")
	case cfg.Staking == nil && cfg.Authority == "":
		return errors.New("the field Config.Staking is nil: set it, or on a chain that has no staking, set Authority and Incumbent")
	case cfg.Authority != "" && notAnAddress != nil:
		return fmt.Errorf("Config.Authority is not an address: %w", notAnAddress)
	case cfg.Treasury != "" && cfg.Accounts.GetModuleAddress(cfg.Treasury) == nil:
		return fmt.Errorf("Config.Treasury is %q, and the account keeper has no such module account", cfg.Treasury)
	case cfg.Staking == nil:
	case cfg.Keys[slashingtypes.StoreKey] == nil || cfg.Incumbent != nil && cfg.Keys[evidencetypes.StoreKey] == nil:
		return errors.New("Config.Keys lacks the store of x/slashing or x/evidence: pass the map of all the application's keys")
	default:
		if err := cfg.community().Check(cfg.Accounts); err != nil {
			return err
		}
	}
	if err := cfg.checkExtensions(); err != nil {
		return err
	}
	return cfg.Upgrade.check()
}

// checkModules refuses staking that nothing would pay or punish.
func (cfg Config) checkModules() error {
	for _, name := range slices.Sorted(maps.Keys(stockVoters)) {
		if cfg.Modules != nil && cfg.Modules.Modules[name] == nil {
			return fmt.Errorf("the application has no x/%s: register the SDK's %v, with its keeper and its store. A running chain must add that store in its upgrade", name, stockVoters[name])
		}
	}
	return nil
}

// checkBlocks refuses an application that would not run the module, or that has validators from elsewhere.
func (c *Changeover) checkBlocks() error {
	app, m := c.cfg.App, c.cfg.Modules
	switch {
	case app.IsSealed():
		return errors.New("the state is loaded already: remove LoadLatestVersion, and call Load once")
	case app.AnteHandler() == nil:
		return errors.New("there is no ante handler: call SetAnteHandler before Load")
	case c.cfg.Upgrade != nil && app.PreBlocker() == nil:
		return errors.New("the upgrade would never run: call SetPreBlocker before Load, with x/upgrade among the pre-blockers")
	case c.cfg.Staking == nil:
	case !slices.Contains(m.OrderBeginBlockers, distrtypes.ModuleName):
		return errors.New("x/distribution's BeginBlock never runs: keep it in SetOrderBeginBlockers")
	case !slices.Contains(m.OrderEndBlockers, stakingtypes.ModuleName) && len(c.cfg.Muted) == 0:
		return errors.New("x/staking's EndBlock never runs: keep it in SetOrderEndBlockers, or name the module that stands in for it in Config.Muted")
	}
	known := slices.Concat(c.added, c.cfg.Muted, []string{stakingtypes.ModuleName})
	for _, source := range c.modules {
		known = append(known, source.Name)
	}
	for _, name := range without(m.OrderEndBlockers, known) {
		if _, updates := m.Modules[name].(module.HasABCIEndBlock); updates {
			return fmt.Errorf("the module %s can return validator updates, which would be dropped: name it in Config.Muted if it returns none, "+
				"or only those of x/staking. If it has validators of its own, make it Config.Incumbent, or one of Config.Sources", name)
		}
	}
	return nil
}
