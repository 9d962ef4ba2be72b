package pool

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/turns"
)

func TestOnlyBusyBlocksBoundTheQueue(t *testing.T) {
	const size = 100_000
	var p pace
	var height int64
	blocks := func(count, txs int, interval, took time.Duration) int {
		for range count {
			height++
			v := &view{ctx: sdk.Context{}.WithBlockHeight(height)}
			p.note(&block{v, slices.Repeat([][]byte{make([]byte, paymentBytes)}, txs), slices.Repeat([]*abci.ExecTxResult{{}}, txs), interval, took}, blockBytes)
		}
		return p.bound(size)
	}
	require.Equal(t, size, blocks(20, 100, time.Second, time.Millisecond), "a quiet chain may carry far more")
	require.Equal(t, size, blocks(2, 6000, 20*time.Second, time.Second), "so may one that has stalled")
	require.Equal(t, 30_000, blocks(4, 6000, 2*time.Second, 0), "ten seconds of full blocks")
	require.Equal(t, 30_000, blocks(1, 6000, 20*time.Second, 0), "a stall takes nothing from that")
	require.Equal(t, 10_000, blocks(paceBlocks, 1000, time.Second, 700*time.Millisecond), "or of slow execution")
	require.Equal(t, size, blocks(5, 100, time.Second, time.Millisecond))
}

// busyChain has been found to carry so little that clients get the shortest queue, and has room for one more of their payments.
func busyChain(t *testing.T) *chain {
	c := newChain(t, testLimits)
	c.pace = pace{1, 1, 1, 1}
	for i := range shortestQueue - shortestQueue/sideShare - 1 {
		c.queue.add(&entry{id: idNumbered(i), class: payments, claims: []claim{{fmt.Sprint(i), 0}}})
	}
	return c
}

func TestBeyondItsSecondsOfWorkThePoolTakesOnlyWhatOthersHaveTaken(t *testing.T) {
	c := busyChain(t)
	c.submit(pay(t, 1, 0))
	require.ErrorIs(t, c.Pool.submit(t.Context(), mempool.Offer{Tx: forgeries(t, 1)[0]}), mempool.ErrFull, "before its signature is looked at")
	require.NoError(t, c.hear(pay(t, 2, 0), inFull))
	require.NoError(t, c.Pool.submit(t.Context(), mempool.Offer{Tx: pay(t, 3, 0), Leftover: true}))
}

func TestAPaymentThatOvertookItsPredecessorNeedNotWinRoomTwice(t *testing.T) {
	c, txs := busyChain(t), stream(t, 2)
	second := c.submitting(txs[1], time.Now().Add(patience))
	c.submit(txs[0])
	require.NoError(t, <-second)
}

func TestABusyAccountKeepsItsShareOfAFullPool(t *testing.T) {
	b, left, most := newBacklog(), amount{1, 1 << 20}, amount{80_000, 1 << 30}
	next := &entry{class: payments, claims: []claim{{account: "busy"}}}
	for range most.count / busyShare {
		b.send("busy", 1)
	}
	require.False(t, b.hogs(next, left, most))
	b.send("busy", 1)
	require.True(t, b.hogs(next, left, most))
}

func TestOnlyALastingQueueOfManyIsAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lag
		seconds := func(count, each int, waited time.Duration) bool {
			for range count {
				for range each {
					l.note(waited, waited)
				}
				time.Sleep(time.Second)
			}
			return l.isOverloaded()
		}
		require.False(t, seconds(10, 8000, 3*time.Second), "a peak")
		require.False(t, seconds(1, 8000, time.Minute), "the end of a stall")
		require.False(t, seconds(10, 10, time.Minute), "a few who hold their own back")
		require.True(t, seconds(2, 1000, longestQueue))
		require.True(t, l.isWorkingOff())
		require.False(t, seconds(5, 1000, 0))
		require.False(t, l.isWorkingOff())
		for range 5000 {
			l.note(0, time.Minute)
			time.Sleep(time.Millisecond)
		}
		require.False(t, l.isOverloaded(), "clients that were slow to come back")
	})
}

func TestAPaymentThatHasWaitedOutItsPredecessorInAQueueKeepsItsAge(t *testing.T) {
	c, txs, came := newChain(t, testLimits), stream(t, 2), time.Now().Add(-mempool.LongestWait)
	rank := func() time.Time { return c.door.PassFor(&mempool.Offer{Tx: txs[1]}).Rank }
	c.lag.lastLate = time.Now().Add(patience)
	c.commit()
	require.Equal(t, mempool.ErrAhead, <-c.submitting(txs[1], came), "its sequence is not called wrong")
	require.Equal(t, came.UnixNano(), rank().UnixNano())

	hurried := time.Now()
	require.ErrorIs(t, c.Pool.submit(t.Context(), mempool.Offer{Tx: txs[1]}), mempool.ErrAhead)
	require.False(t, rank().Before(hurried), "or it could be checked ahead of all others, as often as it was sent")
}

func TestBehindAQueueTheRestOfARequestThatWasTurnedAwayIsNotRead(t *testing.T) {
	c := newChain(t, testLimits)
	submit := func(tx []byte) error {
		return c.Pool.submit(t.Context(), mempool.Offer{Tx: tx, Place: &mempool.Place{Lost: true}})
	}
	require.NoError(t, submit(pay(t, 1, 0)))
	c.lag.lastLate = time.Now().Add(patience)
	require.Equal(t, errOverloaded, submit([]byte("nonsense")))
	require.ErrorIs(t, submit(c.Txs()[0]), mempool.ErrSeen)
	require.NoError(t, submit(vote(t, 2, 0)))
}

func TestOnlyAPaymentInAQueueIsRefusedForHavingWaitedForItsCheck(t *testing.T) {
	c, came := newChain(t, testLimits), time.Now().Add(-mempool.LongestWait)
	c.wallets, c.relayers = turns.NewLine(1), turns.NewLine(1)
	leaveWallets, _ := c.wallets.Enter(t.Context(), came)
	leaveRelayers, _ := c.relayers.Enter(t.Context(), came)
	behindABlock := c.sending(t.Context(), pay(t, 1, 0), came, func() bool { return c.wallets.Len() > 1 })
	c.lag.mu.Lock()
	c.lag.lastLate = time.Now().Add(patience)
	c.lag.mu.Unlock()
	relay := c.sending(t.Context(), vote(t, 2, 0), came, func() bool { return c.relayers.Len() > 1 })
	require.Equal(t, errOverloaded, c.submitSince(t.Context(), pay(t, 3, 0), came))
	leaveWallets()
	leaveRelayers()
	require.NoError(t, <-behindABlock)
	require.NoError(t, <-relay)
}
