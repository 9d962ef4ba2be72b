// Package stock is Larkspur as a team would run it without this project: the SDK's own node and store,
// in two releases, with the changeover that Interchain Security documents between them.
package stock

import (
	"errors"
	"fmt"
	"io"
	"os"

	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cast"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/larkspur"
)

// FlagFilter turns on the filter of ICS's example applications. Every node must agree on it.
const FlagFilter = "filter"

// Environment is what a release runs on.
type Environment struct {
	Log     log.Logger
	DB      dbm.DB
	Home    string
	Filter  bool
	Options []func(*baseapp.BaseApp)
}

// A Release wires the application, and loads its state.
type Release func(Environment) (*larkspur.App, error)

// Sovereign is the release that has its own validators, and halts for the upgrade.
func Sovereign(env Environment) (*larkspur.App, error) {
	app, _, err := larkspur.Ordinary(env.Log, env.DB, env.Home, env.Options...)
	if err != nil {
		return nil, err
	}
	serveStatus(app)
	return app, app.LoadLatestVersion()
}

// Main runs the SDK's own server commands.
func Main(release Release) {
	encoding := larkspur.Encoding()
	clientCtx := client.Context{}.WithCodec(encoding.Codec).WithInterfaceRegistry(encoding.InterfaceRegistry).
		WithTxConfig(encoding.TxConfig).WithLegacyAmino(encoding.Amino)
	root := &cobra.Command{
		Use: os.Args[0], SilenceUsage: true, SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			if err := client.SetCmdClientContextHandler(clientCtx, cmd); err != nil {
				return err
			}
			return server.InterceptConfigsPreRunHandler(cmd, "", nil, cmtconfig.DefaultConfig())
		},
	}
	server.AddCommands(root, "", release.newApp, noExport, func(start *cobra.Command) {
		start.Flags().Bool(FlagFilter, false, "refuse all but IBC's messages from the upgrade until the hub's first update")
	})
	exitOn(servercmd.Execute(root, "", ""))
}

func (r Release) newApp(logger log.Logger, db dbm.DB, _ io.Writer, options servertypes.AppOptions) servertypes.Application {
	app, err := r(Environment{
		Log: logger, DB: db, Options: server.DefaultBaseappOptions(options),
		Home: cast.ToString(options.Get(flags.FlagHome)), Filter: cast.ToBool(options.Get(FlagFilter)),
	})
	exitOn(err)
	return app
}

func noExport(log.Logger, dbm.DB, io.Writer, int64, bool, []string, servertypes.AppOptions, []string) (servertypes.ExportedApp, error) {
	return servertypes.ExportedApp{}, errors.New("the baseline does not export its state")
}

func exitOn(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
