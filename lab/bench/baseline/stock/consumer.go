package stock

import (
	"context"
	"os"
	"path/filepath"

	storetypes "cosmossdk.io/store/types"
	"cosmossdk.io/x/evidence"
	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	evidencetypes "cosmossdk.io/x/evidence/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	paramstypes "github.com/cosmos/cosmos-sdk/x/params/types"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	consumerante "github.com/cosmos/interchain-security/v7/app/consumer/ante"
	"github.com/cosmos/interchain-security/v7/x/ccv/consumer"
	consumerkeeper "github.com/cosmos/interchain-security/v7/x/ccv/consumer/keeper"
	consumertypes "github.com/cosmos/interchain-security/v7/x/ccv/consumer/types"
	democracydistr "github.com/cosmos/interchain-security/v7/x/ccv/democracy/distribution"
	democracystaking "github.com/cosmos/interchain-security/v7/x/ccv/democracy/staking"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/internal/larkspur"
)

// UpgradeName is that of the upgrade whose block returns the hub's set.
const UpgradeName = "sovereign-changeover"

// GenesisFile is where an operator pastes what the hub gives as the consumer's genesis.
func GenesisFile(home string) string { return filepath.Join(home, "config", "ccv.json") }

// Consumer is the release with ICS's consumer and democracy modules, wired as its example application has them.
func Consumer(env Environment) (*larkspur.App, error) {
	app, configurator, err := larkspur.Ordinary(env.Log, env.DB, env.Home, env.Options...)
	if err != nil {
		return nil, err
	}
	keeper := newConsumerKeeper(app)
	addConsumerModules(app, keeper, configurator)
	if env.Filter {
		filter, rest := consumerante.NewMsgFilterDecorator(keeper), app.AnteHandler()
		app.SetAnteHandler(func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
			return filter.AnteHandle(ctx, tx, simulate, rest)
		})
	}

	app.UpgradeKeeper.SetUpgradeHandler(UpgradeName, func(ctx context.Context, _ upgradetypes.Plan, _ module.VersionMap) (module.VersionMap, error) {
		var genesis consumertypes.GenesisState
		pasted, err := os.ReadFile(GenesisFile(env.Home))
		if err == nil {
			err = app.Codec.UnmarshalJSON(pasted, &genesis)
		}
		if err == nil {
			keeper.InitGenesis(sdk.UnwrapSDKContext(ctx), &genesis)
		}
		return app.Modules.GetVersionMap(), err
	})
	halt, err := app.UpgradeKeeper.ReadUpgradeInfoFromDisk()
	if err != nil {
		return nil, err
	}
	app.SetStoreLoader(upgradetypes.UpgradeStoreLoader(halt.Height, &storetypes.StoreUpgrades{Added: []string{consumertypes.StoreKey}}))
	serveStatus(app)
	return app, app.LoadLatestVersion()
}

// newConsumerKeeper also has slashing and evidence take their validators from it.
func newConsumerKeeper(app *larkspur.App) *consumerkeeper.Keeper {
	key, keeper := storetypes.NewKVStoreKey(consumertypes.StoreKey), new(consumerkeeper.Keeper)
	app.MountStores(key)
	ibc, staking := app.IBCKeeper, app.StakingKeeper
	app.SlashingKeeper = slashingkeeper.NewKeeper(app.Codec, app.Amino, app.Store(slashingtypes.StoreKey), keeper, staking.GetAuthority())
	app.EvidenceKeeper = evidencekeeper.NewKeeper(app.Codec, app.Store(evidencetypes.StoreKey), keeper, app.SlashingKeeper,
		app.AccountKeeper.AddressCodec(), runtime.ProvideCometInfoService())
	*keeper = consumerkeeper.NewKeeper(app.Codec, key, ibc.ChannelKeeper, ibc.ConnectionKeeper, ibc.ClientKeeper,
		app.SlashingKeeper, app.BankKeeper, app.AccountKeeper, &app.TransferKeeper, ibc,
		authtypes.FeeCollectorName, staking.GetAuthority(), staking.ValidatorAddressCodec(), staking.ConsensusAddressCodec())
	keeper.SetStandaloneStakingKeeper(staking)
	return keeper.SetHooks(app.SlashingKeeper.Hooks())
}

func addConsumerModules(app *larkspur.App, keeper *consumerkeeper.Keeper, configurator module.Configurator) {
	ics, m := consumer.NewAppModule(*keeper, paramstypes.Subspace{}), app.Modules
	ics.RegisterInterfaces(app.InterfaceRegistry)
	ics.RegisterServices(configurator)
	m.Modules[consumertypes.ModuleName] = ics
	m.Modules[stakingtypes.ModuleName] = democracystaking.NewAppModule(app.Codec, app.StakingKeeper, app.AccountKeeper, app.BankKeeper, nil)
	m.Modules[distrtypes.ModuleName] = democracydistr.NewAppModule(app.Codec, app.DistrKeeper, app.AccountKeeper, app.BankKeeper,
		*app.StakingKeeper, authtypes.FeeCollectorName, nil)
	m.Modules[slashingtypes.ModuleName] = slashing.NewAppModule(app.Codec, app.SlashingKeeper, app.AccountKeeper, app.BankKeeper,
		keeper, nil, app.InterfaceRegistry)
	m.Modules[evidencetypes.ModuleName] = evidence.NewAppModule(*app.EvidenceKeeper)
	m.OrderBeginBlockers = append(m.OrderBeginBlockers, consumertypes.ModuleName)
	m.OrderEndBlockers = append(m.OrderEndBlockers, consumertypes.ModuleName)

	// The application's router is sealed by now, so a copy takes its place.
	ports, router := app.IBCKeeper.PortKeeper, porttypes.NewRouter().AddRoute(ccv.ConsumerPortID, ics)
	for _, port := range ports.Router.Keys() {
		route, _ := ports.Router.Route(port)
		router.AddRoute(port, route)
	}
	ports.Router = router
}
