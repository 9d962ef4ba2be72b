package mempool

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
)

var (
	people      = population.New(1, 10, 0)
	junk        = cmttypes.Tx("junk")
	expired     = Refusal{&abci.ResponseCheckTx{Codespace: sdkerrors.RootCodespace, Code: sdkerrors.ErrTxTimeoutHeight.ABCICode()}}
	undecodable = Refusal{&abci.ResponseCheckTx{Codespace: sdkerrors.RootCodespace, Code: sdkerrors.ErrTxDecode.ABCICode()}}
)

// onlyTx is an index whose one transaction has every event.
type onlyTx struct {
	txindex.Index
	tx cmttypes.Tx
}

func (onlyTx) Last() int64 { return 1 }

func (onlyTx) Lacks(txindex.Plan) error { return nil }

func (x onlyTx) Txs(context.Context, txindex.Plan, txindex.Paging) (txindex.Found[*abci.TxResult], error) {
	return txindex.Found[*abci.TxResult]{Page: []*abci.TxResult{{Height: 1, Tx: x.tx}}, Total: 1}, nil
}

func (x onlyTx) Tx(_ context.Context, hash []byte) (found *abci.TxResult, _ txindex.Span, _ error) {
	if bytes.Equal(hash, x.tx.Hash()) {
		found = &abci.TxResult{Height: 1, Tx: x.tx}
	}
	return found, txindex.Span{First: 1}, nil
}

// afterBlock is a node that has started after the first block, which ran a transaction and left every sequence at 0.
func afterBlock(t *testing.T, ran cmttypes.Tx) *Front {
	db := dbm.NewMemDB()
	state := cosmos.NewRootStore(db, log.NewNopLogger())
	state.SetIAVLSyncPruning(true)
	state.MountStoreWithDB(storetypes.NewKVStoreKey(authtypes.StoreKey), storetypes.StoreTypeIAVL, nil)
	require.NoError(t, state.LoadLatestVersion())
	f := newFront(t, t.TempDir())
	f.Tip, f.Blocks, f.Index = tip.New(state.Commit().Version), WatchBlocks(nil), onlyTx{tx: ran}
	f.Ledger = NewLedger(larkspur.Encoding().TxConfig.TxDecoder(), larkspur.Encoding().Codec, state)
	f.AppTurn = func() func() { return func() {} }
	return f
}

func TestBytesThatRanGetNoCodeThoughTheStateSaysThatTheyCannotHave(t *testing.T) {
	timeForANonce := larkspurtest.Edited(t, people, 1, larkspurtest.Payment(t, people, 1, 2, 1<<40), func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.TimeoutHeight = 1 })
	for name, tx := range map[string]cmttypes.Tx{"an upgrade has removed its message": junk, "it has a time for a nonce, and has expired since": timeForANonce} {
		refusal := expired
		if bytes.Equal(tx, junk) {
			refusal = undecodable
		}
		answer, err := afterBlock(t, tx).verdict(t.Context(), Request{Tx: tx}, refusal)
		require.NoError(t, err, name)
		assert.Zero(t, answer.Check.Code, name)

		answer, err = afterBlock(t, nil).verdict(t.Context(), Request{Tx: tx}, refusal)
		require.NoError(t, err, name)
		assert.NotZero(t, answer.Check.Code, name)
	}
}

// Its BaseApp may read more than the decoder that it gives its clients.
func TestOnlyTheApplicationCanCallBytesMalformed(t *testing.T) {
	for _, cause := range []error{nil, ErrFull, unfunded} {
		answer, err := afterBlock(t, nil).verdict(t.Context(), Request{Tx: junk}, cause)
		require.NoError(t, err)
		assert.Nil(t, answer, cause)
	}
}

// selfChecking is a transaction, and its one message.
type selfChecking struct {
	sdk.Tx
	sdk.Msg
	check func() error
}

func (s selfChecking) GetMsgs() []sdk.Msg   { return []sdk.Msg{s} }
func (s selfChecking) ValidateBasic() error { return s.check() }

func TestAMessagesOwnCheckIsCalledInTheApplicationsTurn(t *testing.T) {
	f, inTurn := afterBlock(t, nil), false
	f.AppTurn = func() func() {
		inTurn = true
		return func() { inTurn = false }
	}
	f.Ledger.decode = func([]byte) (sdk.Tx, error) {
		return selfChecking{check: func() error {
			assert.True(t, inTurn)
			return sdkerrors.ErrInvalidCoins
		}}, nil
	}
	refusal := Refusal{&abci.ResponseCheckTx{Codespace: sdkerrors.RootCodespace, Code: sdkerrors.ErrInvalidCoins.ABCICode()}}
	answer, err := f.verdict(t.Context(), Request{Tx: junk}, refusal)
	require.NoError(t, err)
	require.Equal(t, refusal.Code, answer.Check.Code)
}

func TestAnUnorderedTransactionIsTheRivalOnlyOfItsCopies(t *testing.T) {
	first := larkspurtest.Payment(t, people, 1, 2, 0)
	unordered := func(memo string) []byte {
		return larkspurtest.Edited(t, people, 1, first, func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.Unordered, body.Memo = true, memo })
	}
	f := afterBlock(t, append([]byte{0x0a, 0}, unordered("copied")...))
	hasRival := func(tx []byte) bool {
		rival, err := f.rivalOf(t.Context(), tx, f.Ledger.termsOf(tx).claims)
		require.NoError(t, err)
		return rival != nil
	}
	require.False(t, hasRival(first), "it has not used sequence 0")
	require.False(t, hasRival(unordered("another")))
	require.True(t, hasRival(unordered("copied")))
}

