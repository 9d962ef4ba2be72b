// Pricefeed is a chain that does most things its own way, and can change hands all the same.
//
// It is built with depinject, and has no IBC. Its addresses begin with "fern", and its community pool is x/protocolpool, if the SDK has that.
// Its staking module changes the validators only at the end of an epoch. Its validators put a price in their
// vote extensions, from a flag of its own, and every proposal must carry the last block's. It executes optimistically,
// and has the SDK's priority mempool if app.toml allows one.
//
// Each line that is there for changeover says so. docs/adopting.md explains them.
package main

import (
	"errors"
	"fmt"
	"os"

	"cosmossdk.io/client/v2/autocli"
	"cosmossdk.io/depinject"
	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cosmos/cosmos-sdk/client"
	clientconfig "github.com/cosmos/cosmos-sdk/client/config"
	"github.com/cosmos/cosmos-sdk/client/keys"
	"github.com/cosmos/cosmos-sdk/client/rpc"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	genutilcli "github.com/cosmos/cosmos-sdk/x/genutil/client/cli"
	"github.com/spf13/cobra"

	"example.org/changeover/node"
)

const (
	defaultHome = ".pricefeed"
	prefix      = "fern"
	priceFlag   = "price"
)

func init() {
	addresses := sdk.GetConfig()
	addresses.SetBech32PrefixForAccount(prefix, prefix+"pub")
	addresses.SetBech32PrefixForValidator(prefix+"valoper", prefix+"valoperpub")
	addresses.SetBech32PrefixForConsensusNode(prefix+"valcons", prefix+"valconspub")
}

func main() { daemon(node.Options{}) }

func daemon(options node.Options) {
	if err := run(options); err != nil {
		fmt.Fprintln(os.Stderr, "pricefeedd:", err)
		os.Exit(1)
	}
}

// ProvideClientContext is exported for depinject.
func ProvideClientContext(cdc codec.Codec, amino *codec.LegacyAmino, txConfig client.TxConfig) client.Context {
	return client.Context{}.WithCodec(cdc).WithInterfaceRegistry(cdc.InterfaceRegistry()).WithTxConfig(txConfig).WithLegacyAmino(amino).
		WithAccountRetriever(authtypes.AccountRetriever{}).WithInput(os.Stdin).WithHomeDir(defaultHome).WithViper("")
}

func run(options node.Options) error {
	var autoCLI autocli.AppOptions
	var basics module.BasicManager
	config := depinject.Configs(appConfig(), depinject.Supply(log.NewNopLogger()), depinject.Provide(ProvideClientContext))
	if err := depinject.Inject(config, &autoCLI, &basics); err != nil {
		return err
	}
	root := &cobra.Command{
		Use: "pricefeedd", SilenceUsage: true, SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return loadConfig(cmd, autoCLI.ClientCtx) },
	}
	root.AddCommand(genutilcli.InitCmd(basics, defaultHome), genutilcli.Commands(autoCLI.ClientCtx.TxConfig, basics, defaultHome), keys.Commands())
	query := &cobra.Command{Use: "query", Short: "Query the chain"}
	query.AddCommand(rpc.WaitTxCmd())
	root.AddCommand(query)
	// For changeover: these take the place of server.AddCommands.
	options.AddFlags = func(start *cobra.Command) {
		start.Flags().Uint64(priceFlag, 1, "the price that this validator reports")
	}
	node.AddCommands(root, defaultHome, newApp, noExport, options)
	if err := autoCLI.EnhanceRootCommand(root); err != nil {
		return err
	}
	return servercmd.Execute(root, "", defaultHome)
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

var errNoExport = errors.New("this example cannot export its state")
