// Package larkspur is the example of a chain that changes hands: an ordinary
// Cosmos SDK payments chain with IBC. It is wiring, and little else.
package larkspur

import (
	"fmt"

	dbm "github.com/cosmos/cosmos-db"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"

	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/version"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/internal/larkspur/x/records"
	recordstypes "example.org/changeover/internal/larkspur/x/records/types"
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
	// Handlers follows the application's setters.
	Handlers *wiring.Handlers

	keys     map[string]*storetypes.KVStoreKey
	ordinary *fastexec.Ordinary // nil if the application takes no shortcuts
	added    Additions
}

// New wires the application to a database, and loads its latest state.
func New(logger log.Logger, db dbm.DB, options servertypes.AppOptions, baseOptions ...func(*baseapp.BaseApp)) (*App, error) {
	return Plain.New(logger, db, options, baseOptions...)
}

// New wires the application to a database, and loads its latest state.
func (v *Variant) New(logger log.Logger, db dbm.DB, options servertypes.AppOptions, baseOptions ...func(*baseapp.BaseApp)) (*App, error) {
	app, err := v.wire(logger, db, options, baseOptions...)
	if err != nil {
		return nil, err
	}
	if err := app.Changeover.Load(); err != nil {
		return nil, fmt.Errorf("load the latest state: %w", err)
	}
	if app.added.Loaded != nil {
		err = app.added.Loaded()
	}
	return app, err
}

// NewInMemory returns an empty application that touches no disk, on stock IAVL and without package fastexec.
func NewInMemory(chainID string) (*App, error) { return Plain.NewInMemory(chainID, "") }

// NewInMemory returns an empty application on stock IAVL and without package fastexec.
// Only what it keeps outside the multistore goes to disk, in home.
func (v *Variant) NewInMemory(chainID, home string) (*App, error) {
	return v.New(log.NewNopLogger(), dbm.NewMemDB(), plainOptions{home}, baseapp.SetChainID(chainID))
}

// Ordinary wires Larkspur as a chain that cannot change hands: stock modules on the SDK's own store.
// The caller may add modules through the configurator, and must then load the state.
func Ordinary(logger log.Logger, db dbm.DB, home string, baseOptions ...func(*baseapp.BaseApp)) (*App, module.Configurator, error) {
	return Plain.wireOrdinary(logger, db, plainOptions{home}, baseOptions...)
}

func (v *Variant) wire(logger log.Logger, db dbm.DB, options servertypes.AppOptions, baseOptions ...func(*baseapp.BaseApp)) (*App, error) {
	app, configurator, err := v.wireOrdinary(logger, db, options, store.Option(db), snapshotApart(db, baseOptions))
	if err != nil {
		return nil, err
	}
	if err := app.installChangeover(configurator, !v.WithoutTxRules); err != nil {
		return nil, err
	}
	if takesShortcuts(options) {
		if v.StockAnte {
			app.ordinary.AddPayment(records.Payment(app.keys[recordstypes.ModuleName]))
			app.ordinary.ExemptPayments() // the checks are of relays
			app.ordinary.Install(app.BaseApp, app.TxConfig, app.AccountKeeper, options,
				&recordstypes.MsgPay{}, &recordstypes.MsgAmend{}, &banktypes.MsgSend{}, &banktypes.MsgMultiSend{},
				&distrtypes.MsgSetWithdrawAddress{}, &transfertypes.MsgTransfer{})
		} else { // a variant may have an ante handler of its own
			fastexec.Install(app.BaseApp, app.TxConfig, app.AccountKeeper)
		}
		if _, none := app.Mempool().(mempool.NoOpMempool); none {
			// The SDK's own would decode every transaction, only to apply limits that either kind of node has applied already.
			app.SetPrepareProposal(baseapp.NoOpPrepareProposal())
		}
	}
	return app, nil
}

func (v *Variant) wireOrdinary(logger log.Logger, db dbm.DB, options servertypes.AppOptions, baseOptions ...func(*baseapp.BaseApp)) (*App, module.Configurator, error) {
	encoding, err := newEncodingConfig()
	if err != nil {
		return nil, nil, err
	}
	app := &App{
		BaseApp:        baseapp.NewBaseApp(Name, logger, db, encoding.TxConfig.TxDecoder(), baseOptions...),
		EncodingConfig: encoding,
		keys:           storetypes.NewKVStoreKeys(v.storeNames()...),
	}
	app.Handlers = wiring.DefaultHandlers(app.BaseApp)
	app.SetVersion(version.Version)
	app.SetInterfaceRegistry(encoding.InterfaceRegistry)
	app.SetTxEncoder(encoding.TxConfig.TxEncoder())
	app.MountKVStores(app.keys)

	app.wireKeepers(options, v.moduleAccounts())
	ibcModules := app.wireIBC()
	anteHandler, err := app.anteHandler()
	if err != nil {
		return nil, nil, err
	}
	app.SetAnteHandler(anteHandler)
	if app.added, err = v.Add(app, options); err != nil {
		return nil, nil, err
	}
	configurator := wiring.NewConfigurator(app.Codec, app.MsgServiceRouter(), app.GRPCQueryRouter())
	if err := app.wireModules(ibcModules, configurator); err != nil {
		return nil, nil, err
	}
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
