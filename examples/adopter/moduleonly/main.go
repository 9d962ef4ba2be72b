// Moduleonly is the chain's daemon once it has adopted the module, and has kept the SDK's own start. This file is all that differs from before.
package main

import (
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"

	"adopter/app"

	"example.org/changeover/x/changeover/daemon"
	"example.org/changeover/x/changeover/wiring"
)

func main() { app.Release{Open: open, AddServerCommands: addServerCommands}.Main() }

func open(env app.Environment) (*app.App, error) {
	env.NewConfigurator = wiring.NewConfigurator
	a := app.New(env, app.ModuleAccounts)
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
		Handlers: wiring.DefaultHandlers(a.BaseApp),

		Staking: a.Staking, Distribution: &a.Distribution, Slashing: &a.Slashing,
		Evidence: a.Evidence, Consensus: &a.Consensus, Accounts: &a.Accounts, Bank: a.Bank,

		Upgrade: &wiring.Upgrade{Name: "changeover", Keeper: a.Upgrade},
	}
}

func addServerCommands(root *cobra.Command, home string, newApp servertypes.AppCreator, export servertypes.AppExporter) {
	daemon.AddCommands(root, home, newApp, export, server.StartCmdOptions{})
}
