// Consumer is Interchain Security's own consumer application, once it has adopted changeover. It has no staking, and no governance.
package main

import (
	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/runtime"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/x/consensus"
	consensuskeeper "github.com/cosmos/cosmos-sdk/x/consensus/keeper"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	"github.com/spf13/cast"

	"incumbents/daemon"
	ics "incumbents/ics/consumer"

	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/fromconsumer"
)

func init() { daemon.SetPrefix(ics.Bech32MainPrefix) }

func main() { daemon.Open(open).Main() }

func open(logger log.Logger, db dbm.DB, settings servertypes.AppOptions, options ...func(*baseapp.BaseApp)) (daemon.Chain, error) {
	delete(ics.ModuleBasics, wiring.ModuleName) // ICS builds each application from the last one's modules
	app := ics.New(logger, db, nil, false, settings, options...)
	cdc, authority := app.AppCodec(), cast.ToString(settings.Get(daemon.Authority))
	configurator := module.NewConfigurator(cdc, app.MsgServiceRouter(), app.GRPCQueryRouter())

	// A plan may have to raise the age of evidence, and nobody can change this application's consensus parameters.
	parameters := consensuskeeper.NewKeeper(cdc, runtime.NewKVStoreService(app.GetKey(consensustypes.StoreKey)), authority, runtime.EventService{})
	consensustypes.RegisterInterfaces(cdc.InterfaceRegistry())
	if err := consensus.NewAppModule(cdc, parameters).RegisterServices(configurator); err != nil {
		return daemon.Chain{}, err
	}

	changeover, err := wiring.Install(fromconsumer.Config(wiring.Config{
		App: app.BaseApp, Codec: cdc, Amino: app.LegacyAmino(), Keys: map[string]*storetypes.KVStoreKey{},
		Modules: app.MM, Basics: ics.ModuleBasics, Configurator: configurator,

		Slashing: &app.SlashingKeeper, Evidence: &app.EvidenceKeeper, Consensus: &parameters, Accounts: &app.AccountKeeper, Bank: app.BankKeeper,

		Authority: authority,
		Upgrade:   &wiring.Upgrade{Name: "changeover", Keeper: &app.UpgradeKeeper, Height: cast.ToInt64(settings.Get(daemon.UpgradeHeight))},
	}, app.ConsumerKeeper))
	if err != nil {
		return daemon.Chain{}, err
	}
	_ = changeover.ValidatorStore() // its vote extensions are dummies, which look no voter up
	return daemon.Chain{App: app, Codec: cdc, Amino: app.LegacyAmino(), TxConfig: app.TxConfig(), Modules: app.MM, Basics: ics.ModuleBasics}, changeover.Load()
}
