package changeover_test

import (
	"fmt"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/x/changeover/types"
)

const direct, amino = signing.SignMode_SIGN_MODE_DIRECT, signing.SignMode_SIGN_MODE_LEGACY_AMINO_JSON

// wallet opens an account with a hundred coins, of which its fee is one.
func (c *chain) wallet(mode signing.SignMode, keys int) larkspurtest.Wallet {
	w := larkspurtest.Wallet{Mode: mode, ChainID: chainID, Gas: 400_000, Fee: sdk.NewCoins(stake(1))}
	for i := range keys {
		w.Keys = append(w.Keys, accountKey(fmt.Sprint("wallet", c.height, i)))
	}
	c.send(banktypes.NewMsgSend(account("user"), w.Address(), sdk.NewCoins(stake(100))))
	w.Number = c.app.AccountKeeper.GetAccount(c.state(), w.Address()).GetAccountNumber()
	return w
}

func (c *chain) sequenceOf(w larkspurtest.Wallet) uint64 {
	return c.app.AccountKeeper.GetAccount(c.state(), w.Address()).GetSequence()
}

func paymentBy(w larkspurtest.Wallet) sdk.Msg {
	return banktypes.NewMsgSend(w.Address(), account("user"), sdk.NewCoins(stake(1)))
}

func forEachWallet(t *testing.T, test func(*testing.T, *chain, larkspurtest.Wallet)) {
	for _, mode := range []signing.SignMode{direct, amino} {
		for _, keys := range []int{1, 3} {
			t.Run(fmt.Sprint(mode, " keys ", keys), func(t *testing.T) {
				c := newChain(t, oldSet)
				test(t, c, c.wallet(mode, keys))
			})
		}
	}
}

func editBody(t testing.TB, raw *txtypes.TxRaw, edit func(*txtypes.TxBody)) {
	var body txtypes.TxBody
	require.NoError(t, body.Unmarshal(raw.BodyBytes))
	edit(&body)
	raw.BodyBytes = must(body.Marshal())
}

