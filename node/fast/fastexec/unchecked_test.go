package fastexec_test

import (
	"context"
	"testing"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/internal/module/wired"
	"example.org/changeover/node/fast/fastexec"
)

// To refuse such an application at the start, by a panic in Install, passes too.
func TestOrdinaryDoesNotPassOverAnApplicationsOwnRules(t *testing.T) {
	frozen := people.Address(3)
	for name, rule := range map[string]func(*larkspur.App){
		"control: it has none": func(*larkspur.App) {},
		"a decorator": func(app *larkspur.App) {
			rest := app.AnteHandler()
			app.SetAnteHandler(func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
				if paying, ok := tx.(sdk.FeeTx); ok && frozen.Equals(sdk.AccAddress(paying.FeePayer())) {
					return ctx, sdkerrors.ErrUnauthorized
				}
				return rest(ctx, tx, simulate)
			})
		},
		"a send restriction, on the fee": func(app *larkspur.App) {
			app.BankKeeper.AppendSendRestriction(func(_ context.Context, from, to sdk.AccAddress, _ sdk.Coins) (sdk.AccAddress, error) {
				if from.Equals(frozen) && to.Equals(authtypes.NewModuleAddress(authtypes.FeeCollectorName)) {
					return nil, sdkerrors.ErrUnauthorized
				}
				return to, nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			build := func(shortcuts bool) (_ *larkspur.App, refused bool) {
				app, _, err := larkspur.Ordinary(log.NewNopLogger(), dbm.NewMemDB(), "", baseapp.SetChainID(larkspurtest.ChainID))
				require.NoError(t, err)
				if rule(app); shortcuts {
					defer func() { refused = recover() != nil }()
					keys := app.CommitMultiStore().(*rootmulti.Store).StoreKeysByName()
					fastexec.NewOrdinary(app.Codec, keys[authtypes.StoreKey], keys[banktypes.StoreKey]).
						Install(app.BaseApp, app.TxConfig, app.AccountKeeper, viper.New(), &records.MsgPay{})
					app.SetAnteHandler(wired.Answer(wired.Parts{Modules: app.Modules, Ante: app.AnteHandler(), PreBlocker: app.PreBlocker()}, app.AnteHandler()))
				}
				require.NoError(t, app.LoadLatestVersion())
				return app, false
			}
			stock, _ := build(false)
			quick, refused := build(true)
			if refused {
				return
			}
			w := settings{blockGas: -1}.begin(t, stock, quick)
			block := payments(t, 0)
			fromStock, err := w.stock.FinalizeBlock(w.block(block))
			require.NoError(t, err)
			fromQuick, err := w.quick.FinalizeBlock(w.block(block))
			require.NoError(t, err)
			require.Equal(t, fromStock.TxResults[3].Code, fromQuick.TxResults[3].Code, "the frozen account's payment")
			require.Equal(t, fromStock.AppHash, fromQuick.AppHash)
		})
	}
}

// A proposal handler, or a module that carries transactions inside its own, may call the ante handler without setting TxBytes to
// those of the transaction. The SDK's check of a signature does not depend on them.
func TestAGoodSignatureVouchesForNoOtherTransaction(t *testing.T) {
	w := newTwins(t)
	good := larkspurtest.Payment(t, people, 33, 1, 0)
	forged := resign(t, larkspurtest.Payment(t, people, 33, 2, 0), func(signature []byte) { clear(signature) })
	for name, app := range map[string]*larkspur.App{"control: without the shortcuts": w.stock, "with them": w.quick} {
		t.Run(name, func(t *testing.T) {
			check := func(encoded []byte) error {
				tx, err := app.TxDecode(encoded)
				require.NoError(t, err)
				ctx, _ := app.GetContextForCheckTx(nil).CacheContext()
				_, err = app.AnteHandler()(ctx, tx, false)
				return err
			}
			require.NoError(t, check(good))
			require.ErrorIs(t, check(forged), sdkerrors.ErrUnauthorized, "its signature is 64 zeros")
		})
	}
}

func TestTheBanksShortcutHeedsARestrictionThatIsAddedLater(t *testing.T) {
	app := newTwins(t).quick
	keys := app.CommitMultiStore().(*rootmulti.Store).StoreKeysByName()
	bank := fastexec.NewOrdinary(app.Codec, keys[authtypes.StoreKey], keys[banktypes.StoreKey]).Bank(app.BankKeeper)
	app.BankKeeper.AppendSendRestriction(func(context.Context, sdk.AccAddress, sdk.AccAddress, sdk.Coins) (sdk.AccAddress, error) {
		return nil, sdkerrors.ErrUnauthorized
	})
	require.ErrorIs(t, bank.SendCoins(app.NewContext(true), people.Address(1), people.Address(2), coins(1)), sdkerrors.ErrUnauthorized)
}

func TestWhatIsWrappedAfterOrdinaryIsNotPassedOver(t *testing.T) {
	for name, wrap := range map[string]func(*larkspur.App){
		"the ante handler": func(app *larkspur.App) {
			rest := app.AnteHandler()
			app.SetAnteHandler(func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
				if paying, ok := tx.(sdk.FeeTx); ok && people.Address(3).Equals(sdk.AccAddress(paying.FeePayer())) {
					return ctx, sdkerrors.ErrUnauthorized
				}
				return rest(ctx, tx, simulate)
			})
		},
		"a pre-blocker that reads the last transaction": func(app *larkspur.App) {
			rest := app.PreBlocker()
			app.SetPreBlocker(func(ctx sdk.Context, block *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
				res, err := rest(ctx, block)
				if err == nil && len(block.Txs) > 0 {
					_, err = app.TxDecode(block.Txs[len(block.Txs)-1])
				}
				return res, err
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			build := func(shortcuts bool) *larkspur.App {
				app, _, err := larkspur.Ordinary(log.NewNopLogger(), dbm.NewMemDB(), "", baseapp.SetChainID(larkspurtest.ChainID))
				require.NoError(t, err)
				if shortcuts {
					keys := app.CommitMultiStore().(*rootmulti.Store).StoreKeysByName()
					fastexec.NewOrdinary(app.Codec, keys[authtypes.StoreKey], keys[banktypes.StoreKey]).
						Install(app.BaseApp, app.TxConfig, app.AccountKeeper, viper.New(), &records.MsgPay{})
				}
				wrap(app)
				app.SetAnteHandler(wired.Answer(wired.Parts{Modules: app.Modules, Ante: app.AnteHandler(), PreBlocker: app.PreBlocker()}, app.AnteHandler()))
				require.NoError(t, app.LoadLatestVersion())
				return app
			}
			settings{blockGas: -1}.begin(t, build(false), build(true)).decide(payments(t, 0))
		})
	}
}
