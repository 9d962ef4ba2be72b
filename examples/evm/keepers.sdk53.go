package main

import (
	"io"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client"
	nodeservice "github.com/cosmos/cosmos-sdk/client/grpc/node"
	"github.com/cosmos/cosmos-sdk/server/config"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	govkeeper "github.com/cosmos/cosmos-sdk/x/gov/keeper"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	feemarketkeeper "github.com/cosmos/evm/x/feemarket/keeper"
	feemarkettypes "github.com/cosmos/evm/x/feemarket/types"
	vmkeeper "github.com/cosmos/evm/x/vm/keeper"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	transferkeeper "github.com/cosmos/ibc-go/v10/modules/apps/transfer/keeper"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"
	ethvm "github.com/ethereum/go-ethereum/core/vm"

	"example.org/changeover/x/changeover/wiring"
)

// For changeover: cosmos/evm v0.6 needs the raw form. Tests put flawed keepers here.
var stakingForEVM = func(p *wiring.Proposers) vmtypes.StakingKeeper { return p.Raw() }

func newApp(logger log.Logger, db dbm.DB, _ io.Writer, settings servertypes.AppOptions) servertypes.Application {
	return open(logger, db, settings)
}

func (a *app) wireGovAndIBC() {
	a.gov = govkeeper.NewKeeper(a.Codec, a.store("gov"), a.accounts, a.bank, a.staking, a.distribution, a.MsgServiceRouter(), govtypes.DefaultConfig(), authority)
	a.ibc = ibckeeper.NewKeeper(a.Codec, a.store("ibc"), nil, a.upgrade, authority)
}

func (a *app) newTransferKeeper() transferkeeper.Keeper {
	return transferkeeper.NewKeeper(a.Codec, a.store("transfer"), nil, a.ibc.ChannelKeeper, a.ibc.ChannelKeeper, a.MsgServiceRouter(), a.accounts, a.bank, authority)
}

func (a *app) wireEVM(staking vmtypes.StakingKeeper) {
	scratch := storetypes.NewTransientStoreKeys(vmtypes.TransientKey, feemarkettypes.TransientKey)
	a.MountTransientStores(scratch)
	a.feeMarket = feemarketkeeper.NewKeeper(a.Codec, governance, a.keys["feemarket"], scratch[feemarkettypes.TransientKey])
	a.evm = vmkeeper.NewKeeper(a.Codec, a.keys["evm"], scratch[vmtypes.TransientKey], a.keys, governance,
		a.accounts, a.bank, staking, a.feeMarket, &a.consensus, nil, evmChainID, "").WithStaticPrecompiles(ethvm.PrecompiledContractsPrague)
}

func (*app) afterLoad() {}

func (a *app) RegisterNodeService(ctx client.Context, cfg config.Config) {
	nodeservice.RegisterNodeService(ctx, a.GRPCQueryRouter(), cfg)
}
