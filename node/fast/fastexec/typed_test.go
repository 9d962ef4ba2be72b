package fastexec_test

import (
	"bytes"
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"cosmossdk.io/collections"
	"cosmossdk.io/log"
	sdkmath "cosmossdk.io/math"
	"cosmossdk.io/store/rootmulti"
	txsigning "cosmossdk.io/x/tx/signing"
	"cosmossdk.io/x/tx/signing/direct"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	vesting "github.com/cosmos/cosmos-sdk/x/auth/vesting/types"
	"github.com/cosmos/cosmos-sdk/x/bank"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/holiman/uint256"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/internal/module/wired"
	"example.org/changeover/node/fast/fastexec"
	"example.org/changeover/node/internal/mempool/typed"
)

// around has something done before each message's handler. A payment on the ledger never comes there.
func around(t *testing.T, app *larkspur.App, before func(sdk.Context, sdk.Msg)) {
	routes, err := cosmos.MsgRoutes(app.MsgServiceRouter())
	require.NoError(t, err)
	for url, handler := range routes {
		routes[url] = func(ctx sdk.Context, message sdk.Msg) (*sdk.Result, error) {
			before(ctx, message)
			return handler(ctx, message)
		}
	}
}

// watchHandlers returns a function that decides a block, and says which of its transactions succeeded without any handler.
func watchHandlers(w *twins) (decide func(txs ...[]byte) (onLedger []int)) {
	handled := map[string]bool{}
	around(w.t, w.quick, func(ctx sdk.Context, _ sdk.Msg) { handled[string(ctx.TxBytes())] = true })
	return func(txs ...[]byte) (onLedger []int) {
		w.decide(txs)
		for i, tx := range txs {
			if w.results[i].IsOK() && !handled[string(tx)] {
				onLedger = append(onLedger, i)
			}
		}
		return onLedger
	}
}

// edit changes the state of both, outside any block.
func (w *twins) edit(change func(sdk.Context, *larkspur.App)) {
	for _, app := range []*larkspur.App{w.stock, w.quick} {
		change(app.NewUncachedContext(false, cmtproto.Header{}), app)
	}
	w.decide(nil)
}

// admits is true of a payment that the pool would take after so many others with the same fee.
func (w *twins) admits(encoded []byte) bool {
	tx, ok := typed.Parse(encoded)
	checker := typed.At(w.quick.BaseApp, w.quick.GetContextForCheckTx(nil))
	if !ok || checker == nil {
		return false
	}
	standing, admitted := checker.Admits(&tx, nil)
	fees, overflow := new(uint256.Int).MulOverflow(&tx.Fee.Amount, uint256.NewInt(tx.Sequence-standing.Sequence+1))
	return admitted && !overflow && !standing.Funds.Lt(fees)
}

func (e *envelope) send() sdk.Msg {
	return &banktypes.MsgSend{FromAddress: e.pay.Sender, ToAddress: e.pay.Recipient, Amount: sdk.Coins{e.pay.Amount}}
}

func twoTo(power uint) sdkmath.Int {
	return sdkmath.NewIntFromBigInt(new(big.Int).Lsh(big.NewInt(1), power))
}

// The payers are the first so many people. The last three of them are not plain.
const payers, locked, rekeyed, oldBalance = 12, 9, 10, 11

// makeOdd gives the payers a coin of which they have few, one of which they have about a word's worth, and one that nearly overflows.
func makeOdd(t *testing.T, ctx sdk.Context, app *larkspur.App) {
	for i := range uint64(payers) {
		for _, coin := range []sdk.Coin{sdk.NewInt64Coin("few", 11), sdk.NewCoin("word", twoTo(64)), sdk.NewCoin("vast", twoTo(255))} {
			require.NoError(t, app.BankKeeper.Balances.Set(ctx, collections.Join(people.Address(i), coin.Denom), coin.Amount))
		}
	}
	vesting.RegisterInterfaces(app.InterfaceRegistry)
	vested, err := vesting.NewPermanentLockedAccount(app.AccountKeeper.GetAccount(ctx, people.Address(locked)).(*authtypes.BaseAccount), sdk.NewCoins(sdk.NewInt64Coin("few", 9)))
	require.NoError(t, err)
	app.AccountKeeper.SetAccount(ctx, vested)
	other := app.AccountKeeper.GetAccount(ctx, people.Address(rekeyed))
	require.NoError(t, other.SetPubKey(secp256k1.GenPrivKeyFromSecret(nil).PubKey()))
	app.AccountKeeper.SetAccount(ctx, other)
	key := slices.Concat(banktypes.BalancesPrefix, []byte{20}, people.Address(oldBalance).Bytes(), []byte("few"))
	require.NoError(t, app.Store(banktypes.StoreKey).OpenKVStore(ctx).Set(key, app.Codec.MustMarshal(new(sdk.NewInt64Coin("few", 11)))))
}

