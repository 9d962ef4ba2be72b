package precedent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	vestingtypes "github.com/cosmos/cosmos-sdk/x/auth/vesting/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/node/internal/mempool/signed"
)

var people = population.New(1, 12, 0)

func coins(amount int64) sdk.Coins { return sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, amount)) }

func newApp(t testing.TB) (*larkspur.App, sdk.Context) {
	variant := &larkspur.Variant{Add: func(*larkspur.App, servertypes.AppOptions) (larkspur.Additions, error) {
		return larkspur.Additions{}, nil
	}}
	app, err := variant.NewInMemory(larkspurtest.ChainID, "")
	require.NoError(t, err)
	params, state := cmttypes.DefaultConsensusParams().ToProto(), larkspurtest.Genesis(t, people, ed25519.GenPrivKey().PubKey()).AppState
	_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(t, err)
	_, err = app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: 1, Time: time.Unix(1, 0)})
	require.NoError(t, err)
	_, err = app.Commit()
	require.NoError(t, err)
	return app, app.GetContextForCheckTx(nil)
}

// own stands for a chain's decorator. It shows what it finds, and refuses nothing.
type own func(sdk.Context)

func (o own) AnteHandle(ctx sdk.Context, tx sdk.Tx, simulate bool, next sdk.AnteHandler) (sdk.Context, error) {
	o(ctx)
	return next(ctx, tx, simulate)
}

// decoratorsOf has a chain's own before and after the SDK's, as wasmd does.
func decoratorsOf(app *larkspur.App, before, after own) []sdk.AnteDecorator {
	accounts := app.AccountKeeper
	return []sdk.AnteDecorator{
		ante.NewSetUpContextDecorator(), before, ante.NewValidateBasicDecorator(), ante.NewConsumeGasForTxSizeDecorator(accounts),
		ante.NewDeductFeeDecorator(accounts, app.BankKeeper, nil, nil), ante.NewSetPubKeyDecorator(accounts), ante.NewValidateSigCountDecorator(accounts),
		ante.NewSigGasConsumeDecorator(accounts, nil), ante.NewSigVerificationDecorator(accounts, app.TxConfig.SignModeHandler()),
		ante.NewIncrementSequenceDecorator(accounts), after,
	}
}

// A checker has a handler and a state of its own.
type checker struct {
	app     *larkspur.App
	handler sdk.AnteHandler
	state   storetypes.MultiStore
	// byPrecedent counts the transactions whose signatures the SDK did not charge for.
	byPrecedent int
	last        outcome
}

type outcome struct {
	Err              string
	Gas              uint64
	Priority         int64
	Events           sdk.Events
	Stored, AfterAll []string
}

type meter struct {
	storetypes.GasMeter
	*checker
}

func (m meter) ConsumeGas(amount storetypes.Gas, what string) {
	if m.GasMeter.ConsumeGas(amount, what); what == "ante handler" {
		m.byPrecedent++
	}
}

// metering lets a test see who charges gas.
type metering struct{ *checker }

func (m metering) AnteHandle(ctx sdk.Context, tx sdk.Tx, simulate bool, next sdk.AnteHandler) (sdk.Context, error) {
	return next(ctx.WithGasMeter(meter{ctx.GasMeter(), m.checker}), tx, simulate)
}

func newChecker(t testing.TB, app *larkspur.App, ctx sdk.Context, installed bool) *checker {
	c := &checker{app: app, state: ctx.MultiStore().CacheMultiStore()}
	decorators := decoratorsOf(app, func(sdk.Context) {}, func(ctx sdk.Context) { c.last.Stored = c.contents(ctx.MultiStore()) })
	c.handler = sdk.ChainAnteDecorators(slices.Insert(decorators, 1, sdk.AnteDecorator(metering{c}))...)
	if installed {
		require.True(t, Install(app.BaseApp, c.handler))
		require.True(t, signed.VerifyOnce(c.handler))
	}
	return c
}

func (c *checker) contents(state storetypes.MultiStore) (all []string) {
	for _, name := range []string{authtypes.StoreKey, banktypes.StoreKey} {
		pairs := state.GetKVStore(signed.StoreKey(c.app.BaseApp, name)).Iterator(nil, nil)
		for ; pairs.Valid(); pairs.Next() {
			all = append(all, string(pairs.Key()), string(pairs.Value()))
		}
		_ = pairs.Close()
	}
	return all
}