func TestOnlyAFewRefusalsAreLookedIntoAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := afterBlock(t, nil)
		_, err := f.verdict(t.Context(), Request{Tx: junk}, undecodable)
		require.NoError(t, err)
		for range searchesAtOnce {
			end, err := f.searches.Await(t.Context(), fair.Client{})
			require.NoError(t, err)
			defer end()
		}
		_, err = f.verdict(t.Context(), Request{Tx: junk}, undecodable)
		require.ErrorIs(t, err, tip.ErrCatchingUp)
	})
}

func TestOneAddressCannotKeepAnothersRefusalFromBeingLookedInto(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := afterBlock(t, nil)
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 100 * searchesAtOnce {
			flood.Go(func() {
				end, _ := f.searches.Await(t.Context(), fair.ClientAt("192.0.2.1:1"))
				time.Sleep(verdictPatience / 10)
				end()
			})
		}
		synctest.Wait()
		answer, err := f.verdict(t.Context(), Request{Tx: junk, From: fair.ClientAt("192.0.2.2:1")}, undecodable)
		require.NoError(t, err)
		require.NotZero(t, answer.Check.Code)
	})
}

// partIndex finds nothing, in the blocks from some height on.
type partIndex struct {
	onlyTx
	first   int64
	failure error
}

func (x partIndex) Tx(context.Context, []byte) (*abci.TxResult, txindex.Span, error) {
	return nil, txindex.Span{First: x.first}, x.failure
}

func expiring(t *testing.T, sequence uint64) cmttypes.Tx {
	return larkspurtest.Edited(t, people, 1, larkspurtest.Payment(t, people, 1, 2, sequence), func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.TimeoutHeight = 1 })
}

func TestBytesThatMayHaveRunInABlockThatWasNotSearchedGetNoCode(t *testing.T) {
	removed := bytes.Replace(larkspurtest.Payment(t, people, 1, 2, 0), []byte("MsgPay"), []byte("MsgOld"), 1)
	for name, index := range map[string]txindex.Index{"none": nil, "pruned": partIndex{first: 2}, "damaged": partIndex{first: 1, failure: io.ErrUnexpectedEOF}} {
		f := afterBlock(t, nil)
		f.Index = index
		getsCode := func(tx cmttypes.Tx, cause error) bool {
			answer, err := f.verdict(t.Context(), Request{Tx: tx}, cause)
			return err == nil && answer.Check.IsErr()
		}
		assert.False(t, getsCode(removed, undecodable), "%s: an upgrade has removed its message", name)
		assert.False(t, getsCode(expiring(t, 1<<40), expired), "%s: it has a time for a nonce", name)
		assert.True(t, getsCode(junk, undecodable), "%s: no version could read it", name)
		assert.True(t, getsCode(expiring(t, 0), expired), "%s: its sequence is still the account's next", name)
	}
}

func TestOnlyTheApplicationCanCallBytesExpired(t *testing.T) {
	for _, cause := range []error{nil, ErrFull, unfunded} {
		answer, err := afterBlock(t, nil).verdict(t.Context(), Request{Tx: expiring(t, 0)}, cause)
		require.NoError(t, err)
		assert.Nil(t, answer, cause)
	}
}

// So it is with an Ethereum transaction.
func TestAFailureIsNotFinalJustBecauseTheStateCannotTraceIt(t *testing.T) {
	f := afterBlock(t, nil)
	failed := &abci.TxResult{Height: 1, Tx: junk, Result: abci.ExecTxResult{Code: unfunded.Code}}
	require.NoError(t, f.Doubt(failed, 1), "it cannot be decoded")
	f.Ledger.decode = func([]byte) (sdk.Tx, error) { return selfChecking{check: func() error { return nil }}, nil }
	require.ErrorContains(t, f.Doubt(failed, 1), "may still take effect")
}

// The wallet may have sent it to another node too, or may send it again, once the chain has that version.
func TestBytesThatTheNextVersionMayRunGetNoCode(t *testing.T) {
	f, next := afterBlock(t, nil), bytes.Replace(larkspurtest.Payment(t, people, 1, 2, 0), []byte("MsgPay"), []byte("MsgNew"), 1)
	answer, err := f.verdict(t.Context(), Request{Tx: next}, undecodable)
	require.NoError(t, err)
	assert.Nil(t, answer)
	failed := &abci.TxResult{Height: 1, Tx: next, Result: abci.ExecTxResult{Code: undecodable.Code}}
	assert.ErrorContains(t, f.Doubt(failed, 1), "may still take effect")
}

// Two pairs of its members have signed one payment, and share no signature.
func TestAnotherAssemblyOfAMultisigsPaymentGetsNoCode(t *testing.T) {
	assembled := func(to uint64, members ...byte) cmttypes.Tx {
		var list cryptotypes.MultiSignature
		for _, member := range members {
			list.Signatures = append(list.Signatures, bytes.Repeat([]byte{member}, 64))
		}
		signature, err := list.Marshal()
		require.NoError(t, err)
		return larkspurtest.Copied(t, larkspurtest.Payment(t, people, 1, to, 0), func(raw *txtypes.TxRaw) { raw.Signatures[0] = signature })
	}
	f := afterBlock(t, assembled(2, 1, 2))
	find := func(tx cmttypes.Tx) error {
		_, err := f.findRun(t.Context(), Request{Tx: tx}, f.Ledger.termsOf(tx), fate{}, 1)
		return err
	}
	require.ErrorIs(t, find(assembled(2, 3, 4)), copies.ErrCopied)
	require.NoError(t, find(assembled(3, 3, 4)), "another payment does")
}
