package fastexec_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/math"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/client"
	clienttx "github.com/cosmos/cosmos-sdk/client/tx"
	"github.com/cosmos/cosmos-sdk/runtime"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	vesting "github.com/cosmos/cosmos-sdk/x/auth/vesting/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/node/fast/fastexec"
)

func coins(amount int64) sdk.Coins { return sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, amount)} }

// oddPayment is an ordinary payment, with a change.
func oddPayment(t *testing.T, from, sequence uint64, change func(client.TxBuilder, *records.MsgPay)) []byte {
	const mode = signing.SignMode_SIGN_MODE_DIRECT
	config, key := larkspur.Encoding().TxConfig, people.Key(from)
	pay := &records.MsgPay{Sender: people.Address(from).String(), Recipient: people.Address((from + 1) % 40).String(), Amount: coins(1)[0]}
	builder := config.NewTxBuilder()
	builder.SetGasLimit(1_000_000)
	builder.SetFeeAmount(coins(10))
	change(builder, pay)
	require.NoError(t, builder.SetMsgs(pay))
	require.NoError(t, builder.SetSignatures(signing.SignatureV2{PubKey: key.PubKey(), Sequence: sequence, Data: &signing.SingleSignatureData{SignMode: mode}}))
	signer := authsigning.SignerData{ChainID: larkspurtest.ChainID, AccountNumber: population.AccountNumber(from), Sequence: sequence, PubKey: key.PubKey()}
	signature, err := clienttx.SignWithPrivKey(context.Background(), mode, signer, builder, key, config, sequence)
	require.NoError(t, err)
	require.NoError(t, builder.SetSignatures(signature))
	tx, err := config.TxEncoder()(builder.GetTx())
	require.NoError(t, err)
	return tx
}

// The twins compare every result, event, unit of gas and state root.
func TestOrdinaryPaymentsComeOutAsTheSDKs(t *testing.T) {
	w, draws := newTwins(t), rand.New(rand.NewPCG(1, 2))
	for _, app := range []*larkspur.App{w.stock, w.quick} {
		ctx := app.NewUncachedContext(false, app.GetContextForCheckTx(nil).BlockHeader())
		base := app.AccountKeeper.GetAccount(ctx, people.Address(7)).(*authtypes.BaseAccount)
		locked, err := vesting.NewPermanentLockedAccount(base, app.BankKeeper.GetAllBalances(ctx, people.Address(7)).Sub(coins(50)...))
		require.NoError(t, err)
		vesting.RegisterInterfaces(app.InterfaceRegistry)
		app.AccountKeeper.SetAccount(ctx, locked)
	}
	w.decide(nil)
	var balance math.Int
	type builder = client.TxBuilder
	changes := []func(builder, *records.MsgPay){
		func(builder, *records.MsgPay) {},
		func(b builder, _ *records.MsgPay) { b.SetMemo(strings.Repeat("m", 250+draws.IntN(12))) },
		func(b builder, _ *records.MsgPay) { b.SetGasLimit(draws.Uint64N(100_000)) },
		func(b builder, _ *records.MsgPay) { b.SetFeeAmount(nil) },
		func(b builder, _ *records.MsgPay) { b.SetFeeAmount(coins(0)) },
		func(b builder, _ *records.MsgPay) { b.SetFeeAmount(sdk.Coins{sdk.NewInt64Coin("other", 1)}) },
		func(b builder, _ *records.MsgPay) { b.SetFeeAmount(append(coins(1), sdk.NewInt64Coin("zzz", 1))) },
		func(b builder, _ *records.MsgPay) { b.SetFeeGranter(people.Address(1)) },
		func(b builder, pay *records.MsgPay) { b.SetFeePayer(sdk.MustAccAddressFromBech32(pay.Sender)) },
		func(b builder, _ *records.MsgPay) { b.SetTimeoutHeight(uint64(w.height) + draws.Uint64N(3)) },
		func(b builder, _ *records.MsgPay) { b.SetTimeoutTimestamp(time.Unix(w.height+draws.Int64N(3), 0)) },
		func(b builder, _ *records.MsgPay) { b.SetUnordered(true) },
		func(_ builder, pay *records.MsgPay) { pay.Recipient = pay.Sender },
		func(_ builder, pay *records.MsgPay) { pay.Recipient = sdk.AccAddress{byte(draws.IntN(9))}.String() },
		func(_ builder, pay *records.MsgPay) { pay.Recipient = authtypes.NewModuleAddress("gov").String() },
		func(_ builder, pay *records.MsgPay) { pay.Amount.Denom = "other" },
		func(_ builder, pay *records.MsgPay) { pay.Amount.Amount = balance.QuoRaw(2).AddRaw(1) },
		func(_ builder, pay *records.MsgPay) { // about all that the fee leaves
			pay.Amount.Amount = math.MaxInt(math.OneInt(), balance.SubRaw(9+draws.Int64N(3)))
		},
	}
	const blocks, senders = 30, 39
	succeeded := 0
	for range blocks {
		var txs [][]byte
		for from := uint64(1); from <= senders; from++ {
			ctx := w.stock.NewContext(true)
			balance = w.stock.BankKeeper.GetBalance(ctx, people.Address(from), larkspur.Denom).Amount
			sequence := w.stock.AccountKeeper.GetAccount(ctx, people.Address(from)).GetSequence()
			txs = append(txs, oddPayment(t, from, sequence, changes[draws.IntN(len(changes))]), oddPayment(t, from, sequence+1, changes[0]))
		}
		succeeded += w.decide(txs)
	}
	require.Greater(t, succeeded, blocks*senders/2)
}

// Twins would also agree if the bank's shortcut were never taken.
func TestAnOrdinaryTransferNeverReachesTheSDKsBank(t *testing.T) {
	w := newTwins(t)
	keys := w.quick.CommitMultiStore().(*rootmulti.Store).StoreKeysByName()
	broken := bankkeeper.NewBaseKeeper(w.quick.Codec, runtime.NewKVStoreService(storetypes.NewKVStoreKey("never mounted")),
		w.quick.AccountKeeper, nil, w.quick.BankKeeper.GetAuthority(), log.NewNopLogger())
	bank := fastexec.NewOrdinary(w.quick.Codec, keys[authtypes.StoreKey], keys[banktypes.StoreKey]).Bank(broken)
	require.NoError(t, bank.SendCoins(w.quick.NewContext(true), people.Address(1), people.Address(2), coins(1)))
}