func (c *checker) check(t testing.TB, ctx sdk.Context, encoded []byte) outcome {
	tx, err := c.app.TxDecode(encoded)
	require.NoError(t, err)
	attempt := c.state.CacheMultiStore()
	c.last = outcome{}
	ctx, err = c.handler(ctx.WithMultiStore(attempt).WithTxBytes(encoded).WithEventManager(sdk.NewEventManager()), tx, false)
	if c.last.Err = fmt.Sprint(err); err == nil {
		attempt.Write()
		c.last.Gas, c.last.Priority, c.last.Events = ctx.GasMeter().GasConsumed(), ctx.Priority(), ctx.EventManager().Events()
	}
	c.last.AfterAll = c.contents(c.state)
	return c.last
}

func walletOf(account, sequence uint64) larkspurtest.Wallet {
	return larkspurtest.Wallet{
		Keys: []cryptotypes.PrivKey{people.Key(account)}, Mode: signing.SignMode_SIGN_MODE_DIRECT,
		ChainID: larkspurtest.ChainID, Number: population.AccountNumber(account), Sequence: sequence, Gas: 200_000, Fee: coins(300),
	}
}

func sendFrom(account uint64) sdk.Msg {
	return banktypes.NewMsgSend(people.Address(account), people.Address(0), coins(1))
}

func TestEveryVerdictGasEventAndWriteIsTheSDKs(t *testing.T) {
	const transactions = 3000
	app, ctx := newApp(t)
	vestingtypes.RegisterInterfaces(app.Codec.InterfaceRegistry())
	locked, err := vestingtypes.NewPermanentLockedAccount(app.AccountKeeper.GetAccount(ctx, people.Address(1)).(*authtypes.BaseAccount), coins(people.Balance-5000))
	require.NoError(t, err)
	app.AccountKeeper.SetAccount(ctx, locked)
	rekeyed := app.AccountKeeper.GetAccount(ctx, people.Address(2))
	require.NoError(t, rekeyed.SetPubKey(people.Key(3).PubKey()))
	app.AccountKeeper.SetAccount(ctx, rekeyed)
	require.NoError(t, app.BankKeeper.SendCoins(ctx, people.Address(4), people.Address(0), coins(people.Balance-12_000))) // so that it runs dry
	stock, ours := newChecker(t, app, ctx, false), newChecker(t, app, ctx, true)

	random, accepted, verdicts := rand.New(rand.NewPCG(1, 2)), 0, map[string]bool{}
	for range transactions {
		from, at := 1+random.Uint64N(10), ctx.WithIsReCheckTx(random.IntN(4) == 0)
		state := ctx.WithMultiStore(stock.state)
		wallet := walletOf(from, app.AccountKeeper.GetAccount(state, people.Address(from)).GetSequence())
		switch random.IntN(24) {
		case 0:
			wallet.Sequence += 1 + random.Uint64N(2)
		case 1:
			wallet.Number++
		case 2:
			wallet.Keys[0] = people.Key(from + 1)
		case 3:
			wallet.Fee = nil
		case 4:
			wallet.Fee = sdk.NewCoins(sdk.NewInt64Coin("other", 5))
		case 5:
			wallet.Fee = coins(people.Balance + 1)
		case 6:
			wallet.Mode = signing.SignMode_SIGN_MODE_LEGACY_AMINO_JSON
		case 7:
			at = at.WithMinGasPrices(sdk.NewDecCoins(sdk.NewInt64DecCoin(larkspur.Denom, 1)))
		case 8, 9, 10:
			wallet.Gas = 25_000 + random.Uint64N(40_000)
		case 11, 12, 13:
			wallet.Fee = coins(1 + random.Int64N(500_000))
		case 14:
			params := authtypes.DefaultParams()
			params.SigVerifyCostSecp256k1 += random.Uint64N(2)
			for _, c := range []*checker{stock, ours} {
				require.NoError(t, app.AccountKeeper.Params.Set(ctx.WithMultiStore(c.state), params))
			}
		}
		tx := wallet.Tx(t, sendFrom(from))
		wanted := stock.check(t, at, tx)
		require.Equal(t, wanted, ours.check(t, at, tx))
		if verdicts[wanted.Err[max(0, len(wanted.Err)-12):]] = true; wanted.Gas > 0 {
			accepted++
		}
	}
	require.Greater(t, len(verdicts), 5)
	require.Greater(t, ours.byPrecedent, accepted/2)
}

