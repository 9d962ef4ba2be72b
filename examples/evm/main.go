// Evm is a chain on cosmos/evm, with that module's mempool and JSON-RPC, which can change hands.
//
// Each line that is there for changeover says so. README.md explains them.
package main

import (
	"fmt"
	"os"

	"cosmossdk.io/client/v2/autocli"
	"cosmossdk.io/core/appmodule"
	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client"
	clientconfig "github.com/cosmos/cosmos-sdk/client/config"
	runtimeservices "github.com/cosmos/cosmos-sdk/runtime/services"
	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	genutilcli "github.com/cosmos/cosmos-sdk/x/genutil/client/cli"
	evmclient "github.com/cosmos/evm/client"
	"github.com/cosmos/evm/crypto/hd"
	evmconfig "github.com/cosmos/evm/server/config"
	"github.com/spf13/cobra"

	"example.org/changeover/node"
)

const defaultHome = ".evmchain"

func main() { exitOn(run(node.Options{AddFlags: addEVMFlags, PostSetup: serveJSONRPC})) }

func exitOn(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "evmchaind:", err)
		os.Exit(1)
	}
}

func run(options node.Options) error {
	// An application in memory is the way to get at its codecs.
	a, _, err := build(log.NewNopLogger(), dbm.NewMemDB(), os.TempDir())
	if err != nil {
		return err
	}
	clientCtx := client.Context{}.WithCodec(a.Codec).WithInterfaceRegistry(a.InterfaceRegistry).WithTxConfig(a.TxConfig).WithLegacyAmino(a.Amino).
		WithAccountRetriever(authtypes.AccountRetriever{}).WithKeyringOptions(hd.EthSecp256k1Option()).WithInput(os.Stdin).WithHomeDir(defaultHome).WithViper("")
	root := &cobra.Command{
		Use: "evmchaind", SilenceUsage: true, SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return loadConfig(cmd, clientCtx) },
	}
	root.AddCommand(genutilcli.InitCmd(a.basics, defaultHome), genutilcli.Commands(a.TxConfig, node.WithVouchers(a.basics), defaultHome), evmclient.KeyCommands(defaultHome, true))
	// For changeover: these take the place of cosmos/evm's server.AddCommands.
	node.AddCommands(root, defaultHome, newApp, nil, options)
	if err := a.autoCLI(clientCtx).EnhanceRootCommand(root); err != nil {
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
	settings, comet := evmconfig.DefaultConfig(), cmtconfig.DefaultConfig()
	settings.MinGasPrices, settings.JSONRPC.Enable, comet.Mempool.Type = "0"+denom, true, mempoolType
	return server.InterceptConfigsPreRunHandler(cmd, serverconfig.DefaultConfigTemplate+evmconfig.DefaultEVMConfigTemplate, settings, comet)
}

func (a *app) autoCLI(clientCtx client.Context) autocli.AppOptions {
	modules := map[string]appmodule.AppModule{}
	for name, module := range a.modules.Modules {
		if module, ok := module.(appmodule.AppModule); ok {
			modules[name] = module
		}
	}
	return autocli.AppOptions{
		Modules: modules, ModuleOptions: runtimeservices.ExtractAutoCLIOptions(a.modules.Modules), ClientCtx: clientCtx,
		AddressCodec: accountAddresses, ValidatorAddressCodec: operatorAddresses, ConsensusAddressCodec: consensusAddresses,
	}
}
