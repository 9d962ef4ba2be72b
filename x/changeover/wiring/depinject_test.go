package wiring_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	runtimev1 "cosmossdk.io/api/cosmos/app/runtime/v1alpha1"
	appv1 "cosmossdk.io/api/cosmos/app/v1alpha1"
	authv1 "cosmossdk.io/api/cosmos/auth/module/v1"
	bankv1 "cosmossdk.io/api/cosmos/bank/module/v1"
	consensusv1 "cosmossdk.io/api/cosmos/consensus/module/v1"
	distributionv1 "cosmossdk.io/api/cosmos/distribution/module/v1"
	evidencev1 "cosmossdk.io/api/cosmos/evidence/module/v1"
	slashingv1 "cosmossdk.io/api/cosmos/slashing/module/v1"
	stakingv1 "cosmossdk.io/api/cosmos/staking/module/v1"
	txv1 "cosmossdk.io/api/cosmos/tx/config/v1"
	upgradev1 "cosmossdk.io/api/cosmos/upgrade/module/v1"
	"cosmossdk.io/depinject"
	"cosmossdk.io/depinject/appconfig"
	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	_ "cosmossdk.io/x/upgrade"
	upgradekeeper "cosmossdk.io/x/upgrade/keeper"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/testutil/sims"
	sdk "github.com/cosmos/cosmos-sdk/types"
	_ "github.com/cosmos/cosmos-sdk/x/auth"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	_ "github.com/cosmos/cosmos-sdk/x/auth/tx/config"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	_ "github.com/cosmos/cosmos-sdk/x/bank"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	_ "github.com/cosmos/cosmos-sdk/x/consensus"
	"github.com/cosmos/gogoproto/proto"
	ibc "github.com/cosmos/ibc-go/v10/modules/core"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/x/changeover/changeovertest"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/withprovider"
)

// injected is an application that is built with depinject, and adds IBC by hand as such applications do.
type injected struct {
	*runtime.App
	codec      codec.Codec
	upgrade    *upgradekeeper.Keeper
	changeover *wiring.Changeover
}

func injectedConfig(adopted bool) depinject.Config {
	order := []string{"upgrade", "auth", "bank", "distribution", "staking", "slashing", "evidence", "ibc"}
	staked := []string{"burner", "staking"}
	modules := map[string]proto.Message{
		"auth": &authv1.Module{Bech32Prefix: "cosmos", ModuleAccountPermissions: []*authv1.ModuleAccountPermission{
			{Account: "fee_collector"}, {Account: "distribution"}, {Account: "transfer"},
			{Account: "bonded_tokens_pool", Permissions: staked}, {Account: "not_bonded_tokens_pool", Permissions: staked},
			{Account: "key_rotation_fee_pool", Permissions: []string{"burner"}}, // from SDK 0.55 on
			{Account: providertypes.LocalRewardsAccount}, {Account: providertypes.ProviderRewardsAccount},
		}},
		"bank":    &bankv1.Module{BlockedModuleAccountsOverride: []string{"distribution"}},
		"staking": &stakingv1.Module{Authority: "council"}, "slashing": &slashingv1.Module{}, "distribution": &distributionv1.Module{}, "evidence": &evidencev1.Module{},
		"consensus": &consensusv1.Module{}, "upgrade": &upgradev1.Module{}, "tx": &txv1.Config{},
	}
	if adopted {
		order = slices.Insert(order, 0, wiring.ModuleName) // where it would not work
		modules[wiring.ModuleName] = &wiring.ModuleConfig{Upgrade: "changeover"}
	}
	modules["runtime"] = &runtimev1.Module{AppName: "injected", PreBlockers: []string{"upgrade", "auth"}, BeginBlockers: order, EndBlockers: order, InitGenesis: order}
	var config appv1.Config
	for name, module := range modules {
		config.Modules = append(config.Modules, &appv1.ModuleConfig{Name: name, Config: appconfig.WrapAny(module)})
	}
	return appconfig.Compose(&config)
}

