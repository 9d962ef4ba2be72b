// Before is the chain's daemon as it was: the SDK's own node, and no code of changeover.
package main

import (
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"

	"adopter/app"
)

func main() { app.Release{Open: open, AddServerCommands: addServerCommands}.Main() }

func open(env app.Environment) (*app.App, error) {
	a := app.New(env, app.ModuleAccounts)
	return a, a.LoadLatestVersion()
}

func addServerCommands(root *cobra.Command, home string, newApp servertypes.AppCreator, export servertypes.AppExporter) {
	server.AddCommands(root, home, newApp, export, func(*cobra.Command) {})
}
