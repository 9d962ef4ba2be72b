package app

import (
	"errors"
	"fmt"
	"io"
	"os"

	"cosmossdk.io/client/v2/autocli"
	"cosmossdk.io/core/appmodule"
	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client"
	clientconfig "github.com/cosmos/cosmos-sdk/client/config"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	nodeservice "github.com/cosmos/cosmos-sdk/client/grpc/node"
	"github.com/cosmos/cosmos-sdk/client/keys"
	runtimeservices "github.com/cosmos/cosmos-sdk/runtime/services"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/cosmos/cosmos-sdk/server/api"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	"github.com/cosmos/cosmos-sdk/server/config"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	genutilcli "github.com/cosmos/cosmos-sdk/x/genutil/client/cli"
	"github.com/spf13/cast"
	"github.com/spf13/cobra"
)

const defaultHome = ".adopter"

// Release is what differs between two versions of the daemon.
type Release struct {
	// Open wires the application and loads its state.
	Open func(Environment) (*App, error)
	// AddServerCommands adds start and its like.
	AddServerCommands func(root *cobra.Command, home string, newApp servertypes.AppCreator, export servertypes.AppExporter)
}

// Main runs the command line.
func (r Release) Main() {
	// An application in memory is the way to get at its codecs.
	a, err := r.Open(Environment{Log: log.NewNopLogger(), DB: dbm.NewMemDB(), Home: os.TempDir()})
	exitOn(err)
	clientCtx := client.Context{}.WithCodec(a.Codec).WithInterfaceRegistry(a.Codec.InterfaceRegistry()).
		WithTxConfig(a.TxConfig).WithLegacyAmino(a.Amino).WithAccountRetriever(authtypes.AccountRetriever{}).
		WithInput(os.Stdin).WithHomeDir(defaultHome).WithViper("")
	root := &cobra.Command{
		Use: "adopterd", SilenceUsage: true, SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return loadConfig(cmd, clientCtx) },
	}
	root.AddCommand(keys.Commands(), genutilcli.InitCmd(a.Basics, defaultHome), genutilcli.Commands(a.TxConfig, a.Basics, defaultHome))
	r.AddServerCommands(root, defaultHome, r.NewApp, noExport)
	exitOn(a.autoCLI(clientCtx).EnhanceRootCommand(root))
	exitOn(servercmd.Execute(root, "", defaultHome))
}

func exitOn(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "adopterd:", err)
		os.Exit(1)
	}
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
	return server.InterceptConfigsPreRunHandler(cmd, "", nil, cmtconfig.DefaultConfig())
}

// NewApp builds the application for a node.
func (r Release) NewApp(logger log.Logger, db dbm.DB, _ io.Writer, options servertypes.AppOptions) servertypes.Application {
	a, err := r.Open(Environment{Log: logger, DB: db, Home: cast.ToString(options.Get(flags.FlagHome)), Options: server.DefaultBaseappOptions(options)})
	exitOn(err)
	return a
}

func noExport(log.Logger, dbm.DB, io.Writer, int64, bool, []string, servertypes.AppOptions, []string) (servertypes.ExportedApp, error) {
	return servertypes.ExportedApp{}, errors.New("this example cannot export its state")
}

func (a *App) autoCLI(clientCtx client.Context) autocli.AppOptions {
	modules := map[string]appmodule.AppModule{}
	for name, module := range a.Modules.Modules {
		if module, ok := module.(appmodule.AppModule); ok {
			modules[name] = module
		}
	}
	return autocli.AppOptions{
		Modules: modules, ModuleOptions: runtimeservices.ExtractAutoCLIOptions(a.Modules.Modules), ClientCtx: clientCtx,
		AddressCodec: accountAddresses, ValidatorAddressCodec: operatorAddresses, ConsensusAddressCodec: consensusAddresses,
	}
}

// RegisterAPIRoutes serves the modules' queries over REST.
func (a *App) RegisterAPIRoutes(rest *api.Server, _ config.APIConfig) {
	a.Basics.RegisterGRPCGatewayRoutes(rest.ClientCtx, rest.GRPCGatewayRouter)
}

// RegisterTxService serves the simulation, broadcast and lookup of transactions.
func (a *App) RegisterTxService(ctx client.Context) {
	authtx.RegisterTxService(a.GRPCQueryRouter(), ctx, a.Simulate, a.Codec.InterfaceRegistry())
}

// RegisterTendermintService serves blocks and validator sets.
func (a *App) RegisterTendermintService(ctx client.Context) {
	cmtservice.RegisterTendermintService(ctx, a.GRPCQueryRouter(), a.Codec.InterfaceRegistry(), server.NewCometABCIWrapper(a).Query)
}

// RegisterNodeService serves the node's gas prices.
func (a *App) RegisterNodeService(ctx client.Context, cfg config.Config) {
	nodeservice.RegisterNodeService(ctx, a.GRPCQueryRouter(), cfg)
}
