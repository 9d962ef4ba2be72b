// Democracy is Interchain Security's own consumer application with democracy staking, once it has adopted changeover.
package main

import (
	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	ibcante "github.com/cosmos/ibc-go/v10/modules/core/ante"

	"incumbents/daemon"
	ics "incumbents/ics/consumer-democracy"

	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/fromconsumer"
)

func init() { daemon.SetPrefix(ics.Bech32MainPrefix) }

func main() { daemon.Open(open).Main() }

func open(logger log.Logger, db dbm.DB, settings servertypes.AppOptions, options ...func(*baseapp.BaseApp)) (daemon.Chain, error) {
	app := build(logger, db, settings, options...)
	if err := allowUnjailing(app); err != nil {
		return daemon.Chain{}, err
	}
	return adopt(app)
}

func build(logger log.Logger, db dbm.DB, settings servertypes.AppOptions, options ...func(*baseapp.BaseApp)) *ics.App {
	delete(ics.ModuleBasics, wiring.ModuleName) // ICS builds each application from the last one's modules
	return ics.New(logger, db, nil, false, settings, options...)
}

func adopt(app *ics.App) (daemon.Chain, error) {
	cdc := app.AppCodec()
	changeover, err := wiring.Install(fromconsumer.Config(wiring.Config{
		App: app.BaseApp, Codec: cdc, Amino: app.LegacyAmino(),
		Keys:    map[string]*storetypes.KVStoreKey{"slashing": app.GetKey("slashing"), "evidence": app.GetKey("evidence")},
		Modules: app.MM, Basics: ics.ModuleBasics, Configurator: module.NewConfigurator(cdc, app.MsgServiceRouter(), app.GRPCQueryRouter()),

		Staking: app.StakingKeeper, Distribution: &app.DistrKeeper,
		Consensus: &app.ConsensusParamsKeeper, Accounts: &app.AccountKeeper, Bank: app.BankKeeper,

		Upgrade: &wiring.Upgrade{Name: "changeover", Keeper: &app.UpgradeKeeper},
	}, app.ConsumerKeeper))
	if err != nil {
		return daemon.Chain{}, err
	}
	_ = changeover.ValidatorStore() // its vote extensions are dummies, which look no voter up
	return daemon.Chain{App: app, Codec: cdc, Amino: app.LegacyAmino(), TxConfig: app.TxConfig(), Modules: app.MM, Basics: ics.ModuleBasics}, changeover.Load()
}

// allowUnjailing gives the application its ante handler without ICS's two decorators. One of those refuses every message of x/slashing.
func allowUnjailing(app *ics.App) error {
	usual, err := ante.NewAnteHandler(ante.HandlerOptions{
		AccountKeeper: app.AccountKeeper, BankKeeper: app.BankKeeper, FeegrantKeeper: app.FeeGrantKeeper, SignModeHandler: app.TxConfig().SignModeHandler(),
	})
	relays := sdk.ChainAnteDecorators(ibcante.NewRedundantRelayDecorator(app.IBCKeeper))
	app.SetAnteHandler(func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		ctx, err := usual(ctx, tx, simulate)
		if err != nil {
			return ctx, err
		}
		return relays(ctx, tx, simulate)
	})
	return err
}
