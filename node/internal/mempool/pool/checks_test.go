package pool

import (
	"sync"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/server"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/serving"
)

// malformed passes the ante handler, and fails its message's own check.
func malformed(t testing.TB, from uint64) []byte {
	return larkspurtest.Tx(t, people, from, 0, &transfertypes.MsgTransfer{Sender: people.Address(from).String(), Token: coins(1)[0]})
}

func TestEachInALineHasItsOwnVerdict(t *testing.T) {
	c := newSerialChain(t, true, unchanged)
	stock, err := c.app.CheckTx(&abci.RequestCheckTx{Tx: malformed(t, 4)})
	require.NoError(t, err)
	txs := [][]byte{pay(t, 1, 0), pay(t, 1, 0), pay(t, 1, 2), resigned(t, pay(t, 3, 0), func(s []byte) { s[5]++ }), pay(t, 1, 1), malformed(t, 4)}
	verdicts, endBlock := make([]error, len(txs)), c.Pool.app.Check()
	var told sync.WaitGroup
	for i, tx := range txs {
		heard, err := c.prepare(incomingOf(tx), fromPeer, inFull)
		require.NoError(t, err)
		told.Add(1)
		heard.tell = func(err error) { verdicts[i] = err; told.Done() }
		c.enqueue(heard)
	}
	endBlock()
	told.Wait()
	for i, want := range []error{nil, mempool.ErrSeen, mempool.ErrAhead, sdkerrors.ErrUnauthorized, nil} {
		require.ErrorIs(t, verdicts[i], want, i)
	}
	for _, verdict := range []error{verdicts[5], c.Submit(malformed(t, 4))} {
		var refusal mempool.Refusal
		require.ErrorAs(t, refusalOf(verdict), &refusal)
		require.Equal(t, stock.Code, refusal.Code)
	}
	require.Equal(t, stream(t, 2), c.Txs())
}

func TestAnEarlyTransactionDoesNotWaitForTheApplication(t *testing.T) {
	c, txs := newSerialChain(t, true, unchanged), stream(t, 3)
	c.submit(txs[0])
	done := c.Pool.app.Check()
	require.ErrorIs(t, c.hear(txs[2], inFull), mempool.ErrAhead)
	done()
	c.commitUntended(c.view.Load().since, txs[:2]...)
	require.NoError(t, c.hear(txs[2], inFull), "a block has run its predecessor, which was never here")
}

func TestABlockIsNeverGivenWhatACheckHasSeen(t *testing.T) {
	var seen []sdk.Tx
	c := newSerialChain(t, true, func(_ *larkspur.App, ctx sdk.Context, tx sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		seen = append(seen, tx)
		return next(ctx)
	})
	c.submit(stream(t, 2)...)
	c.commit()
	app := c.Wrap(server.NewCometABCIWrapper(c.app))
	proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 3, MaxTxBytes: 1 << 20})
	require.NoError(t, err)
	_, err = app.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 3, Time: c.view.Load().since, Txs: proposal.Txs})
	require.NoError(t, err)
	require.Len(t, seen, 6)
	for i, checked := range seen[:2] {
		require.Same(t, checked, seen[2+i])
		require.NotSame(t, checked, seen[4+i])
	}
}

func TestACheckInALineIsARequestWhosePanicEndsOnlyIt(t *testing.T) {
	var kinds []serving.Kind
	c := newSerialChain(t, true, func(_ *larkspur.App, ctx sdk.Context, tx sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		if people.Address(2).Equals(sdk.AccAddress(tx.(sdk.FeeTx).FeePayer())) {
			panic("fatal")
		}
		kinds = append(kinds, serving.Current())
		return next(ctx)
	})
	c.submit(pay(t, 1, 0))
	require.ErrorIs(t, c.Submit(pay(t, 2, 0)), sdkerrors.ErrPanic)
	c.submit(pay(t, 1, 1))
	require.Equal(t, []serving.Kind{serving.Request, serving.Request}, kinds)
}