// Twins would also agree if no payment ever went on the ledger.
func TestUsualPaymentsNeedNoHandlerAndNoCheckTx(t *testing.T) {
	w := newTwins(t)
	w.edit(func(ctx sdk.Context, app *larkspur.App) { makeOdd(t, ctx, app) })
	var txs [][]byte
	for _, change := range []func(*envelope){
		func(*envelope) {},
		func(e *envelope) { e.body.Memo, e.pay.Details = "rent", []byte{0xff} },
		func(e *envelope) { e.body.TimeoutHeight = uint64(w.height + 1) },
		func(e *envelope) { e.fee.Amount = nil },
		func(e *envelope) { e.fee.Amount = sdk.Coins{sdk.NewCoin("vast", twoTo(100))} },
		func(e *envelope) { e.pay.Recipient = e.pay.Sender },
		func(e *envelope) { e.pay.Recipient = people.Address(locked).String() },
		func(e *envelope) { e.pay.Amount = sdk.NewCoin("vast", twoTo(200)) },
		func(e *envelope) { e.pay.Amount, e.pay.Recipient = sdk.NewInt64Coin("few", 11), e.pay.Sender },
	} {
		pay, send := plainEnvelope(1, uint64(len(txs))), plainEnvelope(1, uint64(len(txs)+1))
		change(pay)
		change(send)
		txs = append(txs, pay.signedBy(t, 1), send.carrying(t, 1, send.send()))
	}
	txs = append(txs, larkspurtest.Payment(t, people, 2, 3, 0)) // as the SDK's builder writes one
	for i, tx := range txs {
		require.True(t, w.admits(tx), i)
	}
	require.Len(t, watchHandlers(w)(txs...), len(txs))
}

func TestAPaymentOpensItsRecipientsAccountOnTheLedger(t *testing.T) {
	for _, chunked := range []bool{false, true} {
		w := settings{blockGas: -1, chunked: chunked}.twins(t)
		decide, sequence := watchHandlers(w), uint64(0)
		to := func(newcomer byte, gas int64) []byte {
			e := plainEnvelope(1, sequence)
			sequence++
			e.fee.Amount, e.fee.GasLimit, e.pay.Recipient = nil, uint64(gas), sdk.AccAddress(bytes.Repeat([]byte{newcomer}, 20)).String()
			return e.carrying(t, 1, e.send())
		}
		const ample = 1_000_000
		require.Equal(t, []int{0, 1, 2, 3}, decide(to(1, ample), to(1, ample), to(2, ample), to(3, ample)))
		used := w.results[3].GasUsed
		require.Equal(t, []int{1, 2, 4}, decide(to(4, used-1), to(5, used), to(4, used), to(6, used-1), to(4, used)))
	}
}

// Each is signed by its sender, who may write a message in any way. The SDK takes some of them.
func TestOnlyACanonicalMessageGoesOnTheLedger(t *testing.T) {
	w := newTwins(t)
	decide := watchHandlers(w)
	field := func(number protowire.Number, value string) string {
		return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), value))
	}
	coin := func(denom, amount string) string { return field(3, field(1, denom)+field(2, amount)) }
	recipient := people.Address(2).String()
	from, to, ten := field(1, people.Address(1).String()), field(2, recipient), coin(larkspur.Denom, "10")
	for i, message := range []string{
		from + to + ten,
		to + from + ten,
		from + to + ten + ten,
		from + to + ten + field(1, people.Address(3).String()),
		from + to + ten + field(2, people.Address(3).String()),
		from + to + ten + field(4, ""),
		from + to + ten + field(5, "x"),
		from + to + field(3, field(1, larkspur.Denom)+field(2, "10")+field(2, "20")),
		from + to + coin(larkspur.Denom, "010"),
		from + to + coin(larkspur.Denom, "0x10"),
		from + to + coin("!", "10"),
		from + to,
		from + field(2, recipient[:len(recipient)-6]+"qqqqqq") + ten,
		from + field(2, sdk.ValAddress(people.Address(2)).String()) + ten,
		field(1, recipient) + to + ten,
	} {
		for _, kind := range []sdk.Msg{&banktypes.MsgSend{}, &records.MsgPay{}} {
			e := plainEnvelope(1, w.stock.AccountKeeper.GetAccount(w.stock.NewContext(true), people.Address(1)).GetSequence())
			tx := e.sealed(t, 1, &codectypes.Any{TypeUrl: sdk.MsgTypeURL(kind), Value: []byte(message)})
			require.Equal(t, i == 0, w.admits(tx), i)
			require.Equal(t, i == 0, len(decide(tx)) == 1, i)
		}
	}
}

