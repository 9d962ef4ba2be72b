// Package larkspur is the example of a chain that changes hands: an ordinary
// Cosmos SDK payments chain with IBC. It is wiring, and little else.
package larkspur

import (
	"fmt"

	dbm "github.com/cosmos/cosmos-db"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"

	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/version"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/node/fast/fastexec"

	"example.org/changeover/store"
	"example.org/changeover/x/changeover/wiring"
)

const (
	// Name is the application's name.
	Name = "larkspur"
	// Denom is the coin of stake, fees and payments.
	Denom = "ulark"
)

var _ servertypes.Application = (*App)(nil)

// App is Larkspur's state machine.
type App struct {
	*baseapp.BaseApp
	EncodingConfig
	Keepers

	Modules *module.Manager
	Basics  module.BasicManager

	Changeover *wiring.Changeover

	keys map[string]*storetypes.KVStoreKey
}

// New wires the application to a database, and loads its latest state.
func New(logger log.Logger, db dbm.DB, options servertypes.AppOptions, baseOptions ...func(*baseapp.BaseApp)) (*App, error) {
	app, err := wire(logger, db, options, baseOptions...)
	if err != nil {
		return nil, err
	}
	if err := app.Changeover.Load(); err != nil {
		return nil, fmt.Errorf("load the latest state: %w", err)
	}
	return app, nil
}

// NewInMemory returns an empty application that touches no disk, on stock IAVL and without package fastexec.
func NewInMemory(chainID string) (*App, error) {
	return New(log.NewNopLogger(), dbm.NewMemDB(), plainOptions{}, baseapp.SetChainID(chainID))
}

// Ordinary wires Larkspur as a chain that cannot change hands: stock modules on the SDK's own store.
// The caller may add modules through the configurator, and must then load the state.
func Ordinary(logger log.Logger, db dbm.DB, home string, baseOptions ...func(*baseapp.BaseApp)) (*App, module.Configurator, error) {
	return wireOrdinary(logger, db, plainOptions{home}, baseOptions...)
}

func wire(logger log.Logger, db dbm.DB, options servertypes.AppOptions, baseOptions ...func(*baseapp.BaseApp)) (*App, error) {
	app, configurator, err := wireOrdinary(logger, db, options, store.Option(db), snapshotApart(db, baseOptions))
	if err != nil {
		return nil, err
	}
	if err := app.installChangeover(configurator); err != nil {
		return nil, err
	}
	if takesShortcuts(options) {
		fastexec.Install(app.BaseApp, app.TxConfig, app.AccountKeeper)
	}
	return app, nil
}

func wireOrdinary(logger log.Logger, db dbm.DB, options servertypes.AppOptions, baseOptions ...func(*baseapp.BaseApp)) (*App, module.Configurator, error) {
	encoding, err := newEncodingConfig()
	if err != nil {
		return nil, nil, err
	}
	app := &App{
		BaseApp:        baseapp.NewBaseApp(Name, logger, db, encoding.TxConfig.TxDecoder(), baseOptions...),
		EncodingConfig: encoding,
		keys:           storetypes.NewKVStoreKeys(storeNames...),
	}
	app.SetVersion(version.Version)
	app.SetInterfaceRegistry(encoding.InterfaceRegistry)
	app.SetTxEncoder(encoding.TxConfig.TxEncoder())
	app.MountKVStores(app.keys)

	app.wireKeepers(options)
	configurator := module.NewConfigurator(app.Codec, app.MsgServiceRouter(), app.GRPCQueryRouter())
	if err := app.wireModules(app.wireIBC(), configurator); err != nil {
		return nil, nil, err
	}
	anteHandler, err := app.anteHandler()
	if err != nil {
		return nil, nil, err
	}
	app.SetAnteHandler(anteHandler)
	app.SetInitChainer(app.initChain)
	app.SetPreBlocker(func(ctx sdk.Context, _ *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
		return app.Modules.PreBlock(ctx)
	})
	app.SetBeginBlocker(app.Modules.BeginBlock)
	app.SetEndBlocker(app.Modules.EndBlock)
	return app, configurator, nil
}

// takesShortcuts is false of the application that others are checked against, and where app.toml says so.
func takesShortcuts(options servertypes.AppOptions) bool {
	_, plain := options.(plainOptions)
	return !plain && fastexec.Wanted(options)
}
