package main

import (
	"encoding/json"

	"cosmossdk.io/core/store"
	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	"cosmossdk.io/x/evidence"
	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	"cosmossdk.io/x/upgrade"
	upgradekeeper "cosmossdk.io/x/upgrade/keeper"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/codec/address"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/x/auth"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/cosmos/cosmos-sdk/x/bank"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	"github.com/cosmos/cosmos-sdk/x/consensus"
	consensuskeeper "github.com/cosmos/cosmos-sdk/x/consensus/keeper"
	"github.com/cosmos/cosmos-sdk/x/distribution"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	"github.com/cosmos/cosmos-sdk/x/genutil"
	"github.com/cosmos/cosmos-sdk/x/gov"
	govkeeper "github.com/cosmos/cosmos-sdk/x/gov/keeper"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	"github.com/cosmos/cosmos-sdk/x/staking"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/evm/ante"
	antetypes "github.com/cosmos/evm/ante/types"
	"github.com/cosmos/evm/encoding"
	"github.com/cosmos/evm/x/feemarket"
	feemarketkeeper "github.com/cosmos/evm/x/feemarket/keeper"
	"github.com/cosmos/evm/x/vm"
	vmkeeper "github.com/cosmos/evm/x/vm/keeper"
	"github.com/cosmos/ibc-go/v10/modules/apps/transfer"
	ibc "github.com/cosmos/ibc-go/v10/modules/core"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/spf13/cast"

	"example.org/changeover/x/changeover/wiring"
)

var (
	moduleAccounts = map[string][]string{
		authtypes.FeeCollectorName:     nil,
		"distribution":                 nil,
		stakingtypes.BondedPoolName:    {authtypes.Burner, authtypes.Staking},
		stakingtypes.NotBondedPoolName: {authtypes.Burner, authtypes.Staking},
		"gov":                          {authtypes.Burner},
		"transfer":                     {authtypes.Minter, authtypes.Burner},
		"evm":                          {authtypes.Minter, authtypes.Burner},
	}
	governance         = authtypes.NewModuleAddress("gov")
	authority          = governance.String()
	accountAddresses   = address.NewBech32Codec(sdk.Bech32PrefixAccAddr)
	operatorAddresses  = address.NewBech32Codec(sdk.Bech32PrefixValAddr)
	consensusAddresses = address.NewBech32Codec(sdk.Bech32PrefixConsAddr)
)

type app struct {
	*baseapp.BaseApp
	encoding.Config
	keys         map[string]*storetypes.KVStoreKey
	modules      *module.Manager
	basics       module.BasicManager
	configurator module.Configurator

	accounts     authkeeper.AccountKeeper
	bank         bankkeeper.BaseKeeper
	staking      *stakingkeeper.Keeper
	distribution distrkeeper.Keeper
	slashing     slashingkeeper.Keeper
	evidence     *evidencekeeper.Keeper
	gov          *govkeeper.Keeper
	consensus    consensuskeeper.Keeper
	upgrade      *upgradekeeper.Keeper
	ibc          *ibckeeper.Keeper
	feeMarket    feemarketkeeper.Keeper
	evm          *vmkeeper.Keeper

	mempool *evmMempool
	pool    *ethPool
	pending *pendingHashes
}

// build returns an application whose state is not loaded yet.
func build(logger log.Logger, db dbm.DB, home string, options ...func(*baseapp.BaseApp)) (*app, *wiring.Changeover, error) {
	a := &app{Config: encoding.MakeConfig(evmChainID)}
	a.BaseApp = baseapp.NewBaseApp("evmchain", logger, db, a.TxConfig.TxDecoder(), options...)
	a.pending = newPendingHashes(func() int64 { return a.CommitMultiStore().LatestVersion() })
	a.SetInterfaceRegistry(a.InterfaceRegistry)
	a.SetTxEncoder(a.TxConfig.TxEncoder())
	a.keys = storetypes.NewKVStoreKeys(authtypes.StoreKey, "bank", "staking", "distribution", "slashing", "evidence",
		"gov", "consensus", "upgrade", "ibc", "transfer", "evm", "feemarket")
	a.MountKVStores(a.keys)
	a.wireKeepers(home)

	// For changeover: the EVM gets this in place of the staking keeper.
	proposers := &wiring.Proposers{Keeper: a.staking}
	a.wireEVM(stakingForEVM(proposers))
	if err := a.wireModules(); err != nil {
		return nil, nil, err
	}
	a.wireHandlers()

	// For changeover: as on any chain, and then Follow.
	changeover, err := wiring.Install(wiring.Config{
		App: a.BaseApp, Codec: a.Codec, Amino: a.Amino, Keys: a.keys, Modules: a.modules, Basics: a.basics, Configurator: a.configurator,
		Staking: a.staking, Distribution: &a.distribution, Slashing: &a.slashing,
		Evidence: a.evidence, Consensus: &a.consensus, Accounts: &a.accounts, Bank: a.bank,
		Upgrade: &wiring.Upgrade{Name: "changeover", Keeper: a.upgrade},
	})
	if err != nil {
		return nil, nil, err
	}
	proposers.Follow(changeover)
	return a, changeover, nil
}

func open(logger log.Logger, db dbm.DB, settings servertypes.AppOptions) servertypes.Application {
	a, changeover, err := build(logger, db, cast.ToString(settings.Get(flags.FlagHome)), server.DefaultBaseappOptions(settings)...)
	exitOn(err)
	a.wireMempool(settings)
	exitOn(changeover.Load()) // for changeover: in place of LoadLatestVersion, and after the mempool's handlers are set
	a.afterLoad()
	return a
}

