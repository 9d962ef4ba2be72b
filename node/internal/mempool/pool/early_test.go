package pool

import (
	"slices"
	"testing"
	"time"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/node/internal/mempool"
)

func TestAnEarlyPaymentWaitsItsWholeTimeThoughBlocksCome(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 2)
	answer := make(chan error, 1)
	go func() { answer <- c.submitSince(t.Context(), txs[1], time.Now().Add(-2*gapWait)) }()
	c.commit()
	require.Eventually(t, func() bool { return len(answer) > 0 || c.isEarly() }, patience, time.Millisecond)
	c.submit(txs[0])
	require.NoError(t, <-answer, "it was refused early")
}

func TestEarlyPaymentsAreFiledByWhoeverBringsTheirPredecessor(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 50)
	var verdicts []<-chan error
	for _, tx := range slices.Backward(txs[1:]) {
		verdicts = append(verdicts, c.parked(tx))
	}
	require.Empty(t, c.Txs())
	c.submit(txs[0])
	require.Equal(t, txs, c.Txs(), "with no other goroutine")
	for _, verdict := range verdicts {
		require.NoError(t, <-verdict)
	}
}

func TestABlockBringsTheTurnOfWhatIsEarlyAndShowsWhatItCanPay(t *testing.T) {
	c := newChain(t, testLimits)
	included, next, unfunded := c.parked(pay(t, 2, 1)), c.parked(pay(t, 2, 2)), c.parked(pay(t, 1, 1))
	require.Zero(t, c.commit(spendAll(t), pay(t, 2, 0), pay(t, 2, 1)))
	require.ErrorIs(t, <-included, mempool.ErrSeen)
	require.NoError(t, <-next)
	require.ErrorIs(t, <-unfunded, sdkerrors.ErrInsufficientFunds)
	require.Zero(t, c.countEarly())
}

func TestWhatAPeerLeavesEarlyIsBoundedAndGoesWithTimeOrWithThePeer(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 40)
	began := time.Now()
	room := &lobby{capacity: 10 * (candidateBytes + len(txs[1])), life: gapLife}
	leave := func(tx []byte, at time.Time) bool {
		early, err := c.prepare(incomingOf(tx), fromPeer, inFull)
		require.NoError(t, err)
		early.lobby, early.rank = room, at
		return c.park(early, early.claims[0])
	}
	for range 20 {
		require.True(t, leave(txs[1], began), "each takes the place of the last")
	}
	for _, tx := range txs[2:] {
		leave(tx, began.Add(time.Hour))
	}
	require.Equal(t, 11, c.countEarly())
	later := *c.view.Load()
	later.since = began.Add(2 * gapLife)
	c.view.Store(&later)
	c.watchGaps()
	require.Equal(t, 10, c.countEarly())
	c.dismiss(room)
	require.False(t, leave(txs[1], began))
	require.Zero(t, c.countEarly())
	require.Zero(t, room.bytes)
}

func TestWhatExpiresWhileItIsEarlyIsNotFiled(t *testing.T) {
	c := newChain(t, testLimits)
	verdict := c.parked(larkspurtest.Edited(t, people, 1, pay(t, 1, 1), func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.TimeoutHeight = 2 }))
	c.commit()
	c.submit(pay(t, 1, 0))
	require.ErrorIs(t, <-verdict, errItsTurn)
	require.Len(t, c.Txs(), 1)
}

// Its predecessors come one by one through other nodes, as behind a load balancer.
func TestAnEarlyPaymentWaitsWhileItsAccountsLineMoves(t *testing.T) {
	if knownbug.Open(t, "B164", "it was refused while its predecessors came") {
		return
	}
	const left = 2 * time.Second
	c, txs := newChain(t, testLimits), stream(t, 10)
	answer := make(chan error, 1)
	go func() { answer <- c.submitSince(t.Context(), txs[9], time.Now().Add(left-mempool.LongestWait)) }()
	for _, tx := range txs[:9] {
		time.Sleep(left / 4)
		require.NoError(t, c.hear(tx, inFull))
	}
	require.NoError(t, <-answer, "it was refused while its predecessors came")
}
