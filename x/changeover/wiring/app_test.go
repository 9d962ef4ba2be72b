package wiring_test

import (
	"errors"

	"cosmossdk.io/core/store"
	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	"cosmossdk.io/x/evidence"
	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec/address"
	"github.com/cosmos/cosmos-sdk/runtime"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/types/module/testutil"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	consensuskeeper "github.com/cosmos/cosmos-sdk/x/consensus/keeper"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"

	"example.org/changeover/internal/compat/modules"
	"example.org/changeover/x/changeover/wiring"
)

// application is the least that Install accepts.
type application struct {
	*baseapp.BaseApp
	testutil.TestEncodingConfig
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
	Consensus    consensuskeeper.Keeper
}

func newApp() *application { return newAppOn(dbm.NewMemDB()) }

func newAppOn(db dbm.DB) *application {
	a := &application{TestEncodingConfig: testutil.MakeTestEncodingConfig()}
	a.BaseApp = baseapp.NewBaseApp("example", log.NewNopLogger(), db, a.TxConfig.TxDecoder())
	a.SetInterfaceRegistry(a.InterfaceRegistry)
	a.Keys = storetypes.NewKVStoreKeys("acc", "bank", "staking", "distribution", "slashing", "evidence", "consensus")
	a.MountKVStores(a.Keys)

	kv := func(name string) store.KVStoreService { return runtime.NewKVStoreService(a.Keys[name]) }
	gov, addresses := authtypes.NewModuleAddress("gov").String(), address.NewBech32Codec(sdk.Bech32PrefixAccAddr)
	accounts := modules.WithStakingAccounts(map[string][]string{"distribution": nil})
	a.Consensus = consensuskeeper.NewKeeper(a.Codec, kv("consensus"), gov, runtime.EventService{})
	a.Accounts = authkeeper.NewAccountKeeper(a.Codec, kv("acc"), authtypes.ProtoBaseAccount, accounts, addresses, sdk.Bech32PrefixAccAddr, gov)
	a.Bank = bankkeeper.NewBaseKeeper(a.Codec, kv("bank"), a.Accounts, nil, gov, a.Logger())
	a.Staking = stakingkeeper.NewKeeper(a.Codec, kv("staking"), a.Accounts, a.Bank, gov,
		address.NewBech32Codec(sdk.Bech32PrefixValAddr), address.NewBech32Codec(sdk.Bech32PrefixConsAddr))
	a.Distribution = distrkeeper.NewKeeper(a.Codec, kv("distribution"), a.Accounts, a.Bank, a.Staking, authtypes.FeeCollectorName, gov)
	a.Slashing = slashingkeeper.NewKeeper(a.Codec, a.Amino, kv("slashing"), a.Staking, gov)
	a.Evidence = evidencekeeper.NewKeeper(a.Codec, kv("evidence"), a.Staking, a.Slashing, addresses, runtime.ProvideCometInfoService())

	stock := modules.Base{Codec: a.Codec, Accounts: a.Accounts, Balances: a.Bank, Stake: a.Staking}
	a.Modules = module.NewManager(stock.Distribution(a.Distribution), stock.Staking(), stock.Slashing(a.Slashing), evidence.NewAppModule(*a.Evidence))
	a.Basics = module.NewBasicManagerFromManager(a.Modules, nil)
	a.Configurator = wiring.NewConfigurator(a.Codec, a.MsgServiceRouter(), a.GRPCQueryRouter())
	a.SetAnteHandler(sdk.ChainAnteDecorators(ante.NewValidateBasicDecorator()))
	a.SetInitChainer(func(sdk.Context, *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
		return nil, errors.ErrUnsupported
	})
	a.SetBeginBlocker(a.Modules.BeginBlock)
	a.SetEndBlocker(a.Modules.EndBlock)
	return a
}
