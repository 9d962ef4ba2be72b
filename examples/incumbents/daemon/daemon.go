// Package daemon is the command line that the three chains here share. Only node.AddCommands is there for changeover.
package daemon

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"cosmossdk.io/client/v2/autocli"
	"cosmossdk.io/core/appmodule"
	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	clientconfig "github.com/cosmos/cosmos-sdk/client/config"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/client/keys"
	"github.com/cosmos/cosmos-sdk/client/rpc"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/address"
	runtimeservices "github.com/cosmos/cosmos-sdk/runtime/services"
	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	genutilcli "github.com/cosmos/cosmos-sdk/x/genutil/client/cli"
	"github.com/spf13/cobra"
	"github.com/spf13/viper"

	"example.org/changeover/node"
)

// Settings on which every node must agree. A real chain writes their values into its release. These examples run on networks that are made afresh.
const (
	Authority     = "authority"
	UpgradeHeight = "upgrade-height"
)

// Chain is an application whose state is loaded, and what a command line needs of it.
type Chain struct {
	App      servertypes.Application
	Codec    codec.Codec
	Amino    *codec.LegacyAmino
	TxConfig client.TxConfig
	Modules  *module.Manager
	Basics   module.BasicManager
}

// Open builds one.
type Open func(log.Logger, dbm.DB, servertypes.AppOptions, ...func(*baseapp.BaseApp)) (Chain, error)

// SetPrefix says how the chain's addresses begin.
func SetPrefix(prefix string) {
	addresses := sdk.GetConfig()
	addresses.SetBech32PrefixForAccount(prefix, prefix+"pub")
	addresses.SetBech32PrefixForValidator(prefix+"valoper", prefix+"valoperpub")
	addresses.SetBech32PrefixForConsensusNode(prefix+"valcons", prefix+"valconspub")
}

// NewApp builds the application for a node.
func (open Open) NewApp(logger log.Logger, db dbm.DB, _ io.Writer, settings servertypes.AppOptions) servertypes.Application {
	chain, err := open(logger, db, settings, server.DefaultBaseappOptions(settings)...)
	if err != nil {
		panic(err) // the SDK's AppCreator cannot return it
	}
	return chain.App
}

// Main runs the command line.
func (open Open) Main() {
	if err := open.run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (open Open) run() error {
	// An application in memory is the way to get at its codecs.
	settings := viper.New()
	settings.Set(flags.FlagHome, os.TempDir())
	settings.Set(Authority, authtypes.NewModuleAddress(Authority).String())
	chain, err := open(log.NewNopLogger(), dbm.NewMemDB(), settings)
	if err != nil {
		return err
	}
	home := filepath.Join(os.Getenv("HOME"), ".larkspur")
	clientCtx := client.Context{}.WithCodec(chain.Codec).WithInterfaceRegistry(chain.Codec.InterfaceRegistry()).
		WithTxConfig(chain.TxConfig).WithLegacyAmino(chain.Amino).WithAccountRetriever(authtypes.AccountRetriever{}).
		WithInput(os.Stdin).WithHomeDir(home).WithViper("")
	root := &cobra.Command{
		Use: filepath.Base(os.Args[0]), SilenceUsage: true, SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return loadConfig(cmd, clientCtx) },
	}
	query := &cobra.Command{Use: "query", Short: "Query the chain"}
	query.AddCommand(rpc.WaitTxCmd())
	root.AddCommand(query, keys.Commands(), genutilcli.InitCmd(chain.Basics, home))
	node.AddCommands(root, home, open.NewApp, noExport, node.Options{})
	if err := chain.autoCLI(clientCtx).EnhanceRootCommand(root); err != nil {
		return err
	}
	return servercmd.Execute(root, "", home)
}

func loadConfig(cmd *cobra.Command, clientCtx client.Context) error {
	cmd.SetOut(cmd.OutOrStdout())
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
	settings := serverconfig.DefaultConfig()
	settings.MinGasPrices = "0stake"
	return server.InterceptConfigsPreRunHandler(cmd, serverconfig.DefaultConfigTemplate, settings, cmtconfig.DefaultConfig())
}

func accounts() address.Bech32Codec {
	return address.Bech32Codec{Bech32Prefix: sdk.GetConfig().GetBech32AccountAddrPrefix()}
}

func (c Chain) autoCLI(clientCtx client.Context) autocli.AppOptions {
	modules := map[string]appmodule.AppModule{}
	for name, m := range c.Modules.Modules {
		if m, ok := m.(appmodule.AppModule); ok {
			modules[name] = m
		}
	}
	return autocli.AppOptions{
		Modules: modules, ModuleOptions: runtimeservices.ExtractAutoCLIOptions(c.Modules.Modules), ClientCtx: clientCtx,
		AddressCodec:          accounts(),
		ValidatorAddressCodec: address.NewBech32Codec(sdk.GetConfig().GetBech32ValidatorAddrPrefix()),
		ConsensusAddressCodec: address.NewBech32Codec(sdk.GetConfig().GetBech32ConsensusAddrPrefix()),
	}
}

func noExport(log.Logger, dbm.DB, io.Writer, int64, bool, []string, servertypes.AppOptions, []string) (servertypes.ExportedApp, error) {
	return servertypes.ExportedApp{}, errors.New("this example cannot export its state")
}
