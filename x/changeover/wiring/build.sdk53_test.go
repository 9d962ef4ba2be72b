package wiring_test

import (
	"cosmossdk.io/core/store"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/runtime"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	transferkeeper "github.com/cosmos/ibc-go/v10/modules/apps/transfer/keeper"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"
)

func buildApp(builder *runtime.AppBuilder, db dbm.DB, options ...func(*baseapp.BaseApp)) *runtime.App {
	return builder.Build(db, nil, options...)
}

func (a *injected) ibcKeepers(
	coreStore, transferStore store.KVStoreService, accounts authkeeper.AccountKeeper, bank bankkeeper.Keeper, gov string,
) (*ibckeeper.Keeper, *transferkeeper.Keeper) {
	core := ibckeeper.NewKeeper(a.codec, coreStore, nil, a.upgrade, gov)
	return core, new(transferkeeper.NewKeeper(a.codec, transferStore, nil, core.ChannelKeeper, core.ChannelKeeper, a.MsgServiceRouter(), accounts, bank, gov))
}
