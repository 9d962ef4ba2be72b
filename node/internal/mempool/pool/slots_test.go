package pool

import (
	"context"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
)

// parked leaves a client's early transaction with the pool, and returns what will have its verdict.
func (c *chain) parked(tx []byte) <-chan error {
	early, err := c.prepare(incomingOf(tx), fromClient, inFull)
	require.NoError(c.t, err)
	var g gap
	require.ErrorAs(c.t, c.admit(early), &g)
	verdict := make(chan error, 1)
	early.tell = func(err error) { verdict <- err }
	require.True(c.t, c.park(early, g.claimed))
	return verdict
}

func TestAnAccountsWaitingTransactionsShareTheirPredecessorsTurn(t *testing.T) {
	c, txs := newSerialChain(t, true, func(_ *larkspur.App, ctx sdk.Context, tx sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		if claims, _ := claimsOf(tx); claims[0].sequence == 3 {
			return ctx, sdkerrors.ErrInsufficientFee
		}
		return next(ctx)
	}), stream(t, 5)
	forged := c.parked(resigned(t, txs[1], func(signature []byte) { signature[5]++ }))
	fifth, fourth, third, second := c.parked(txs[4]), c.parked(txs[3]), c.parked(txs[2]), c.parked(txs[1])
	c.submit(txs[0])
	require.NoError(t, <-second)
	require.NoError(t, <-third)
	require.ErrorIs(t, <-fourth, sdkerrors.ErrInsufficientFee)
	require.ErrorIs(t, <-forged, errItsTurn, "its own client is to have it checked")
	require.Empty(t, fifth)
	require.Equal(t, txs[:3], c.Txs())
}

func TestAClientThatGivesUpIsToldWhetherItsTransactionWasKept(t *testing.T) {
	c := newSerialChain(t, true, unchanged)
	for account := range uint64(20) {
		first, second := pay(t, 1+account, 0), pay(t, 1+account, 1)
		ctx, giveUp := context.WithCancel(t.Context())
		answer := make(chan error)
		go func() { answer <- c.submitSince(ctx, second, time.Now()) }()
		require.Eventually(t, c.isEarly, time.Minute, time.Millisecond)
		time.AfterFunc(time.Duration(account)*50*time.Microsecond, giveUp)
		c.submit(first)
		err := <-answer
		require.Equal(t, err == nil, c.holds(IDOf(second)), err)
	}
}

func TestWhatComesDuringABlockIsReadMeanwhileAndCheckedOldestFirst(t *testing.T) {
	const count = 40
	c, began := newSerialChain(t, true, unchanged), time.Now()
	endBlock := c.Pool.app.Check()
	txs, answers := make([][]byte, count), make(chan error, count)
	waiting := func(count int) {
		require.Eventually(t, func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return len(c.slotOf(payments, "").line) == count
		}, time.Minute, time.Millisecond)
	}
	for i := range count {
		tx := pay(t, uint64(1+i), 0)
		txs[count-1-i] = tx
		go func() { answers <- c.submitSince(t.Context(), tx, began.Add(-time.Duration(i))) }()
	}
	waiting(count)
	ctx, giveUp := context.WithCancel(t.Context())
	go func() { answers <- c.submitSince(ctx, pay(t, 1+count, 0), began) }()
	waiting(count + 1)
	giveUp()
	require.ErrorIs(t, <-answers, context.Canceled)
	endBlock()
	for range count {
		require.NoError(t, <-answers)
	}
	require.Equal(t, txs, c.Txs())
}
