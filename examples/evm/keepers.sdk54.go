//go:build ignore

package main

import (
	storetypes "cosmossdk.io/store/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cosmos/cosmos-sdk/baseapp/txnrunner"
	"github.com/cosmos/cosmos-sdk/client"
	nodeservice "github.com/cosmos/cosmos-sdk/client/grpc/node"
	"github.com/cosmos/cosmos-sdk/server/config"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	authante "github.com/cosmos/cosmos-sdk/x/auth/ante"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govkeeper "github.com/cosmos/cosmos-sdk/x/gov/keeper"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	feemarketkeeper "github.com/cosmos/evm/x/feemarket/keeper"
	"github.com/cosmos/evm/x/vm"
	vmkeeper "github.com/cosmos/evm/x/vm/keeper"
	"github.com/cosmos/evm/x/vm/runner"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	transferkeeper "github.com/cosmos/ibc-go/v10/modules/apps/transfer/keeper"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"
	ethvm "github.com/ethereum/go-ethereum/core/vm"

	"example.org/changeover/x/changeover/wiring"
)

// Tests put flawed keepers here.
var stakingForEVM = func(p *wiring.Proposers) vmtypes.StakingKeeper { return p }

var newApp servertypes.AppCreator = open

func (a *app) wireGovAndIBC() {
	a.gov = govkeeper.NewKeeper(a.Codec, a.store("gov"), a.accounts, a.bank, a.distribution, a.MsgServiceRouter(), govtypes.DefaultConfig(), authority,
		govkeeper.NewDefaultCalculateVoteResultsAndVotingPower(a.staking))
	a.ibc = ibckeeper.NewKeeper(a.Codec, a.store("ibc"), a.upgrade, authority)
}

func (a *app) newTransferKeeper() *transferkeeper.Keeper {
	return transferkeeper.NewKeeper(a.Codec, accountAddresses, a.store("transfer"), a.ibc.ChannelKeeper, a.MsgServiceRouter(), a.accounts, a.bank, authority)
}

func (a *app) wireEVM(staking vmtypes.StakingKeeper) {
	scratch := storetypes.NewObjectStoreKeys(vmtypes.ObjectKey)
	a.MountObjectStores(scratch)
	stores := []storetypes.StoreKey{scratch[vmtypes.ObjectKey]}
	for _, key := range a.keys {
		stores = append(stores, key)
	}
	a.feeMarket = feemarketkeeper.NewKeeper(a.Codec, governance, a.keys["feemarket"])
	a.evm = vmkeeper.NewKeeper(a.Codec, a.keys["evm"], scratch[vmtypes.ObjectKey], stores, governance,
		a.accounts, a.bank, staking, a.feeMarket, &a.consensus, nil, evmChainID, "").WithStaticPrecompiles(ethvm.PrecompiledContractsPrague)
	authante.FeeRecipientModule = authtypes.FeeCollectorName // which is otherwise unset until the first Cosmos transaction
	runner.SetRunner(a.BaseApp, txnrunner.NewDefaultRunner(a.TxDecode))
}

// afterLoad sets the EVM's globals, which a query may need before the first block does.
func (a *app) afterLoad() {
	a.modules.Modules["evm"].(vm.AppModule).HydrateGlobals(a.NewContextLegacy(true, cmtproto.Header{Height: a.LastBlockHeight()}))
}

func (a *app) RegisterNodeService(ctx client.Context, cfg config.Config) {
	nodeservice.RegisterNodeService(ctx, a.GRPCQueryRouter(), cfg, a.CommitMultiStore().EarliestVersion)
}