func (a *app) store(name string) store.KVStoreService { return runtime.NewKVStoreService(a.keys[name]) }

func (a *app) wireKeepers(home string) {
	blocked := map[string]bool{}
	for name := range moduleAccounts {
		blocked[authtypes.NewModuleAddress(name).String()] = name != "gov"
	}
	a.consensus = consensuskeeper.NewKeeper(a.Codec, a.store("consensus"), authority, runtime.EventService{})
	a.SetParamStore(a.consensus.ParamsStore)
	a.upgrade = upgradekeeper.NewKeeper(nil, a.store("upgrade"), a.Codec, home, a.BaseApp, authority)
	a.accounts = authkeeper.NewAccountKeeper(a.Codec, a.store(authtypes.StoreKey), authtypes.ProtoBaseAccount, moduleAccounts,
		accountAddresses, sdk.Bech32PrefixAccAddr, authority)
	a.bank = bankkeeper.NewBaseKeeper(a.Codec, a.store("bank"), a.accounts, blocked, authority, a.Logger())
	a.staking = stakingkeeper.NewKeeper(a.Codec, a.store("staking"), a.accounts, a.bank, authority, operatorAddresses, consensusAddresses)
	a.distribution = distrkeeper.NewKeeper(a.Codec, a.store("distribution"), a.accounts, a.bank, a.staking, authtypes.FeeCollectorName, authority)
	a.slashing = slashingkeeper.NewKeeper(a.Codec, a.Amino, a.store("slashing"), a.staking, authority)
	a.evidence = evidencekeeper.NewKeeper(a.Codec, a.store("evidence"), a.staking, a.slashing, accountAddresses, runtime.ProvideCometInfoService())
	a.staking.SetHooks(stakingtypes.NewMultiStakingHooks(a.distribution.Hooks(), a.slashing.Hooks()))
	a.wireGovAndIBC()
}

func (a *app) wireModules() error {
	tendermint, transfers := ibctm.NewLightClientModule(a.Codec, a.ibc.ClientKeeper.GetStoreProvider()), a.newTransferKeeper()
	a.ibc.ClientKeeper.AddRoute(ibctm.ModuleName, &tendermint)
	a.ibc.SetRouter(porttypes.NewRouter().AddRoute("transfer", transfer.NewIBCModule(transfers)))
	// The order here is that of genesis, and of the start and end of each block.
	a.modules = module.NewManager(
		upgrade.NewAppModule(a.upgrade, accountAddresses),
		auth.NewAppModule(a.Codec, a.accounts, nil, nil),
		bank.NewAppModule(a.Codec, a.bank, a.accounts, nil),
		distribution.NewAppModule(a.Codec, a.distribution, a.accounts, a.bank, a.staking, nil),
		gov.NewAppModule(a.Codec, a.gov, a.accounts, a.bank, nil),
		staking.NewAppModule(a.Codec, a.staking, a.accounts, a.bank, nil),
		slashing.NewAppModule(a.Codec, a.slashing, a.accounts, a.bank, a.staking, nil, a.InterfaceRegistry),
		evidence.NewAppModule(*a.evidence),
		consensus.NewAppModule(a.Codec, a.consensus),
		ibc.NewAppModule(a.ibc),
		ibctm.NewAppModule(tendermint),
		transfer.NewAppModule(transfers),
		feemarket.NewAppModule(a.feeMarket),
		vm.NewAppModule(a.evm, a.accounts, a.bank, accountAddresses),
		genutil.NewAppModule(a.accounts, a.staking, a, a.TxConfig),
	)
	a.basics = module.NewBasicManagerFromManager(a.modules, ownGenesis())
	a.basics.RegisterInterfaces(a.InterfaceRegistry)
	a.basics.RegisterLegacyAminoCodec(a.Amino)
	a.configurator = module.NewConfigurator(a.Codec, a.MsgServiceRouter(), a.GRPCQueryRouter())
	return a.modules.RegisterServices(a.configurator)
}

func (a *app) wireHandlers() {
	a.SetAnteHandler(ante.NewAnteHandler(ante.HandlerOptions{
		Cdc: a.Codec, AccountKeeper: a.accounts, BankKeeper: a.bank, IBCKeeper: a.ibc, FeeMarketKeeper: a.feeMarket, EvmKeeper: a.evm,
		SignModeHandler: a.TxConfig.SignModeHandler(), SigGasConsumer: ante.SigVerificationGasConsumer,
		ExtensionOptionChecker: antetypes.HasDynamicFeeExtensionOption, DynamicFeeChecker: true, PendingTxListener: a.pending.tell,
	}))
	a.SetInitChainer(a.initChain)
	a.SetPreBlocker(func(ctx sdk.Context, _ *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
		return a.modules.PreBlock(ctx)
	})
	a.SetBeginBlocker(a.beginBlock) // for changeover: see miners.go
	a.SetEndBlocker(a.modules.EndBlock)
}

func (a *app) initChain(ctx sdk.Context, req *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	var genesis map[string]json.RawMessage
	if err := json.Unmarshal(req.AppStateBytes, &genesis); err != nil {
		return nil, err
	}
	if err := a.upgrade.SetModuleVersionMap(ctx, a.modules.GetVersionMap()); err != nil {
		return nil, err
	}
	return a.modules.InitGenesis(ctx, a.Codec, genesis)
}
