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
			c.mu.Lock()
			defer c.mu.Unlock()
			return len(c.followers) == 1
		}, time.Minute, time.Millisecond)
		time.AfterFunc(time.Duration(account)*50*time.Microsecond, giveUp)
		c.submit(first)
		err := <-answer
		require.Equal(t, err == nil, c.holds(IDOf(second)), err)
	}
}
