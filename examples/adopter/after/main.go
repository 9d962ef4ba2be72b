// After is the chain's daemon once it has adopted changeover. This file is all that differs from before.
package main

import (
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"

	"adopter/app"

	"example.org/changeover/node"
	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/withprovider"
)

func main() { app.Release{Open: open, AddServerCommands: addServerCommands}.Main() }

func open(env app.Environment) (*app.App, error) {
	a := app.New(env, withprovider.Accounts(app.ModuleAccounts))
	changeover, err := wiring.Install(parts(a))
	if err != nil {
		return nil, err
	}
	return a, changeover.Load()
}

func parts(a *app.App) wiring.Config {
	return wiring.Config{
		App: a.BaseApp, Codec: a.Codec, Amino: a.Amino, Keys: a.Keys,
		Modules: a.Modules, Basics: a.Basics, Configurator: a.Configurator,

		Staking: a.Staking, Distribution: &a.Distribution, Slashing: &a.Slashing,
		Evidence: a.Evidence, Consensus: &a.Consensus, Accounts: &a.Accounts, Bank: a.Bank,

		Provider: &withprovider.Provider{IBC: a.IBC, Transfer: &a.Transfer},
		Upgrade:  &wiring.Upgrade{Name: "changeover", Keeper: a.Upgrade},
	}
}

func addServerCommands(root *cobra.Command, home string, newApp servertypes.AppCreator, export servertypes.AppExporter) {
	node.AddCommands(root, home, newApp, export, node.Options{})
}