func editAuth(t testing.TB, raw *txtypes.TxRaw, edit func(*txtypes.AuthInfo)) {
	var auth txtypes.AuthInfo
	require.NoError(t, auth.Unmarshal(raw.AuthInfoBytes))
	edit(&auth)
	raw.AuthInfoBytes = must(auth.Marshal())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestATransactionThatFailsInItsTurnNeverTakesEffect(t *testing.T) {
	forEachWallet(t, func(t *testing.T, c *chain, w larkspurtest.Wallet) {
		dear, starved := w, w
		dear.Fee = sdk.NewCoins(stake(101))
		starved.Gas, starved.Sequence, w.Sequence = 100, 1, 2
		failed := [][]byte{dear.Tx(t, paymentBy(w)), starved.Tx(t, paymentBy(w))}
		results := c.block(failed...)
		require.Equal(t, sdkerrors.ErrInsufficientFunds.ABCICode(), results[0].Code)
		require.Equal(t, sdkerrors.ErrOutOfGas.ABCICode(), results[1].Code)
		require.True(t, types.UsedSequence(results[0]) && types.UsedSequence(results[1]))
		require.EqualValues(t, 2, c.sequenceOf(w))
		require.Equal(t, stake(100), c.app.BankKeeper.GetBalance(c.state(), w.Address(), stake(0).Denom))

		c.send(banktypes.NewMsgSend(account("user"), w.Address(), sdk.NewCoins(stake(1000))))
		results = c.block(failed[0], w.Tx(t, paymentBy(w)))
		require.Equal(t, sdkerrors.ErrWrongSequence.ABCICode(), results[0].Code)
		require.Zero(t, results[1].Code, "its successor is as good as it was")
	})
}

func TestNobodyCanUseUpAnothersSequence(t *testing.T) {
	forEachWallet(t, func(t *testing.T, c *chain, w larkspurtest.Wallet) {
		require.Zero(t, c.block(w.Tx(t, paymentBy(w)))[0].Code) // which records its key
		w.Sequence++
		dear := w
		dear.Fee = sdk.NewCoins(stake(1000))
		signedAs := func(change func(*larkspurtest.Wallet)) []byte {
			other := dear
			change(&other)
			return other.Tx(t, paymentBy(w))
		}
		good := w.Tx(t, paymentBy(w))
		for name, tx := range map[string][]byte{
			"another key":           signedAs(func(w *larkspurtest.Wallet) { w.Keys = []cryptotypes.PrivKey{accountKey("stranger")} }),
			"another chain":         signedAs(func(w *larkspurtest.Wallet) { w.ChainID = "testnet" }),
			"another number":        signedAs(func(w *larkspurtest.Wallet) { w.Number++ }),
			"ahead of its turn":     signedAs(func(w *larkspurtest.Wallet) { w.Sequence++ }),
			"a sequence that's old": signedAs(func(w *larkspurtest.Wallet) { w.Sequence-- }),
			"a raised fee": larkspurtest.Copied(t, good, func(raw *txtypes.TxRaw) {
				editAuth(t, raw, func(auth *txtypes.AuthInfo) { auth.Fee.Amount = dear.Fee })
			}),
			"a stranger's public key": larkspurtest.Copied(t, good, func(raw *txtypes.TxRaw) {
				editAuth(t, raw, func(auth *txtypes.AuthInfo) {
					auth.SignerInfos[0].PublicKey = must(codectypes.NewAnyWithValue(accountKey("stranger").PubKey()))
				})
			}),
			"no mode of signing": larkspurtest.Copied(t, good, func(raw *txtypes.TxRaw) {
				editAuth(t, raw, func(auth *txtypes.AuthInfo) { auth.SignerInfos[0].ModeInfo = &txtypes.ModeInfo{} })
			}),
			"no signature": larkspurtest.Copied(t, good, func(raw *txtypes.TxRaw) { raw.Signatures = nil }),
		} {
			result := c.block(tx)[0]
			require.NotZero(t, result.Code, name)
			require.False(t, types.UsedSequence(result), name)
			require.Equal(t, w.Sequence, c.sequenceOf(w), name)
		}
		require.Zero(t, c.block(good)[0].Code)
	})
}

func TestAnExpiredTransactionCannotTakeTheSequenceFromItsReplacement(t *testing.T) {
	c := newChain(t, oldSet)
	user := c.app.AccountKeeper.GetAccount(c.state(), account("user"))
	expired := larkspurtest.Copied(t, c.tx(payment(account("old1"))), func(raw *txtypes.TxRaw) {
		editBody(t, raw, func(body *txtypes.TxBody) { body.TimeoutHeight = 1 })
		text := &txtypes.SignDoc{BodyBytes: raw.BodyBytes, AuthInfoBytes: raw.AuthInfoBytes, ChainId: chainID, AccountNumber: user.GetAccountNumber()}
		raw.Signatures[0] = must(accountKey("user").Sign(must(text.Marshal())))
	})
	results := c.block(expired, c.tx(payment(account("old2"))))
	require.Equal(t, sdkerrors.ErrTxTimeoutHeight.ABCICode(), results[0].Code)
	require.Zero(t, results[1].Code)
}

func TestFailuresThatPayNothingAreBoundedByTheBlocksGasAndTheRestKeepTheirSequences(t *testing.T) {
	for _, metered := range []bool{false, true} {
		c := newChain(t, oldSet)
		if metered {
			cosmos.MeterBlocks(c.app.BaseApp)
		}
		w := c.wallet(direct, 1)
		params := c.app.GetConsensusParams(c.state())
		params.Block.MaxGas = 2_000_000
		require.NoError(t, c.app.StoreConsensusParams(c.state(), params))
		c.block()
		var txs [][]byte
		for w.Gas = 0; w.Sequence < 200; w.Sequence++ {
			txs = append(txs, w.Tx(t, paymentBy(w)))
		}
		c.block(txs...)
		require.Positive(t, c.sequenceOf(w))
		require.Less(t, c.sequenceOf(w), uint64(150))
	}
}

func TestCheckTxUsesUpNoSequenceAndChargesForPadding(t *testing.T) {
	c := newChain(t, oldSet)
	w := c.wallet(amino, 1)
	tx := w.Tx(t, paymentBy(w))
	require.Equal(t, sdkerrors.ErrOutOfGas.ABCICode(), must(c.app.CheckTx(&abci.RequestCheckTx{Tx: larkspurtest.Padded(tx, 1, 50_000)})).Code)
	require.Zero(t, must(c.app.CheckTx(&abci.RequestCheckTx{Tx: tx})).Code)
}

func TestACopyDoesWhatTheOriginalWouldToTheUnitOfGas(t *testing.T) {
	const padding = 35_000 // which would leave gas for the fee, and none for the message
	type copier struct {
		amino, multisig bool // what the original must be
		edit            func(*txtypes.TxRaw)
	}
	copiers := map[string]copier{
		"a repeated memo": {amino: true, edit: func(raw *txtypes.TxRaw) {
			raw.BodyBytes = append(larkspurtest.Padded(raw.BodyBytes, 2, padding), 0x12, 0)
		}},
		"a repeated address": {amino: true, edit: func(raw *txtypes.TxRaw) {
			editBody(t, raw, func(body *txtypes.TxBody) {
				body.Messages[0].Value = larkspurtest.Padded(body.Messages[0].Value, 1, padding)
			})
		}},
		"a message within a message": {amino: true, edit: func(raw *txtypes.TxRaw) {
			editBody(t, raw, func(body *txtypes.TxBody) {
				var proposal govv1.MsgSubmitProposal
				require.NoError(t, proposal.Unmarshal(body.Messages[1].Value))
				proposal.Messages[0].Value = larkspurtest.Padded(proposal.Messages[0].Value, 1, padding)
				body.Messages[1].Value = must(proposal.Marshal())
			})
		}},
		"a tip": {amino: true, edit: func(raw *txtypes.TxRaw) {
			tip := larkspurtest.Padded(nil, 2, padding)
			raw.AuthInfoBytes = slices.Concat(raw.AuthInfoBytes, larkspurtest.Padded(nil, 3, len(tip))[:4], tip)
		}},
		"a repeated public key": {amino: true, edit: func(raw *txtypes.TxRaw) {
			editAuth(t, raw, func(auth *txtypes.AuthInfo) {
				if key := auth.SignerInfos[0].PublicKey; auth.SignerInfos[0].ModeInfo.GetMulti() == nil {
					key.Value = larkspurtest.Padded(key.Value, 1, padding)
				} else {
					key.Value = slices.Concat(slices.Repeat([]byte{0x08, 1}, padding/2), key.Value) // its threshold
				}
			})
		}},
		"a signature that is never read": {amino: true, multisig: true, edit: func(raw *txtypes.TxRaw) {
			raw.Signatures[0] = append(raw.Signatures[0], larkspurtest.Padded(nil, 1, padding)...)
			editAuth(t, raw, func(auth *txtypes.AuthInfo) {
				multi := auth.SignerInfos[0].ModeInfo.GetMulti()
				multi.ModeInfos = append(multi.ModeInfos, &txtypes.ModeInfo{Sum: &txtypes.ModeInfo_Single_{Single: &txtypes.ModeInfo_Single{Mode: direct}}})
			})
		}},
		"a length in two bytes": {multisig: true, edit: func(raw *txtypes.TxRaw) {
			raw.Signatures[0] = slices.Concat([]byte{0x0a, 0xc0, 0x00}, raw.Signatures[0][2:])
		}},
	}
	forEachWallet(t, func(t *testing.T, _ *chain, kind larkspurtest.Wallet) {
		// Each run is on a chain of its own, so that all meet the same state.
		run := func(alter func([]byte) []byte) *abci.ExecTxResult {
			c := newChain(t, oldSet)
			w := c.wallet(kind.Mode, len(kind.Keys))
			require.Zero(t, c.block(w.Tx(t, paymentBy(w)))[0].Code) // which records its key
			w.Sequence++
			grant := banktypes.NewMsgSend(sdk.MustAccAddressFromBech32(governance), w.Address(), sdk.NewCoins(stake(1)))
			proposal := must(govv1.NewMsgSubmitProposal([]sdk.Msg{grant}, sdk.NewCoins(stake(1)), w.Address().String(), "", "a grant", "a grant", false))
			return c.block(alter(w.Tx(t, paymentBy(w), proposal)))[0]
		}
		original := run(slices.Clone)
		require.Zero(t, original.Code, original.Log)
		same := func(name string, copied *abci.ExecTxResult) {
			require.Zero(t, copied.Code, "%s: %s", name, copied.Log)
			require.Equal(t, original.GasUsed, copied.GasUsed, name)
		}
		same("a repeated body", run(func(tx []byte) []byte { return larkspurtest.Padded(tx, 1, padding) }))
		for name, copier := range copiers {
			if (!copier.amino || kind.Mode == amino) && (!copier.multisig || len(kind.Keys) > 1) {
				same(name, run(func(tx []byte) []byte { return larkspurtest.Copied(t, tx, copier.edit) }))
			}
		}
	})
}