// The decoder cannot tell an empty transaction of the block's from any other, so the ledger must have been flushed before it.
func TestABlockMayEndInEmptyTransactions(t *testing.T) {
	require.Equal(t, 20, newTwins(t).decide(append(payments(t, 0), nil, []byte{})))
}

func TestAPaymentRunsOutOfGasAtTheVeryUnit(t *testing.T) {
	w := newTwins(t)
	decide := watchHandlers(w)
	with := func(sequence uint64, gas int64) []byte {
		e := plainEnvelope(1, sequence)
		e.fee.Amount, e.fee.GasLimit = nil, uint64(gas) // the collector's balance would grow in length
		return e.carrying(t, 1, e.send())
	}
	decide(with(0, 1_000_000), with(1, 1_000_000))
	used := w.results[1].GasUsed
	checked, err := w.stock.CheckTx(&abci.RequestCheckTx{Tx: with(2, used)})
	require.NoError(t, err)
	require.True(t, w.admits(with(2, checked.GasUsed)))
	require.False(t, w.admits(with(2, checked.GasUsed-1)))
	require.Equal(t, []int{0, 2}, decide(with(2, used), with(3, used-1), with(4, used+1)))
}

// meddle changes, in the middle of a block, what a ledger reads only once.
func meddle(t *testing.T, app *larkspur.App) {
	around(t, app, func(ctx sdk.Context, message sdk.Msg) {
		if amend, ok := message.(*records.MsgAmend); ok {
			params := authtypes.DefaultParams()
			params.TxSizeCostPerByte, params.MaxMemoCharacters = 1+amend.Id, 1+amend.Id*10
			require.NoError(t, app.AccountKeeper.Params.Set(ctx, params))
			require.NoError(t, app.BankKeeper.SetParams(ctx, banktypes.Params{DefaultSendEnabled: amend.Id%8 > 0}))
			app.BankKeeper.SetSendEnabled(ctx, "word", amend.Id%2 == 0)
		}
	})
}

// vary leaves a payment well formed, though it may then fail.
func (e *envelope) vary(draws *rand.Rand, height int64) {
	coin := pick(draws, sdk.NewInt64Coin("few", 1+draws.Int64N(11)), sdk.NewInt64Coin("few", 11), sdk.NewInt64Coin("word", 1+draws.Int64N(3)),
		sdk.NewCoin("word", twoTo(64)), sdk.NewCoin("vast", twoTo(255).SubRaw(draws.Int64N(2))), sdk.NewInt64Coin("none", 1))
	pick(draws,
		func() { e.pay.Amount = coin },
		func() { e.pay.Amount = coin },
		func() { e.pay.Amount = coins(1 + draws.Int64N(1_000_000))[0] },
		func() {
			e.fee.Amount = pick(draws, nil, sdk.Coins{sdk.NewInt64Coin(pick(draws, "few", "word"), 1+draws.Int64N(11))})
		},
		func() { e.fee.GasLimit = 20_000 + draws.Uint64N(80_000) },
		func() { e.body.Memo = strings.Repeat(pick(draws, "m", "\xff"), 1+draws.IntN(40)) },
		func() { e.body.TimeoutHeight = uint64(height + 1) },
		func() { e.pay.Details = bytes.Repeat([]byte{0xff}, pick(draws, 1, 128, records.MaxDetailsBytes)) },
		func() {
			e.pay.Recipient = pick(draws, strings.ToUpper(e.pay.Recipient), authtypes.NewModuleAddress(pick(draws, "gov", "mint", authtypes.FeeCollectorName)).String(),
				sdk.AccAddress(bytes.Repeat([]byte{byte(draws.IntN(20))}, pick(draws, 20, 32))).String())
		},
	)()
}