// afterAPrecedent returns a checker that has just followed one, and the next transaction of that shape.
func afterAPrecedent(t *testing.T, app *larkspur.App, ctx sdk.Context) (*checker, []byte) {
	c := newChecker(t, app, ctx, true)
	require.Equal(t, "<nil>", c.check(t, ctx, func() []byte { w := walletOf(2, 0); w.Fee = coins(100_000); return w.Tx(t, sendFrom(2)) }()).Err)
	sequence := uint64(0)
	for ; c.byPrecedent == 0; sequence++ {
		require.Equal(t, "<nil>", c.check(t, ctx, walletOf(1, sequence).Tx(t, sendFrom(1))).Err)
	}
	return c, walletOf(1, sequence).Tx(t, sendFrom(1))
}

func TestABlockFollowsNoPrecedent(t *testing.T) {
	app, ctx := newApp(t)
	c, tx := afterAPrecedent(t, app, ctx)
	require.Equal(t, "<nil>", c.check(t, ctx.WithIsCheckTx(false), tx).Err)
	require.Equal(t, 1, c.byPrecedent)
}

func TestASendRestrictionThatIsAddedLaterIsObeyed(t *testing.T) {
	app, ctx := newApp(t)
	c, tx := afterAPrecedent(t, app, ctx)
	app.BankKeeper.AppendSendRestriction(func(context.Context, sdk.AccAddress, sdk.AccAddress, sdk.Coins) (sdk.AccAddress, error) {
		return nil, sdkerrors.ErrUnauthorized.Wrap("frozen")
	})
	require.Contains(t, c.check(t, ctx, tx).Err, "frozen")
}

func TestAHandlerWithTheChainsOwnCodeInThatPartIsLeftAlone(t *testing.T) {
	const fee, gas = 4, 7
	app, _ := newApp(t)
	accounts, bank := app.AccountKeeper, app.BankKeeper
	for name, replacement := range map[string]struct {
		place int
		with  sdk.AnteDecorator
	}{
		"a bank":          {fee, ante.NewDeductFeeDecorator(accounts, struct{ bankkeeper.BaseKeeper }{bank}, nil, nil)},
		"accounts":        {fee + 1, ante.NewSetPubKeyDecorator(struct{ authkeeper.AccountKeeper }{accounts})},
		"a fee market":    {fee, ante.NewDeductFeeDecorator(accounts, bank, nil, func(sdk.Context, sdk.Tx) (sdk.Coins, int64, error) { return nil, 0, nil })},
		"a price of keys": {gas, ante.NewSigGasConsumeDecorator(accounts, func(storetypes.GasMeter, signing.SignatureV2, authtypes.Params) error { return nil })},
		"a decorator":     {gas, own(nil)},
	} {
		decorators := decoratorsOf(app, nil, nil)
		decorators[replacement.place] = replacement.with
		require.False(t, Install(app.BaseApp, sdk.ChainAnteDecorators(decorators...)), name)
	}
	whole := sdk.ChainAnteDecorators(decoratorsOf(app, nil, nil)...)
	require.False(t, Install(app.BaseApp, func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) { return whole(ctx, tx, simulate) }))
}

func BenchmarkCheck(b *testing.B) {
	for name, installed := range map[string]bool{"sdk": false, "precedent": true} {
		b.Run(name, func(b *testing.B) {
			app, ctx := newApp(b)
			handler, encoded := sdk.ChainAnteDecorators(decoratorsOf(app, func(sdk.Context) {}, func(sdk.Context) {})...), walletOf(1, 0).Tx(b, sendFrom(1))
			require.True(b, (!installed || Install(app.BaseApp, handler)) && signed.VerifyOnce(handler))
			require.NoError(b, app.BankKeeper.SendCoinsFromAccountToModule(ctx, people.Address(2), authtypes.FeeCollectorName, coins(1000)))
			tx, err := app.TxDecode(encoded)
			require.NoError(b, err)
			for b.Loop() {
				if _, err := handler(ctx.WithMultiStore(ctx.MultiStore().CacheMultiStore()).WithTxBytes(encoded).WithEventManager(sdk.NewEventManager()), tx, false); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
