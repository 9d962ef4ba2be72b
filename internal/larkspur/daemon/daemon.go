// Package daemon is larkspurd's command line.
package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	dbm "github.com/cosmos/cosmos-db"
	"github.com/spf13/cobra"

	"cosmossdk.io/log"

	"github.com/cosmos/cosmos-sdk/client"
	clientconfig "github.com/cosmos/cosmos-sdk/client/config"
	"github.com/cosmos/cosmos-sdk/client/debug"
	"github.com/cosmos/cosmos-sdk/client/keys"
	"github.com/cosmos/cosmos-sdk/client/rpc"
	"github.com/cosmos/cosmos-sdk/client/snapshot"
	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	authcli "github.com/cosmos/cosmos-sdk/x/auth/client/cli"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	genutilcli "github.com/cosmos/cosmos-sdk/x/genutil/client/cli"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/internal/version"
	"example.org/changeover/node"
	"example.org/changeover/node/fast"
)

// envPrefix lets LARKSPURD_HOME and the like stand for flags.
const envPrefix = "LARKSPURD"

// Main runs the command line, and exits with 1 if it fails. An honest daemon has no hooks.
func Main(options node.Options, hooks nodehooks.Hooks) { Run(Command(options), hooks) }

// Run is Main for any root command.
func Run(root *cobra.Command, hooks nodehooks.Hooks) {
	configure := root.PersistentPreRunE
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		cmd.SetContext(nodehooks.With(cmd.Context(), hooks))
		return configure(cmd, args)
	}
	if err := servercmd.Execute(root, envPrefix, defaultHome()); err != nil {
		cmd, _, _ := root.Find(os.Args[1:]) // the nearest, if the arguments name none
		fmt.Fprintln(os.Stderr, "larkspurd:", explain(cmd, err))
		os.Exit(1)
	}
}

// Command returns the root command, whose start runs a node with these options.
func Command(options node.Options) *cobra.Command { return CommandOf(larkspur.Plain, options) }

// CommandOf is Command for a variant of Larkspur.
func CommandOf(chain *larkspur.Variant, options node.Options) *cobra.Command {
	if options.ChunkedStore = true; options.Replace == nil {
		options.Replace = fast.Parts
	}
	return CommandWith(chain, func(root *cobra.Command, home string) {
		root.AddCommand(snapshot.Cmd(node.WithStore(Creator(chain))))
		node.AddCommands(root, home, Creator(chain), Exporter(chain), options)
	})
}

// Exporter is what the export command runs.
func Exporter(chain *larkspur.Variant) servertypes.AppExporter {
	return cosmos.Exporter(exporter(chain))
}

// CommandWith leaves start, and the other commands of a server, to a function.
func CommandWith(chain *larkspur.Variant, addServer func(root *cobra.Command, home string)) *cobra.Command {
	encoding, home := chain.Encoding(), defaultHome()
	clientCtx := client.Context{}.
		WithCodec(encoding.Codec).
		WithInterfaceRegistry(encoding.InterfaceRegistry).
		WithTxConfig(encoding.TxConfig).
		WithLegacyAmino(encoding.Amino).
		WithAccountRetriever(authtypes.AccountRetriever{}).
		WithInput(os.Stdin).
		WithHomeDir(home).
		WithViper(envPrefix)

	root := &cobra.Command{
		Use:               "larkspurd",
		Short:             "Larkspur, a payments chain that can change hands",
		Version:           version.Number,
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return loadConfig(cmd, clientCtx) },
	}
	root.AddCommand(
		genutilcli.InitCmd(chain.Basics(), home),
		genutilcli.Commands(encoding.TxConfig, node.WithVouchers(chain.Basics()), home),
		keys.Commands(),
		debug.Cmd(),
		server.StatusCommand(),
		queryCommand(),
		txCommand(),
	)
	addServer(root, home)
	if runsApp := len(os.Args) > 1 && slices.Contains([]string{"start", "join", rehearsable.Command}, os.Args[1]); runsApp {
		return root // the modules' commands would take half of its start, and a sixth of its heap
	}
	if err := chain.AutoCLI(clientCtx).EnhanceRootCommand(root); err != nil {
		panic(err) // a mistake in the wiring, whatever the input
	}
	return root
}

func defaultHome() string {
	home, _ := os.UserHomeDir() // without one, the working directory serves
	return filepath.Join(home, ".larkspur")
}

func loadConfig(cmd *cobra.Command, clientCtx client.Context) error {
	cmd.SetOut(cmd.OutOrStdout())
	cmd.SetErr(cmd.ErrOrStderr())
	clientCtx, err := client.ReadPersistentCommandFlags(clientCtx.WithCmdContext(cmd.Context()), cmd.Flags())
	if err != nil {
		return err
	}
	if clientCtx, err = clientconfig.ReadFromClientConfig(clientCtx); err != nil {
		return err
	}
	if err := client.SetCmdClientContextHandler(clientCtx, cmd); err != nil {
		return err
	}
	const template = serverconfig.DefaultConfigTemplate + node.ConfigTemplate + fast.ConfigTemplate
	// The SDK would write it too, but under start or join with those flags' defaults in place of ours.
	path := filepath.Join(clientCtx.HomeDir, "config", "app.toml")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		serverconfig.SetConfigTemplate(template)
		serverconfig.WriteConfigFile(path, AppConfig())
	}
	return server.InterceptConfigsPreRunHandler(cmd, template, AppConfig(), fast.CometConfig())
}

// Creator builds a variant's application for the SDK's commands.
func Creator(chain *larkspur.Variant) servertypes.AppCreator {
	return cosmos.Creator(func(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
		app, err := chain.New(logger, db, options, server.DefaultBaseappOptions(options)...)
		if err != nil {
			panic(err) // the SDK's AppCreator cannot return it
		}
		return app
	})
}

func exporter(chain *larkspur.Variant) cosmos.ExportApp {
	return func(logger log.Logger, db dbm.DB, height int64, forZeroHeight bool, unjailed []string,
		options servertypes.AppOptions, modules []string,
	) (servertypes.ExportedApp, error) {
		if forZeroHeight {
			return servertypes.ExportedApp{}, errors.New("--for-zero-height is not supported: starting again from height 0 would break every linked chain's client")
		}
		if len(unjailed) > 0 {
			return servertypes.ExportedApp{}, errors.New("--jail-allowed-addrs is not supported: no linked chain's client could follow a set that the last header does not name")
		}
		return chain.Export(logger, db, options, height, modules)
	}
}

func queryCommand() *cobra.Command {
	query := &cobra.Command{Use: "query", Aliases: []string{"q"}, Short: "Ask a node", RunE: client.ValidateCmd}
	query.AddCommand(
		rpc.WaitTxCmd(),
		rpc.ValidatorCommand(),
		server.QueryBlockCmd(),
		server.QueryBlocksCmd(),
		server.QueryBlockResultsCmd(),
		authcli.QueryTxCmd(),
		authcli.QueryTxsByEventsCmd(),
	)
	return query
}

func txCommand() *cobra.Command {
	tx := &cobra.Command{Use: "tx", Short: "Build, sign and send transactions", RunE: client.ValidateCmd}
	tx.AddCommand(
		authcli.GetSignCommand(),
		authcli.GetMultiSignCommand(),
		authcli.GetValidateSignaturesCommand(),
		authcli.GetBroadcastCommand(),
		authcli.GetEncodeCommand(),
		authcli.GetDecodeCommand(),
		authcli.GetSimulateCmd(),
	)
	return tx
}
