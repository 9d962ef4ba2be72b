package pool

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/turns"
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
	before := c.door.Len()
	return c.sending(ctx, tx, asked, func() bool { return c.door.Len() > before })
}

func TestAClientWaitsForTheRoomThatABlockMakes(t *testing.T) {
	c, txs := fullChain(t)
	patient := time.Now().Add(patience)
	first, second := c.queueing(t.Context(), pay(t, 2, 0), patient), c.queueing(t.Context(), pay(t, 3, 0), patient)
	require.ErrorIs(t, <-c.queueing(t.Context(), txs[0], patient), mempool.ErrSeen, "what is sent again needs no room")
	require.NoError(t, <-c.queueing(t.Context(), vote(t, 4, 0), patient), "nor does governance")
	require.Empty(t, first)

	c.commit(txs[:2]...)
	require.NoError(t, <-first)
	require.NoError(t, <-second)
	require.Zero(t, c.door.Len(), "the line is free again")
}

func TestRoomGoesToTheOldestRequest(t *testing.T) {
	c, txs := fullChain(t)
	patient := time.Now().Add(patience)
	ctx, hangUp := context.WithCancel(t.Context())
	atTheDoor := c.queueing(ctx, pay(t, 2, 0), patient)
	newer, older := c.queueing(t.Context(), pay(t, 3, 0), patient), c.queueing(t.Context(), pay(t, 4, 0), patient.Add(-time.Second))
	hangUp()
	require.ErrorIs(t, <-atTheDoor, mempool.ErrFull)
	c.commit(txs[0])
	require.NoError(t, <-older)
	require.Empty(t, newer)
	require.NoError(t, c.hear(pay(t, 5, 0), inFull))
}

func TestASequenceIsNotCalledWrongWhileItsPredecessorIsInLine(t *testing.T) {
	c, txs := fullChain(t)
	answer := c.queueing(t.Context(), pay(t, 2, 1), time.Now().Add(-gapWait))
	c.commit(txs...)
	require.Eventually(t, func() bool { return len(answer) > 0 || c.isEarly() }, patience, time.Millisecond)
	require.Empty(t, answer, "it did not wait for its predecessor")
	c.submit(pay(t, 2, 0))
	require.NoError(t, <-answer)
}

func TestAClientThatFindsNoRoomInTimeIsRefusedUnread(t *testing.T) {
	c, _ := fullChain(t)
	ctx, hangUp := context.WithCancel(t.Context())
	first := c.queueing(ctx, pay(t, 2, 0), time.Now().Add(patience))
	require.ErrorIs(t, <-c.queueing(t.Context(), []byte("nonsense"), time.Now().Add(-mempool.LongestWait)), mempool.ErrFull)
	_, err := c.awaitRoom(t.Context(), mempool.Offer{Tx: pay(t, 3, 0), Since: time.Now().Add(-mempool.LongestWait), Patient: true}, fromClient)
	require.ErrorIs(t, err, mempool.ErrFull, "by its own deadline, and not the whole call's")
	hangUp()
	require.ErrorIs(t, <-first, mempool.ErrFull)

	require.NoError(t, c.hear(pay(t, 2, 0), inFull), "the last tenth is the peers'")
	require.ErrorIs(t, c.hear([]byte("nonsense"), inFull), mempool.ErrFull)
}

func TestABulkyTransactionCannotHoldUpTheLine(t *testing.T) {
	c, _ := fullChain(t)
	bulky := make([]byte, 2<<10)
	pass, err := c.awaitRoom(t.Context(), mempool.Offer{Tx: bulky, Patient: true}, fromClient)
	require.NoError(t, err)
	require.False(t, pass.Waited, "it took a place in the line")
	require.ErrorIs(t, c.Submit(bulky), mempool.ErrFull)
}

func TestClientsLeaveTheSecondHalfOfThePoolToPeersThatAreAhead(t *testing.T) {
	limits := testLimits
	limits.Txs = 10
	c, tx := newChain(t, limits), pay(t, 2, 0)
	r, txs := NewReactor(c.Pool, Gossip{}), stream(t, 5)
	r.peers = []*peer{{listed: true, offered: make([]ID, maxAsked), inbox: newInbox(true)}}
	c.submit(txs[:4]...)
	require.NotEqual(t, turns.NoRoom, c.roomFor(tx))
	c.submit(txs[4])
	require.Equal(t, turns.NoRoom, c.roomFor(tx))
	r.peers[0].listed = false
	require.NotEqual(t, turns.NoRoom, c.roomFor(tx), "a stranger's offers hold nobody up")
}

func TestASequenceIsNotCalledWrongWhileItsPredecessorMayBeWaitingForRoom(t *testing.T) {
	limits := testLimits
	limits.Txs = 10
	c, txs, ahead := newChain(t, limits), stream(t, 5), pay(t, 2, 1)
	longAgo := time.Now().Add(-mempool.LongestWait)
	c.submit(txs[:4]...)
	require.ErrorContains(t, c.submitSince(t.Context(), ahead, longAgo), "account sequence mismatch")
	c.submit(txs[4])
	require.Equal(t, mempool.ErrAhead, c.submitSince(t.Context(), ahead, longAgo))
	require.ErrorContains(t, c.submitSince(t.Context(), vote(t, 2, 1), longAgo), "account sequence mismatch", "a relayer needs to hear it")
}