// Most of these payments are good, and among few accounts, so that each meets what others have left on the ledger or in the stores.
// Whatever is admitted must also pass the SDK's CheckTx.
func FuzzTypedExecution(f *testing.F) {
	for _, seed := range []uint64{0, 1, 2, 77} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const blocks, perBlock = 6, 200
		draws, onLedger, admitted := rand.New(rand.NewPCG(seed, 1)), 0, 0
		w := settings{
			blockGas: pick[int64](draws, -1, 15_000_000), chunked: seed%2 == 0,
			indexed: pick(draws, nil, []string{"message.msg_index", "tx.acc_seq"}), prices: pick(draws, "", "0.00001ulark", "0.000005few,0.00001ulark"),
		}.twins(t)
		w.edit(func(ctx sdk.Context, app *larkspur.App) { makeOdd(t, ctx, app); meddle(t, app) })
		openLoopback(w)
		decide := watchHandlers(w)
		for range blocks {
			var txs [][]byte
			sequences := map[uint64]uint64{}
			for i := range perBlock {
				from := 1 + draws.Uint64N(payers-1)
				e := plainEnvelope(from, w.stock.AccountKeeper.GetAccount(w.stock.NewContext(true), people.Address(from)).GetSequence()+sequences[from])
				e.pay.Recipient = people.Address(draws.Uint64N(payers)).String()
				for range draws.IntN(3) {
					e.vary(draws, w.height)
				}
				switch fault := draws.IntN(8); {
				case i < perBlock/2 || fault > 2: // after a fault, the account's next sequence is a guess
					sequences[from]++
				case fault == 0:
					e.spoil(draws, w.height)
				case fault == 1:
					e.pay.Details = make([]byte, records.MaxDetailsBytes+1)
				default:
					e.garble = func(body, auth []byte) {
						part := pick(draws, body, auth)
						part[draws.IntN(len(part))] ^= 1 << draws.IntN(8)
					}
				}
				tx := e.carrying(t, from, pick(draws, e.send(), e.send(), sdk.Msg(&e.pay), sdk.Msg(&e.pay), e.restated(draws)))
				if txs = append(txs, tx); w.admits(tx) {
					admitted++
					require.NoError(t, checkAsIfNext(w.stock, tx), "transaction %d", i)
				}
			}
			if draws.IntN(2) == 0 {
				w.propose(pick(draws, txs, txs[1:]))
			}
			onLedger += len(decide(txs...))
		}
		t.Log(onLedger, "were executed on the ledger, and", admitted, "admitted")
		require.Greater(t, min(onLedger, admitted), blocks*perBlock/20)
	})
}

// checkAsIfNext does what CheckTx would after the signer's earlier transactions, and leaves no trace.
func checkAsIfNext(app *larkspur.App, encoded []byte) error {
	tx, err := app.TxDecode(encoded)
	if err != nil {
		return err
	}
	if message, ok := tx.GetMsgs()[0].(sdk.HasValidateBasic); ok && message.ValidateBasic() != nil {
		return message.ValidateBasic()
	}
	ctx, _ := app.GetContextForCheckTx(encoded).CacheContext()
	claimed, _ := typed.Parse(encoded)
	account := app.AccountKeeper.GetAccount(ctx, claimed.Signer[:])
	for range claimed.Sequence - account.GetSequence() { // their fees change the balances' lengths, and so the gas
		if err := app.BankKeeper.SendCoinsFromAccountToModule(ctx, account.GetAddress(), authtypes.FeeCollectorName, tx.(sdk.FeeTx).GetFee()); err != nil {
			return err
		}
	}
	if err := account.SetSequence(claimed.Sequence); err != nil {
		return err
	}
	app.AccountKeeper.SetAccount(ctx, account)
	_, err = app.AnteHandler()(ctx, tx, false)
	return err
}

func TestNoMorePaymentsAreAdmittedThanTheirFeesCanBePaid(t *testing.T) {
	w := settings{blockGas: -1, prices: "0.0000025few"}.twins(t)
	w.edit(func(ctx sdk.Context, app *larkspur.App) { makeOdd(t, ctx, app) })
	admits := func(sequence uint64, fee int64) bool {
		e := plainEnvelope(1, sequence)
		e.fee.Amount = sdk.Coins{sdk.NewInt64Coin("few", fee)}
		return w.admits(e.signedBy(t, 1))
	}
	require.False(t, admits(0, 2), "the node asks 2.5")
	require.True(t, admits(2, 3))
	require.False(t, admits(3, 3), "the account has 11")
}

func TestAPaymentMayNameItsSignerAsItsFeesPayer(t *testing.T) {
	w := newTwins(t)
	paidBy := func(payer uint64) []byte {
		e := plainEnvelope(1, 0)
		e.fee.Payer = people.Address(payer).String()
		return e.signedBy(t, 1)
	}
	require.True(t, w.admits(paidBy(1)))
	require.False(t, w.admits(paidBy(2)))
	require.Equal(t, 1, w.decide([][]byte{paidBy(2), paidBy(1)}))
}

