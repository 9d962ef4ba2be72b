// Package app is an ordinary Cosmos SDK chain with IBC. It knows nothing of changeovers.
package app

import (
	"encoding/json"

	"cosmossdk.io/core/store"
	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	"cosmossdk.io/x/evidence"
	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	"cosmossdk.io/x/tx/signing"
	"cosmossdk.io/x/upgrade"
	upgradekeeper "cosmossdk.io/x/upgrade/keeper"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/address"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/std"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/x/auth"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/cosmos/cosmos-sdk/x/bank"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	"github.com/cosmos/cosmos-sdk/x/consensus"
	consensuskeeper "github.com/cosmos/cosmos-sdk/x/consensus/keeper"
	"github.com/cosmos/cosmos-sdk/x/distribution"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	"github.com/cosmos/cosmos-sdk/x/genutil"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/cosmos/cosmos-sdk/x/gov"
	govkeeper "github.com/cosmos/cosmos-sdk/x/gov/keeper"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	"github.com/cosmos/cosmos-sdk/x/staking"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/grpc"
	"github.com/cosmos/gogoproto/proto"
	"github.com/cosmos/ibc-go/v10/modules/apps/transfer"
	transferkeeper "github.com/cosmos/ibc-go/v10/modules/apps/transfer/keeper"
	ibc "github.com/cosmos/ibc-go/v10/modules/core"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
)

// ModuleAccounts lists the accounts that modules own, and what each may do.
var ModuleAccounts = map[string][]string{
	authtypes.FeeCollectorName:     nil,
	"distribution":                 nil,
	stakingtypes.BondedPoolName:    {authtypes.Burner, authtypes.Staking},
	stakingtypes.NotBondedPoolName: {authtypes.Burner, authtypes.Staking},
	"gov":                          {authtypes.Burner},
	"transfer":                     {authtypes.Minter, authtypes.Burner},
}

var (
	authority          = authtypes.NewModuleAddress("gov").String()
	accountAddresses   = address.NewBech32Codec(sdk.Bech32PrefixAccAddr)
	operatorAddresses  = address.NewBech32Codec(sdk.Bech32PrefixValAddr)
	consensusAddresses = address.NewBech32Codec(sdk.Bech32PrefixConsAddr)
)

// App is the chain's state machine.
type App struct {
	*baseapp.BaseApp
	Codec        codec.Codec
	Amino        *codec.LegacyAmino
	TxConfig     client.TxConfig
	Keys         map[string]*storetypes.KVStoreKey
	Modules      *module.Manager
	Basics       module.BasicManager
	Configurator module.Configurator

	Accounts     authkeeper.AccountKeeper
	Bank         bankkeeper.BaseKeeper
	Staking      *stakingkeeper.Keeper
	Distribution distrkeeper.Keeper
	Slashing     slashingkeeper.Keeper
	Evidence     *evidencekeeper.Keeper
	Gov          *govkeeper.Keeper
	Consensus    consensuskeeper.Keeper
	Upgrade      *upgradekeeper.Keeper
	IBC          *ibckeeper.Keeper
	Transfer     transferkeeper.Keeper
}

// Environment is what a node gives its application.
type Environment struct {
	Log     log.Logger
	DB      dbm.DB
	Home    string
	Options []func(*baseapp.BaseApp)
	// NewConfigurator, if set, takes the place of the SDK's.
	NewConfigurator func(cdc codec.Codec, messages, queries grpc.Server) module.Configurator
}

// New wires the application. Its state is not loaded yet.
func New(env Environment, moduleAccounts map[string][]string) *App {
	registry, err := codectypes.NewInterfaceRegistryWithOptions(codectypes.InterfaceRegistryOptions{
		ProtoFiles:     proto.HybridResolver,
		SigningOptions: signing.Options{AddressCodec: accountAddresses, ValidatorAddressCodec: operatorAddresses},
	})
	must(err)
	a := &App{Codec: codec.NewProtoCodec(registry), Amino: codec.NewLegacyAmino()}
	std.RegisterInterfaces(registry)
	std.RegisterLegacyAminoCodec(a.Amino)
	a.TxConfig = authtx.NewTxConfig(a.Codec, authtx.DefaultSignModes)
	a.BaseApp = baseapp.NewBaseApp("adopter", env.Log, env.DB, a.TxConfig.TxDecoder(), env.Options...)
	a.SetInterfaceRegistry(registry)
	a.Keys = storetypes.NewKVStoreKeys(authtypes.StoreKey, "bank", "staking", "distribution", "slashing", "evidence",
		"gov", "consensus", "upgrade", "ibc", "transfer")
	a.MountKVStores(a.Keys)
	a.wireKeepers(env.Home, moduleAccounts)
	if env.NewConfigurator == nil {
		env.NewConfigurator = module.NewConfigurator
	}
	a.Configurator = env.NewConfigurator(a.Codec, a.MsgServiceRouter(), a.GRPCQueryRouter())
	a.wireModules()

	anteHandler, err := ante.NewAnteHandler(ante.HandlerOptions{
		AccountKeeper: a.Accounts, BankKeeper: a.Bank, SignModeHandler: a.TxConfig.SignModeHandler(),
	})
	must(err)
	a.SetAnteHandler(anteHandler)
	a.SetInitChainer(a.initChain)
	a.SetPreBlocker(func(ctx sdk.Context, _ *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
		return a.Modules.PreBlock(ctx)
	})
	a.SetBeginBlocker(a.Modules.BeginBlock)
	a.SetEndBlocker(a.Modules.EndBlock)
	return a
}

