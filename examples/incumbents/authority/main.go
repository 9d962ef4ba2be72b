// Authority is a proof-of-authority chain with no staking, distribution, slashing, evidence or governance. It is built with depinject.
// It starts on its own module, poa, and can hand over to a list, to a source that it defines itself, and back.
package main

import (
	"errors"
	"time"

	runtimev1 "cosmossdk.io/api/cosmos/app/runtime/v1alpha1"
	appv1 "cosmossdk.io/api/cosmos/app/v1alpha1"
	authv1 "cosmossdk.io/api/cosmos/auth/module/v1"
	bankv1 "cosmossdk.io/api/cosmos/bank/module/v1"
	consensusv1 "cosmossdk.io/api/cosmos/consensus/module/v1"
	txv1 "cosmossdk.io/api/cosmos/tx/config/v1"
	"cosmossdk.io/depinject"
	"cosmossdk.io/depinject/appconfig"
	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/runtime"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	_ "github.com/cosmos/cosmos-sdk/x/auth" // each of these registers its module
	_ "github.com/cosmos/cosmos-sdk/x/auth/tx/config"
	_ "github.com/cosmos/cosmos-sdk/x/bank"
	_ "github.com/cosmos/cosmos-sdk/x/consensus"
	"github.com/spf13/cast"

	"incumbents/authority/poa"
	"incumbents/authority/rota"
	"incumbents/daemon"

	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// unbondingPeriod is what the chain has told light clients to go by.
const unbondingPeriod = 14 * 24 * time.Hour

func main() { daemon.Open(open).Main() }

func open(logger log.Logger, db dbm.DB, settings servertypes.AppOptions, options ...func(*baseapp.BaseApp)) (daemon.Chain, error) {
	chain, changeover, err := build(logger, db, settings, options...)
	if err != nil {
		return chain, err
	}
	changeover.SetIncumbent(poaSource(chain))
	changeover.SetSources(rota.Extension{})
	return chain, changeover.Load()
}

func poaSource(chain daemon.Chain) *wiring.ModuleSource {
	module := chain.Modules.Modules[poa.ModuleName].(poa.Module)
	return &wiring.ModuleSource{
		Name:       poa.ModuleName,
		Current:    module.Validators,
		Identities: namesIn(module),
		Liability:  func(sdk.Context) (time.Duration, error) { return unbondingPeriod, nil },
		Voters:     []string{poa.ModuleName},
		LeavesFees: true,
	}
}

// namesIn lets explorers show who signs.
func namesIn(module poa.Module) func(sdk.Context) (types.Identities, error) {
	return func(ctx sdk.Context) (types.Identities, error) {
		who := types.Identities{}
		return who, module.Names.Walk(ctx, nil, func(address []byte, name string) (stop bool, _ error) {
			who[types.AddressOf(address)] = types.Identity{Name: name}
			return false, nil
		})
	}
}

func build(logger log.Logger, db dbm.DB, settings servertypes.AppOptions, options ...func(*baseapp.BaseApp)) (chain daemon.Chain, changeover *wiring.Changeover, _ error) {
	var builder *runtime.AppBuilder
	authority := cast.ToString(settings.Get(daemon.Authority))
	err := depinject.Inject(depinject.Configs(appConfig(authority), depinject.Supply(logger)),
		&builder, &changeover, &chain.Codec, &chain.Amino, &chain.TxConfig, &chain.Basics)
	if err != nil {
		return chain, nil, err
	}
	app, key := builder.Build(db, nil, options...), storetypes.NewKVStoreKey(poa.ModuleName)
	chain.App, chain.Modules = app, app.ModuleManager
	return chain, changeover, errors.Join(app.RegisterStores(key), app.RegisterModules(poa.New(chain.Codec, runtime.NewKVStoreService(key), authority)))
}

func appConfig(authority string) depinject.Config {
	return appconfig.Compose(&appv1.Config{Modules: []*appv1.ModuleConfig{
		{Name: "runtime", Config: appconfig.WrapAny(&runtimev1.Module{
			AppName:           "authority",
			PreBlockers:       []string{"auth"},
			BeginBlockers:     []string{poa.ModuleName, wiring.ModuleName},
			EndBlockers:       []string{"bank", poa.ModuleName, wiring.ModuleName},
			InitGenesis:       []string{"auth", "bank", poa.ModuleName, wiring.ModuleName},
			OverrideStoreKeys: []*runtimev1.StoreKeyConfig{{ModuleName: "auth", KvStoreKey: "acc"}},
		})},
		{Name: "auth", Config: appconfig.WrapAny(&authv1.Module{
			Bech32Prefix: sdk.Bech32MainPrefix, ModuleAccountPermissions: []*authv1.ModuleAccountPermission{{Account: "fee_collector"}, {Account: "treasury"}},
		})},
		{Name: "bank", Config: appconfig.WrapAny(&bankv1.Module{})},
		{Name: "consensus", Config: appconfig.WrapAny(&consensusv1.Module{Authority: authority})},
		{Name: "tx", Config: appconfig.WrapAny(&txv1.Config{})},
		{Name: wiring.ModuleName, Config: appconfig.WrapAny(&wiring.ModuleConfig{Authority: authority, Treasury: "treasury"})},
	}})
}
