//go:build ignore

// Command larkspurd-peer is what bench-payments compares us with: Larkspur's modules on SDK 0.55, with the SDK's own
// start command, store and ante handler, and no x/changeover. It has all that the SDK offers for speed: optimistic
// execution, virtual fees, and BlockSTM if app.toml's block-executor says so. "make sdk55" builds it.
package main

import (
	"context"
	"maps"
	"slices"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/baseapp/blockexec"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/cast"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/node"
)

func main() {
	root := daemon.Command(node.Options{})
	initHome, _, err := root.Find([]string{"init"})
	cobra.CheckErr(err)
	root.ResetCommands()
	root.AddCommand(initHome, server.StartCmd(newApp, ""))
	cobra.CheckErr(servercmd.Execute(root, "LARKSPURD", ""))
}

func newApp(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
	app, _, err := larkspur.Ordinary(logger, db, cast.ToString(options.Get(flags.FlagHome)),
		append(server.DefaultBaseappOptions(options), baseapp.SetOptimisticExecution())...)
	cobra.CheckErr(err)

	fees := storetypes.NewObjectStoreKey(banktypes.ObjectStoreKey)
	app.MountStores(fees)
	bank := virtualFees{app.BankKeeper.WithObjStoreKey(fees)}
	handler, err := ante.NewAnteHandler(ante.HandlerOptions{AccountKeeper: app.AccountKeeper, BankKeeper: bank, SignModeHandler: app.TxConfig.SignModeHandler()})
	cobra.CheckErr(err)
	app.SetAnteHandler(handler)
	app.SetEndBlocker(func(ctx sdk.Context) (sdk.EndBlock, error) {
		if err := bank.CreditVirtualAccounts(ctx); err != nil {
			return sdk.EndBlock{}, err
		}
		return app.Modules.EndBlock(ctx)
	})

	stores := slices.Collect(maps.Values(app.CommitMultiStore().(*rootmulti.Store).StoreKeysByName()))
	blockexec.Apply(app.BaseApp, options, stores, app.TxConfig.TxDecoder(), func(storetypes.MultiStore) string { return larkspur.Denom })
	cobra.CheckErr(app.LoadLatestVersion())
	return app
}

// virtualFees keeps every transaction from writing the fee collector's balance, on which all would conflict.
type virtualFees struct{ bankkeeper.BaseKeeper }

func (v virtualFees) SendCoinsFromAccountToModule(ctx context.Context, from sdk.AccAddress, to string, fee sdk.Coins) error {
	return v.SendCoinsFromAccountToModuleVirtual(ctx, from, to, fee)
}