func (a *App) wireKeepers(home string, moduleAccounts map[string][]string) {
	store := func(name string) store.KVStoreService { return runtime.NewKVStoreService(a.Keys[name]) }
	blocked := map[string]bool{}
	for name := range ModuleAccounts {
		blocked[authtypes.NewModuleAddress(name).String()] = name != "gov"
	}
	a.Consensus = consensuskeeper.NewKeeper(a.Codec, store("consensus"), authority, runtime.EventService{})
	a.SetParamStore(a.Consensus.ParamsStore)
	a.Upgrade = upgradekeeper.NewKeeper(nil, store("upgrade"), a.Codec, home, a.BaseApp, authority)
	a.Accounts = authkeeper.NewAccountKeeper(a.Codec, store(authtypes.StoreKey), authtypes.ProtoBaseAccount, moduleAccounts,
		accountAddresses, sdk.Bech32PrefixAccAddr, authority)
	a.Bank = bankkeeper.NewBaseKeeper(a.Codec, store("bank"), a.Accounts, blocked, authority, a.Logger())
	a.Staking = stakingkeeper.NewKeeper(a.Codec, store("staking"), a.Accounts, a.Bank, authority, operatorAddresses, consensusAddresses)
	a.Distribution = distrkeeper.NewKeeper(a.Codec, store("distribution"), a.Accounts, a.Bank, a.Staking, authtypes.FeeCollectorName, authority)
	a.Slashing = slashingkeeper.NewKeeper(a.Codec, a.Amino, store("slashing"), a.Staking, authority)
	a.Evidence = evidencekeeper.NewKeeper(a.Codec, store("evidence"), a.Staking, a.Slashing, accountAddresses, runtime.ProvideCometInfoService())
	a.Staking.SetHooks(stakingtypes.NewMultiStakingHooks(a.Distribution.Hooks(), a.Slashing.Hooks()))
	a.Gov = govkeeper.NewKeeper(a.Codec, store("gov"), a.Accounts, a.Bank, a.Staking, a.Distribution,
		a.MsgServiceRouter(), govtypes.DefaultConfig(), authority)
	a.IBC = ibckeeper.NewKeeper(a.Codec, store("ibc"), nil, a.Upgrade, authority)
	a.Transfer = transferkeeper.NewKeeper(a.Codec, store("transfer"), nil, a.IBC.ChannelKeeper, a.IBC.ChannelKeeper,
		a.MsgServiceRouter(), a.Accounts, a.Bank, authority)
	a.IBC.SetRouter(porttypes.NewRouter().AddRoute("transfer", transfer.NewIBCModule(a.Transfer)))
}

func (a *App) wireModules() {
	tendermint := ibctm.NewLightClientModule(a.Codec, a.IBC.ClientKeeper.GetStoreProvider())
	a.IBC.ClientKeeper.AddRoute(ibctm.ModuleName, &tendermint)
	// The order here is that of genesis, and of the start and end of each block.
	a.Modules = module.NewManager(
		auth.NewAppModule(a.Codec, a.Accounts, nil, nil),
		bank.NewAppModule(a.Codec, a.Bank, a.Accounts, nil),
		distribution.NewAppModule(a.Codec, a.Distribution, a.Accounts, a.Bank, a.Staking, nil),
		gov.NewAppModule(a.Codec, a.Gov, a.Accounts, a.Bank, nil),
		staking.NewAppModule(a.Codec, a.Staking, a.Accounts, a.Bank, nil),
		slashing.NewAppModule(a.Codec, a.Slashing, a.Accounts, a.Bank, a.Staking, nil, a.Codec.InterfaceRegistry()),
		evidence.NewAppModule(*a.Evidence),
		consensus.NewAppModule(a.Codec, a.Consensus),
		upgrade.NewAppModule(a.Upgrade, accountAddresses),
		ibc.NewAppModule(a.IBC),
		ibctm.NewAppModule(tendermint),
		transfer.NewAppModule(a.Transfer),
		genutil.NewAppModule(a.Accounts, a.Staking, a, a.TxConfig),
	)
	a.Basics = module.NewBasicManagerFromManager(a.Modules, map[string]module.AppModuleBasic{
		genutiltypes.ModuleName: genutil.NewAppModuleBasic(genutiltypes.DefaultMessageValidator),
	})
	a.Basics.RegisterInterfaces(a.Codec.InterfaceRegistry())
	a.Basics.RegisterLegacyAminoCodec(a.Amino)
	must(a.Modules.RegisterServices(a.Configurator))
}

func (a *App) initChain(ctx sdk.Context, req *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	var genesis map[string]json.RawMessage
	if err := json.Unmarshal(req.AppStateBytes, &genesis); err != nil {
		return nil, err
	}
	if err := a.Upgrade.SetModuleVersionMap(ctx, a.Modules.GetVersionMap()); err != nil {
		return nil, err
	}
	return a.Modules.InitGenesis(ctx, a.Codec, genesis)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
