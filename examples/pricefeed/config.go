package main

import (
	runtimev1 "cosmossdk.io/api/cosmos/app/runtime/v1alpha1"
	appv1 "cosmossdk.io/api/cosmos/app/v1alpha1"
	authv1 "cosmossdk.io/api/cosmos/auth/module/v1"
	bankv1 "cosmossdk.io/api/cosmos/bank/module/v1"
	consensusv1 "cosmossdk.io/api/cosmos/consensus/module/v1"
	distributionv1 "cosmossdk.io/api/cosmos/distribution/module/v1"
	evidencev1 "cosmossdk.io/api/cosmos/evidence/module/v1"
	genutilv1 "cosmossdk.io/api/cosmos/genutil/module/v1"
	govv1 "cosmossdk.io/api/cosmos/gov/module/v1"
	mintv1 "cosmossdk.io/api/cosmos/mint/module/v1"
	slashingv1 "cosmossdk.io/api/cosmos/slashing/module/v1"
	stakingv1 "cosmossdk.io/api/cosmos/staking/module/v1"
	txv1 "cosmossdk.io/api/cosmos/tx/config/v1"
	upgradev1 "cosmossdk.io/api/cosmos/upgrade/module/v1"
	"cosmossdk.io/depinject"
	"cosmossdk.io/depinject/appconfig"
	_ "cosmossdk.io/x/evidence" // each of these registers its module
	_ "cosmossdk.io/x/upgrade"
	"github.com/cosmos/cosmos-sdk/types/module"
	_ "github.com/cosmos/cosmos-sdk/x/auth"
	_ "github.com/cosmos/cosmos-sdk/x/auth/tx/config"
	_ "github.com/cosmos/cosmos-sdk/x/bank"
	_ "github.com/cosmos/cosmos-sdk/x/consensus"
	_ "github.com/cosmos/cosmos-sdk/x/distribution"
	"github.com/cosmos/cosmos-sdk/x/genutil"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	_ "github.com/cosmos/cosmos-sdk/x/gov"
	_ "github.com/cosmos/cosmos-sdk/x/mint"
	_ "github.com/cosmos/cosmos-sdk/x/slashing"

	"example.org/changeover/x/changeover/wiring"
)

func appConfig() depinject.Config {
	modules := []*appv1.ModuleConfig{
		{Name: "runtime", Config: appconfig.WrapAny(&runtimev1.Module{
			AppName:     "pricefeed",
			PreBlockers: []string{"upgrade", "auth"},
			// For changeover: its name is in these three orders.
			BeginBlockers: order("mint", "distribution", "protocolpool", "slashing", "evidence", "staking", wiring.ModuleName),
			EndBlockers:   order("bank", "gov", "staking", "protocolpool", wiring.ModuleName),
			InitGenesis: order(
				"auth", "bank", "distribution", "staking", "slashing", "gov", "mint", "genutil", "evidence", "upgrade", "protocolpool", wiring.ModuleName,
			),
			OverrideStoreKeys: []*runtimev1.StoreKeyConfig{{ModuleName: "auth", KvStoreKey: "acc"}},
		})},
		{Name: "auth", Config: appconfig.WrapAny(&authv1.Module{Bech32Prefix: prefix, ModuleAccountPermissions: append([]*authv1.ModuleAccountPermission{
			{Account: "fee_collector"},
			{Account: "distribution"},
			{Account: "mint", Permissions: []string{"minter"}},
			{Account: "gov", Permissions: []string{"burner"}},
			{Account: "bonded_tokens_pool", Permissions: []string{"burner", "staking"}},
			{Account: "not_bonded_tokens_pool", Permissions: []string{"burner", "staking"}},
		}, moreAccounts...)})},
		{Name: "bank", Config: appconfig.WrapAny(&bankv1.Module{})},
		{Name: "staking", Config: appconfig.WrapAny(&stakingv1.Module{})},
		{Name: "slashing", Config: appconfig.WrapAny(&slashingv1.Module{})},
		{Name: "distribution", Config: appconfig.WrapAny(&distributionv1.Module{})},
		{Name: "evidence", Config: appconfig.WrapAny(&evidencev1.Module{})},
		{Name: "mint", Config: appconfig.WrapAny(&mintv1.Module{})},
		{Name: "gov", Config: appconfig.WrapAny(&govv1.Module{})},
		{Name: "consensus", Config: appconfig.WrapAny(&consensusv1.Module{})},
		{Name: "upgrade", Config: appconfig.WrapAny(&upgradev1.Module{})},
		{Name: "genutil", Config: appconfig.WrapAny(&genutilv1.Module{})},
		{Name: "tx", Config: appconfig.WrapAny(&txv1.Config{})},
		// For changeover: its config.
		{Name: wiring.ModuleName, Config: appconfig.WrapAny(&wiring.ModuleConfig{Upgrade: "changeover"})},
	}
	return depinject.Configs(
		appconfig.Compose(&appv1.Config{Modules: append(modules, moreModules...)}),
		depinject.Supply(map[string]module.AppModuleBasic{"genutil": genutil.NewAppModuleBasic(genutiltypes.DefaultMessageValidator)}))
}
