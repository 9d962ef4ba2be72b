package pool

import (
	"context"
	"testing"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/wait"
)

// fullChain has no room for a client's payment until a block takes some of the stream that it returns.
func fullChain(t *testing.T) (*chain, [][]byte) {
	limits := testLimits
	limits.Txs = 10
	c, txs := newChain(t, limits), stream(t, 9)
	c.submit(txs...)
	return c, txs
}

// queueing returns once a client's transaction waits for room, or has had its answer.
func (c *chain) queueing(ctx context.Context, tx []byte, asked time.Time) <-chan error {
	answer, idle := make(chan error, 1), make(chan struct{}, 1)
	go func() {
		answer <- c.SubmitInLine(ctx, tx, asked, func() { wait.Ring(idle) })
		wait.Ring(idle)
	}()
	<-idle
	return answer
}

func TestAClientWaitsForTheRoomThatABlockMakes(t *testing.T) {
	c, txs := fullChain(t)
	patient := time.Now().Add(patience)
	first, second := c.queueing(t.Context(), pay(t, 2, 0), patient), c.queueing(t.Context(), pay(t, 3, 0), patient)
	require.ErrorIs(t, <-c.queueing(t.Context(), txs[0], patient), mempool.ErrTxInCache, "what is sent again needs no room")
	require.NoError(t, <-c.queueing(t.Context(), vote(t, 4, 0), patient), "nor does governance")
	require.Empty(t, first)

	c.commit(txs[:2]...)
	require.NoError(t, <-first)
	require.NoError(t, <-second)
	require.Empty(t, c.door, "the line is free again")
}

func TestASequenceIsNotCalledWrongWhileItsPredecessorIsInLine(t *testing.T) {
	c, txs := fullChain(t)
	answer, idle := make(chan error, 1), make(chan struct{}, 1)
	go func() {
		answer <- c.SubmitInLine(t.Context(), pay(t, 2, 1), time.Now().Add(-gapWait), func() { wait.Ring(idle) })
	}()
	<-idle
	c.commit(txs...)
	select {
	case <-idle: // now for its predecessor
	case err := <-answer:
		require.Fail(t, "it did not wait", err)
	}
	c.submit(pay(t, 2, 0))
	require.NoError(t, <-answer)
}

func TestAClientThatFindsNoRoomInTimeIsRefusedUnread(t *testing.T) {
	c, _ := fullChain(t)
	ctx, hangUp := context.WithCancel(t.Context())
	first := c.queueing(ctx, pay(t, 2, 0), time.Now().Add(patience))
	require.ErrorAs(t, <-c.queueing(t.Context(), []byte("nonsense"), time.Now().Add(-longestRoomWait)), &mempool.ErrMempoolIsFull{})
	c.awaitRoom(t.Context(), pay(t, 3, 0), time.Now().Add(-longestRoomWait), func() {})() // by its own deadline, and not the whole call's
	hangUp()
	require.ErrorAs(t, <-first, &mempool.ErrMempoolIsFull{})

	require.NoError(t, c.hear(pay(t, 2, 0), inFull), "the last tenth is the peers'")
	require.ErrorAs(t, c.hear([]byte("nonsense"), inFull), &mempool.ErrMempoolIsFull{})
}

func TestABulkyTransactionCannotHoldUpTheLine(t *testing.T) {
	c, _ := fullChain(t)
	err := c.SubmitInLine(t.Context(), make([]byte, 2<<10), time.Now(), func() { t.Error("it took a place in the line") })
	require.ErrorAs(t, err, &mempool.ErrMempoolIsFull{})
}

func TestClientsLeaveTheSecondHalfOfThePoolToPeersThatAreAhead(t *testing.T) {
	limits := testLimits
	limits.Txs = 10
	c, tx := newChain(t, limits), pay(t, 2, 0)
	r, txs := NewReactor(c.Pool, Gossip{}), stream(t, 5)
	r.peers = []*peer{{listed: true, offered: make([]ID, maxAsked), inbox: newInbox(true)}}
	c.submit(txs[:4]...)
	require.True(t, c.isRoomy(tx))
	c.submit(txs[4])
	require.False(t, c.isRoomy(tx))
	r.peers[0].listed = false
	require.True(t, c.isRoomy(tx), "a stranger's offers hold nobody up")
}

func TestASequenceIsNotCalledWrongWhileItsPredecessorMayBeWaitingForRoom(t *testing.T) {
	limits := testLimits
	limits.Txs = 10
	c, txs, ahead := newChain(t, limits), stream(t, 5), pay(t, 2, 1)
	longAgo := time.Now().Add(-longestGapWait)
	c.submit(txs[:4]...)
	require.ErrorContains(t, c.SubmitSince(t.Context(), ahead, longAgo, func() {}), "account sequence mismatch")
	c.submit(txs[4])
	require.Equal(t, ErrAhead, c.SubmitSince(t.Context(), ahead, longAgo, func() {}))
	require.ErrorContains(t, c.SubmitSince(t.Context(), vote(t, 2, 1), longAgo, func() {}), "account sequence mismatch", "a relayer needs to hear it")
}
