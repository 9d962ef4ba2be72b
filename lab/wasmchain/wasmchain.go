// Package wasmchain is the example of a CosmWasm chain that changes hands: Larkspur, with wasmd's own
// x/wasm and a fee market. Nothing here is for the changeover's sake, since Larkspur's wiring does all of that.
package wasmchain

import (
	"crypto/sha256"
	"path/filepath"
	"slices"

	"github.com/CosmWasm/wasmd/x/wasm"
	wasmkeeper "github.com/CosmWasm/wasmd/x/wasm/keeper"
	wasmtypes "github.com/CosmWasm/wasmd/x/wasm/types"
	wasmvm "github.com/CosmWasm/wasmvm/v3"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cosmos/cosmos-sdk/client/flags"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	"github.com/spf13/cast"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/lab/wasmchain/feemarket"
)

// Chain builds the application.
var Chain = &larkspur.Variant{
	Stores:   []string{wasmtypes.StoreKey, feemarket.Name},
	Accounts: map[string][]string{wasmtypes.ModuleName: {authtypes.Burner}},
	Add:      add,
}

func add(app *larkspur.App, options servertypes.AppOptions) (larkspur.Additions, error) {
	config, err := wasm.ReadNodeConfig(options)
	if err != nil {
		return larkspur.Additions{}, err
	}
	contracts := newWasmKeeper(app, config, cast.ToString(options.Get(flags.FlagHome)))
	fees := feemarket.NewKeeper(app.Store(feemarket.Name), app.BankKeeper)
	app.SetAnteHandler(anteHandler(app, config, contracts, fees))
	app.SetPostHandler(sdk.ChainPostDecorators(fees))
	if snapshots := app.SnapshotManager(); snapshots != nil {
		err = snapshots.RegisterExtensions(wasmkeeper.NewWasmSnapshotter(app.CommitMultiStore(), contracts))
	}
	return larkspur.Additions{
		Modules: []module.AppModule{ //nolint:staticcheck // module.NewManager takes nothing else
			feemarket.Module{Keeper: fees, Denom: larkspur.Denom},
			wasm.NewAppModule(app.Codec, contracts, app.StakingKeeper, app.AccountKeeper, app.BankKeeper, app.MsgServiceRouter(), nil),
		},
		Loaded: func() error { return contracts.InitializePinnedCodes(app.NewUncachedContext(true, cmtproto.Header{})) },
	}, err
}

// newWasmKeeper keeps contracts' code among the node's data, so that whatever befalls the one befalls the other.
func newWasmKeeper(app *larkspur.App, config wasmtypes.NodeConfig, home string) *wasmkeeper.Keeper {
	data := filepath.Join(home, "data")
	options := []wasmkeeper.Option{
		wasmkeeper.WithWasmEngineDecorator(func(vm wasmtypes.WasmEngine) wasmtypes.WasmEngine { return storingOnce{vm} }),
	}
	if home == "" { // there will be nothing to run, and a VM that had started would lock a folder
		options = append(options, wasmkeeper.WithWasmEngine(&wasmvm.VM{}))
	}
	// Larkspur routes no IBC port to contracts, so one that needs any is refused at its upload.
	capabilities := slices.DeleteFunc(wasmkeeper.BuiltInCapabilities(), func(name string) bool { return name == "stargate" || name == "ibc2" })
	channels := app.IBCKeeper.ChannelKeeper
	return new(wasmkeeper.NewKeeper(app.Codec, app.Store(wasmtypes.StoreKey), app.AccountKeeper, app.BankKeeper,
		app.StakingKeeper, distrkeeper.NewQuerier(app.DistrKeeper), channels, channels, app.IBCKeeper.ChannelKeeperV2, app.TransferKeeper,
		app.MsgServiceRouter(), app.GRPCQueryRouter(), data, config, wasmtypes.VMConfig{},
		capabilities, app.GovKeeper.GetAuthority(), options...))
}

// storingOnce keeps the VM from storing code that it has. It would empty the file and write it again, unsynced, though a committed
// state names it. The checks and the gas are the same either way. A chain can do without this, since the node mends such a file at a start.
type storingOnce struct{ wasmtypes.WasmEngine }

func (vm storingOnce) StoreCode(code wasmvm.WasmCode, gasLimit uint64) (wasmvm.Checksum, uint64, error) {
	checksum := sha256.Sum256(code)
	if _, err := vm.GetCode(checksum[:]); err == nil {
		return vm.SimulateStoreCode(code, gasLimit)
	}
	return vm.WasmEngine.StoreCode(code, gasLimit)
}

// anteHandler is Larkspur's, with x/wasm's decorators after the one that sets up the gas meter, and the market's after the fee is taken.
func anteHandler(app *larkspur.App, config wasmtypes.NodeConfig, contracts *wasmkeeper.Keeper, fees feemarket.Keeper) sdk.AnteHandler {
	accounts := app.AccountKeeper
	return sdk.ChainAnteDecorators(append([]sdk.AnteDecorator{
		ante.NewSetUpContextDecorator(),
		wasmkeeper.NewLimitSimulationGasDecorator(config.SimulationGasLimit),
		wasmkeeper.NewCountTXDecorator(app.Store(wasmtypes.StoreKey)),
		wasmkeeper.NewGasRegisterDecorator(contracts.GetGasRegister()),
		wasmkeeper.NewTxContractsDecorator(),
		ante.NewExtensionOptionsDecorator(nil),
		ante.NewValidateBasicDecorator(),
		ante.NewTxTimeoutHeightDecorator(),
		ante.NewValidateMemoDecorator(accounts),
		ante.NewConsumeGasForTxSizeDecorator(accounts),
		ante.NewDeductFeeDecorator(accounts, app.BankKeeper, nil, nil),
		fees,
		ante.NewSetPubKeyDecorator(accounts),
		ante.NewValidateSigCountDecorator(accounts),
		ante.NewSigGasConsumeDecorator(accounts, ante.DefaultSigVerificationGasConsumer),
		ante.NewSigVerificationDecorator(accounts, app.TxConfig.SignModeHandler()),
		ante.NewIncrementSequenceDecorator(accounts),
	}, app.RelayChecks()...)...)
}
