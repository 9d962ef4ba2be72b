package fastexec_test

import (
	"testing"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distributiontypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/module/wired"
	"example.org/changeover/node/fast/fastexec"
	"example.org/changeover/node/internal/mempool/typed"
)

// admitsDecoded is for a transaction whose messages are good.
func admitsDecoded(t *testing.T, app *larkspur.App, encoded []byte) bool {
	tx, _ := typed.Parse(encoded)
	decoded, err := app.TxDecode(encoded)
	require.NoError(t, err)
	_, admitted := typed.At(app.BaseApp, app.GetContextForCheckTx(nil)).Admits(&tx, decoded)
	return admitted
}

func otherMessage() sdk.Msg {
	return distributiontypes.NewMsgSetWithdrawAddress(people.Address(1), people.Address(2))
}

// A balance costs gas by its digits, and earlier fees shorten the signer's and lengthen the collector's.
func TestWhatIsAdmittedHasTheGasForTheAnteHandlerWhateverEarlierFeesWere(t *testing.T) {
	w := newTwins(t)
	for _, sequence := range []uint64{0, 1} {
		with := func(gas uint64) []byte {
			e := plainEnvelope(1, sequence)
			e.fee.Amount, e.fee.GasLimit = coins(1), gas
			return e.carrying(t, 1, otherMessage())
		}
		least := uint64(1 << 20)
		require.True(t, admitsDecoded(t, w.quick, with(least)))
		for step := least / 2; step > 0; step /= 2 {
			if admitsDecoded(t, w.quick, with(least-step)) {
				least -= step
			}
		}
		for _, earlier := range []int64{0, 1, people.Balance / 2, people.Balance - 2}[:1+3*sequence] {
			ctx, _ := w.stock.GetContextForCheckTx(with(least)).CacheContext()
			account := w.stock.AccountKeeper.GetAccount(ctx, people.Address(1))
			require.NoError(t, account.SetSequence(sequence))
			w.stock.AccountKeeper.SetAccount(ctx, account)
			if earlier > 0 {
				require.NoError(t, w.stock.BankKeeper.SendCoinsFromAccountToModule(ctx, people.Address(1), authtypes.FeeCollectorName, coins(earlier)))
			}
			tx, err := w.stock.TxDecode(with(least))
			require.NoError(t, err)
			after, err := w.stock.AnteHandler()(ctx, tx, false)
			require.NoError(t, err, "after fees of %d", earlier)
			require.True(t, sequence > 0 || after.GasMeter().GasConsumed() == least, "the first needs no margin")
		}
	}
}

type check func(sdk.Context) error

func (c check) AnteHandle(ctx sdk.Context, tx sdk.Tx, simulate bool, next sdk.AnteHandler) (sdk.Context, error) {
	if err := c(ctx); err != nil {
		return ctx, err
	}
	return next(ctx, tx, simulate)
}

func TestAnyMessageIsAdmittedUnlessACheckRefusesItOrNeedsTheState(t *testing.T) {
	for name, c := range map[string]struct {
		check    func(*larkspur.App, sdk.Context) error
		admitted bool
	}{
		"it passes":  {func(*larkspur.App, sdk.Context) error { return nil }, true},
		"it refuses": {check: func(*larkspur.App, sdk.Context) error { return sdkerrors.ErrUnauthorized }},
		"it reads": {check: func(app *larkspur.App, ctx sdk.Context) error {
			app.AccountKeeper.HasAccount(ctx, people.Address(1))
			return nil
		}},
		"it takes the rest of the gas": {check: func(_ *larkspur.App, ctx sdk.Context) error {
			ctx.GasMeter().ConsumeGas(plainEnvelope(1, 0).fee.GasLimit-1, "a check")
			return nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			build := func(shortcuts bool) *larkspur.App {
				app, _, err := larkspur.Ordinary(log.NewNopLogger(), dbm.NewMemDB(), "", baseapp.SetChainID(larkspurtest.ChainID))
				require.NoError(t, err)
				ante, err := fastexec.Ante(app.AccountKeeper, app.BankKeeper, nil, app.TxConfig.SignModeHandler(), check(func(ctx sdk.Context) error { return c.check(app, ctx) }))
				require.NoError(t, err)
				if app.SetAnteHandler(ante); shortcuts {
					keys := app.CommitMultiStore().(*rootmulti.Store).StoreKeysByName()
					fastexec.NewOrdinary(app.Codec, keys[authtypes.StoreKey], keys[banktypes.StoreKey]).Install(app.BaseApp, app.TxConfig, app.AccountKeeper, viper.New())
					app.SetAnteHandler(wired.Answer(wired.Parts{Modules: app.Modules, Ante: app.AnteHandler(), PreBlocker: app.PreBlocker()}, app.AnteHandler()))
				}
				require.NoError(t, app.LoadLatestVersion())
				return app
			}
			w := settings{blockGas: -1}.begin(t, build(false), build(true))
			require.Equal(t, c.admitted, admitsDecoded(t, w.quick, plainEnvelope(1, 0).carrying(t, 1, otherMessage())))
		})
	}
}