func TestNoForgeryIsAdmitted(t *testing.T) {
	w := newTwins(t)
	require.True(t, w.admits(larkspurtest.Payment(t, people, 5, 0, 0)))
	for i, forged := range slices.Delete(forgeries(t, 5, 0), 2, 3) { // that one is only ahead of its turn
		require.False(t, w.admits(forged), i)
	}
}

type refusal struct{}

func (refusal) AnteHandle(ctx sdk.Context, _ sdk.Tx, _ bool, _ sdk.AnteHandler) (sdk.Context, error) {
	return ctx, sdkerrors.ErrUnauthorized
}

func (refusal) IsAllowed(context.Context, string) (bool, error) { return false, nil }

func TestTheLedgerStandsAsideForAnApplicationsOwnCode(t *testing.T) {
	type ownBank struct{ bank.AppModule }
	type ownDirect struct{ direct.SignModeHandler }
	setChecks := func(app *larkspur.App, checks ...sdk.AnteDecorator) {
		ante, err := fastexec.Ante(app.AccountKeeper, app.BankKeeper, nil, app.TxConfig.SignModeHandler(), checks...)
		require.NoError(t, err)
		app.SetAnteHandler(ante)
	}
	for name, c := range map[string]struct {
		change             func(*larkspur.App)
		admitted, onLedger bool
	}{
		"control: it has none": {func(*larkspur.App) {}, true, true},
		"a bank module": {change: func(app *larkspur.App) {
			app.Modules.Modules[banktypes.ModuleName] = ownBank{app.Modules.Modules[banktypes.ModuleName].(bank.AppModule)}
		}},
		"a sign mode": {change: func(app *larkspur.App) {
			ante, err := fastexec.Ante(app.AccountKeeper, app.BankKeeper, nil, txsigning.NewHandlerMap(ownDirect{}))
			require.NoError(t, err)
			app.SetAnteHandler(ante)
		}},
		"a handler": {change: func(app *larkspur.App) { around(t, app, func(sdk.Context, sdk.Msg) {}) }},
		"a decoder": {change: func(app *larkspur.App) { app.TxConfig = ownDecoder{app.TxConfig} }},
		"a check":   {onLedger: true, change: func(app *larkspur.App) { setChecks(app, refusal{}) }},
	} {
		t.Run(name, func(t *testing.T) {
			build := func(shortcuts bool) *larkspur.App {
				app, _, err := larkspur.Ordinary(log.NewNopLogger(), dbm.NewMemDB(), "", baseapp.SetChainID(larkspurtest.ChainID))
				require.NoError(t, err)
				setChecks(app)
				if c.change(app); shortcuts {
					keys := app.CommitMultiStore().(*rootmulti.Store).StoreKeysByName()
					fastexec.NewOrdinary(app.Codec, keys[authtypes.StoreKey], keys[banktypes.StoreKey]).
						Install(app.BaseApp, app.TxConfig, app.AccountKeeper, viper.New(), &banktypes.MsgSend{})
					app.SetAnteHandler(wired.Answer(wired.Parts{Modules: app.Modules, Ante: app.AnteHandler(), PreBlocker: app.PreBlocker()}, app.AnteHandler()))
				}
				require.NoError(t, app.LoadLatestVersion())
				return app
			}
			w, e := settings{blockGas: -1}.begin(t, build(false), build(true)), plainEnvelope(1, 0)
			tx := e.carrying(t, 1, e.send())
			require.Equal(t, c.admitted, w.admits(tx))
			require.Equal(t, c.onLedger, len(watchHandlers(w)(tx)) == 1)
		})
	}
}

type ownDecoder struct{ client.TxConfig }

func (c ownDecoder) TxDecoder() sdk.TxDecoder {
	return func(encoded []byte) (sdk.Tx, error) {
		if len(encoded) > 10_000 {
			return nil, fmt.Errorf("%d bytes are too many", len(encoded))
		}
		return c.TxConfig.TxDecoder()(encoded)
	}
}

func TestACircuitBreakerStopsPayments(t *testing.T) {
	w := newTwins(t)
	w.edit(func(_ sdk.Context, app *larkspur.App) { app.MsgServiceRouter().SetCircuit(refusal{}) })
	require.Zero(t, w.decide(payments(t, 0)))
}