func inject(t *testing.T, adopted bool, db dbm.DB, options servertypes.AppOptions, baseOptions ...func(*baseapp.BaseApp)) *injected {
	var (
		a        injected
		builder  *runtime.AppBuilder
		accounts authkeeper.AccountKeeper
		bank     bankkeeper.Keeper
	)
	wanted := []any{&builder, &a.codec, &a.upgrade, &accounts, &bank}
	if adopted {
		wanted = append(wanted, &a.changeover)
	}
	require.NoError(t, depinject.Inject(depinject.Configs(injectedConfig(adopted), depinject.Supply(log.NewNopLogger(), options)), wanted...))
	a.App = buildApp(builder, db, baseOptions...)

	keys, gov := storetypes.NewKVStoreKeys("ibc", "transfer"), authtypes.NewModuleAddress("gov").String()
	require.NoError(t, a.RegisterStores(keys["ibc"], keys["transfer"]))
	core, transfer := a.ibcKeepers(runtime.NewKVStoreService(keys["ibc"]), runtime.NewKVStoreService(keys["transfer"]), accounts, bank, gov)
	core.SetRouter(porttypes.NewRouter())
	require.NoError(t, a.RegisterModules(ibc.NewAppModule(core)))
	a.upgrade.SetInitVersionMap(a.ModuleManager.GetVersionMap())
	if !adopted {
		require.NoError(t, a.Load(true))
		return &a
	}
	a.changeover.SetProvider(&withprovider.Provider{IBC: core, Transfer: transfer})
	require.NoError(t, a.changeover.Load())
	return &a
}

func TestAnInjectedApplicationWithAProviderConforms(t *testing.T) {
	var a *injected
	changeovertest.Run(t, cosmos.Creator(func(_ log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
		a = inject(t, true, db, options, server.DefaultBaseappOptions(options)...)
		return a
	}))
	versions, err := a.upgrade.GetModuleVersionMap(a.NewUncachedContext(false, cmtproto.Header{}))
	require.NoError(t, err)
	require.Contains(t, versions, providertypes.ModuleName, "or the next upgrade would begin that module again")
}

func TestAnInjectedApplicationTakesTheModuleInAnUpgrade(t *testing.T) {
	db, home, key := dbm.NewMemDB(), sims.NewAppOptionsWithFlagHome(t.TempDir()), ed25519.GenPrivKey().PubKey()
	block := func(a *injected) error {
		result, err := a.FinalizeBlock(&abci.RequestFinalizeBlock{Height: a.LastBlockHeight() + 1, Time: time.Now()})
		if err == nil {
			require.Empty(t, result.ValidatorUpdates)
			_, err = a.Commit()
		}
		return err
	}
	before := inject(t, false, db, home)
	genesis, err := sims.GenesisStateWithValSet(before.codec, before.DefaultGenesis(), cmttypes.NewValidatorSet([]*cmttypes.Validator{cmttypes.NewValidator(key, 1)}),
		[]authtypes.GenesisAccount{authtypes.NewBaseAccountWithAddress(sdk.AccAddress(key.Address()))})
	require.NoError(t, err)
	encoded, err := json.Marshal(genesis)
	require.NoError(t, err)
	_, err = before.InitChain(&abci.RequestInitChain{AppStateBytes: encoded, ConsensusParams: sims.DefaultConsensusParams})
	require.NoError(t, err)
	require.NoError(t, block(before))
	require.NoError(t, before.upgrade.ScheduleUpgrade(before.NewUncachedContext(false, cmtproto.Header{}), upgradetypes.Plan{Name: "changeover", Height: 3}))
	require.NoError(t, block(before))
	require.ErrorContains(t, block(before), "NEEDED")

	after := inject(t, true, db, home)
	_, err = after.changeover.ValidatorStore().GetPubKeyByConsAddr(after.NewContext(true), key.Address().Bytes())
	require.NoError(t, err, "the upgrade's block is proposed before the module has any state")
	require.NoError(t, block(after))
	require.NoError(t, block(after))
	validators, err := after.changeover.GenesisValidators(after.NewUncachedContext(false, cmtproto.Header{}))
	require.NoError(t, err)
	require.Equal(t, []cmttypes.GenesisValidator{{Address: key.Address(), PubKey: key, Power: 1}}, validators)
}
