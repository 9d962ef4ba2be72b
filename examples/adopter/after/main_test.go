package main

import (
	"context"
	"testing"

	"cosmossdk.io/log"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	"github.com/stretchr/testify/require"

	"adopter/app"

	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/withprovider"
)

func environment(t *testing.T) app.Environment {
	return app.Environment{Log: log.NewNopLogger(), DB: dbm.NewMemDB(), Home: t.TempDir()}
}

type blocksEverything struct{ bankkeeper.Keeper }

func (blocksEverything) BlockedAddr(sdk.AccAddress) bool { return true }

func TestInstallSaysWhatToMend(t *testing.T) {
	ownHandler := func(context.Context, upgradetypes.Plan, module.VersionMap) (module.VersionMap, error) {
		return nil, nil
	}
	stock := app.New(environment(t), app.ModuleAccounts)

	for advice, mistake := range map[string]func(*wiring.Config){
		"Config.Evidence is nil: set it":  func(c *wiring.Config) { c.Evidence = nil },
		"remove LoadLatestVersion":        func(c *wiring.Config) { require.NoError(t, c.App.LoadLatestVersion()) },
		"call Install once":               func(c *wiring.Config) { _, _ = wiring.Install(*c) },
		"all the application's keys":      func(c *wiring.Config) { clear(c.Keys) },
		"set Authority and Incumbent":     func(c *wiring.Config) { c.Staking = nil },
		"Authority is not an address":     func(c *wiring.Config) { c.Authority = "gov" },
		"has no such module account":      func(c *wiring.Config) { c.Treasury = "vault" },
		"register the SDK's evidence.":    func(c *wiring.Config) { delete(c.Modules.Modules, "evidence") },
		"has no x/evidence":               func(c *wiring.Config) { delete(c.Modules.Modules, "evidence"); c.Evidence = nil },
		"leave Provider out":              func(c *wiring.Config) { c.Provider.(*withprovider.Provider).Transfer = nil },
		"after the IBC keeper's SetRoute": func(c *wiring.Config) { c.Provider.(*withprovider.Provider).IBC.PortKeeper.Router = nil },
		"remove its module and its IBC": func(c *wiring.Config) {
			c.Provider.(*withprovider.Provider).IBC.PortKeeper.Router = porttypes.NewRouter().AddRoute("consumer", nil)
		},
		"withprovider.Accounts":     func(c *wiring.Config) { c.Accounts = &stock.Accounts },
		"off the blocked addresses": func(c *wiring.Config) { c.Bank = blocksEverything{c.Bank} },
		"leave Upgrade out":         func(c *wiring.Config) { c.Upgrade.Name = "" },
		"in your own store upgrade": func(c *wiring.Config) { c.Upgrade.Keeper.SetUpgradeHandler(c.Upgrade.Name, ownHandler) },
	} {
		config := parts(app.New(environment(t), withprovider.Accounts(app.ModuleAccounts)))
		mistake(&config)
		_, err := wiring.Install(config)
		require.ErrorContains(t, err, advice)
	}
}

func TestLoadSaysWhatToMend(t *testing.T) {
	for advice, mistake := range map[string]func(*app.App){
		"call SetAnteHandler before Load":  func(a *app.App) { a.SetAnteHandler(nil) },
		"built with depinject":             func(a *app.App) { a.SetEndBlocker(nil) },
		"the upgrade would never run":      func(a *app.App) { a.SetPreBlocker(nil) },
		"keep it in SetOrderBeginBlockers": func(a *app.App) { a.Modules.OrderBeginBlockers = []string{"staking"} },
		"keep it in SetOrderEndBlockers":   func(a *app.App) { a.Modules.OrderEndBlockers = []string{"gov"} },
		"the module bank can return":       func(a *app.App) { a.Modules.Modules["bank"] = a.Modules.Modules["staking"] },
	} {
		a := app.New(environment(t), withprovider.Accounts(app.ModuleAccounts))
		changeover, err := wiring.Install(parts(a))
		require.NoError(t, err)
		mistake(a)
		require.ErrorContains(t, changeover.Load(), advice)
	}
}

func TestTheApplicationMayNotLoadItself(t *testing.T) {
	a := app.New(environment(t), withprovider.Accounts(app.ModuleAccounts))
	_, err := wiring.Install(parts(a))
	require.NoError(t, err)
	require.NoError(t, a.LoadLatestVersion())
	_, err = a.FinalizeBlock(&abci.RequestFinalizeBlock{Height: 1})
	require.ErrorContains(t, err, "call Changeover.Load instead")
}

func TestLoadRefusesStateFromBeforeTheUpgrade(t *testing.T) {
	env := environment(t)
	stock := app.New(env, app.ModuleAccounts)
	require.NoError(t, stock.LoadLatestVersion())
	stock.CommitMultiStore().Commit()

	_, err := open(env)
	require.ErrorContains(t, err, `run the earlier binary until it stops for the upgrade "changeover"`)

	config := parts(app.New(env, withprovider.Accounts(app.ModuleAccounts)))
	config.Upgrade = nil
	changeover, err := wiring.Install(config)
	require.NoError(t, err)
	require.ErrorContains(t, changeover.Load(), "set Config.Upgrade")
}

func TestTheProviderIsOptional(t *testing.T) {
	a := app.New(environment(t), app.ModuleAccounts)
	config := parts(a)
	config.Provider = nil
	changeover, err := wiring.Install(config)
	require.NoError(t, err)
	require.NoError(t, changeover.Load())
	require.Equal(t, []string{"changeover"}, changeover.Stores())
	require.Equal(t, []string{"transfer"}, a.IBC.PortKeeper.Router.Keys())
}

// The guard on the parameters that hold the old stake would not cover them.
func TestServicesMayNotBeRegisteredAfterLoad(t *testing.T) {
	a := app.New(environment(t), withprovider.Accounts(app.ModuleAccounts))
	config := parts(a)
	a.SetMsgServiceRouter(baseapp.NewMsgServiceRouter())
	a.MsgServiceRouter().SetInterfaceRegistry(config.Codec.InterfaceRegistry())
	changeover, err := wiring.Install(config)
	require.NoError(t, err)
	require.NoError(t, changeover.Load())
	require.Panics(t, func() { stakingtypes.RegisterMsgServer(a.MsgServiceRouter(), &stakingtypes.UnimplementedMsgServer{}) })
}
