package main

import (
	"context"
	"slices"
	"testing"

	"cosmossdk.io/log"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	dbm "github.com/cosmos/cosmos-db"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	"github.com/cosmos/cosmos-sdk/x/staking"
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
	type ownStaking struct{ staking.AppModule }
	ownHandler := func(context.Context, upgradetypes.Plan, module.VersionMap) (module.VersionMap, error) {
		return nil, nil
	}
	stock := app.New(environment(t), app.ModuleAccounts)

	for advice, mistake := range map[string]func(*wiring.Config){
		"Config.Evidence is nil: set it":  func(c *wiring.Config) { c.Evidence = nil },
		"remove LoadLatestVersion":        func(c *wiring.Config) { require.NoError(t, c.App.LoadLatestVersion()) },
		"after SetAnteHandler":            func(c *wiring.Config) { c.App.SetAnteHandler(nil) },
		"call Install once":               func(c *wiring.Config) { _, _ = wiring.Install(*c) },
		"all the application's keys":      func(c *wiring.Config) { clear(c.Keys) },
		"register the SDK's staking.":     func(c *wiring.Config) { c.Modules.Modules["staking"] = ownStaking{} },
		"register the SDK's evidence.":    func(c *wiring.Config) { delete(c.Modules.Modules, "evidence") },
		"keep it in SetOrder":             func(c *wiring.Config) { c.Modules.OrderEndBlockers = []string{"gov"} },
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

func TestLoadRefusesWhatUndoesInstall(t *testing.T) {
	const order, ante = "move the calls of SetOrder before it", "move SetAnteHandler before it"
	stock := app.New(environment(t), app.ModuleAccounts)
	for _, c := range []struct {
		advice  string
		mistake func(*app.App)
	}{
		{order, func(a *app.App) { a.Modules.OrderBeginBlockers = append(a.Modules.OrderBeginBlockers, "slashing") }},
		{order, func(a *app.App) { slices.Reverse(a.Modules.OrderEndBlockers) }},
		{order, func(a *app.App) { a.Modules.OrderInitGenesis = stock.Modules.OrderInitGenesis }},
		{ante, func(a *app.App) { a.SetAnteHandler(stock.AnteHandler()) }},
	} {
		a := app.New(environment(t), withprovider.Accounts(app.ModuleAccounts))
		changeover, err := wiring.Install(parts(a))
		require.NoError(t, err)
		c.mistake(a)
		require.ErrorContains(t, changeover.Load(), c.advice)
	}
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
	require.Equal(t, []string{"changeover"}, changeover.Stores)
	require.Equal(t, []string{"transfer"}, a.IBC.PortKeeper.Router.Keys())
}
