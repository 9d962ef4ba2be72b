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

func (c *chain) follows(tx []byte) (withdraw func() bool) {
	var g gap
	require.ErrorAs(c.t, c.readAndAdmit(tx, fromClient), &g)
	return c.follow(g)
}

func TestAnAccountsWaitingTransactionsShareTheirPredecessorsTurn(t *testing.T) {
	c, txs := newSerialChain(t, true, func(_ *larkspur.App, ctx sdk.Context, tx sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		if claims, _ := claimsOf(tx); claims[0].sequence == 3 {
			return ctx, sdkerrors.ErrInsufficientFee
		}
		return next(ctx)
	}), stream(t, 5)
	forged := c.follows(resigned(t, txs[1], func(signature []byte) { signature[5]++ }))
	fifth, fourth, third, second := c.follows(txs[4]), c.follows(txs[3]), c.follows(txs[2]), c.follows(txs[1])
	c.submit(txs[0])
	require.Equal(t, txs[:3], c.Txs())
	require.Equal(t, []bool{false, true, true, false, false}, []bool{forged(), second(), third(), fourth(), fifth()})
}

func TestAClientThatGivesUpIsToldWhetherItsTransactionWasKept(t *testing.T) {
	c := newSerialChain(t, true, unchanged)
	for account := range uint64(20) {
		first, second := pay(t, 1+account, 0), pay(t, 1+account, 1)
		ctx, giveUp := context.WithCancel(t.Context())
		answer := make(chan error)
		go func() { answer <- c.submitSince(ctx, second, time.Now()) }()
		require.Eventually(t, func() bool {
			_, follows := c.followers.Load(c.ledger.claimsIn(second)[0])
			return follows
		}, time.Minute, time.Millisecond)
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
			c.ready.mu.Lock()
			defer c.ready.mu.Unlock()
			return len(c.ready.waiting) == count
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
	late := incomingOf(pay(t, 1+count, 0))
	late.ticket = &ticket{ctx: t.Context(), deadline: began, leave: func() {}}
	require.ErrorIs(t, c.Pool.readAndAdmit(late, fromClient), errOverloaded)
	endBlock()
	for range count {
		require.NoError(t, <-answers)
	}
	require.Equal(t, txs, c.Txs())
}
