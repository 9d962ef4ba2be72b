package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/turns"
)

// chainOfTen has room for nine of its clients' payments.
func chainOfTen(t *testing.T) *chain {
	limits := testLimits
	limits.Txs = 10
	return newChain(t, limits)
}

func TestAFullPoolRefusesAPaymentUnreadAndStillTakesWhatNeedsNoRoom(t *testing.T) {
	c, txs := chainOfTen(t), stream(t, 9)
	c.submit(txs...)
	require.ErrorIs(t, c.Submit([]byte("nonsense")), mempool.ErrFull)
	require.ErrorIs(t, c.Submit(txs[0]), mempool.ErrSeen, "what is sent again needs no room")
	require.NoError(t, c.Submit(vote(t, 4, 0)), "nor does governance")
	require.NoError(t, c.hear(pay(t, 2, 0), inFull), "the last tenth is the peers'")
	require.ErrorIs(t, c.hear([]byte("nonsense"), inFull), mempool.ErrFull)
	require.NoError(t, c.Pool.submit(t.Context(), mempool.Offer{Tx: pay(t, 3, 0), Leftover: true}))
}

func TestTheBacklogCountsWhatListedPeersHoldAndLeavesThemTheSecondHalfOfThePool(t *testing.T) {
	c, txs := chainOfTen(t), stream(t, 6)
	b := &Backend{pool: c.Pool, gossip: NewReactor(c.Pool, Gossip{})}
	backlog := func() []int {
		waiting, room := b.Backlog()
		return []int{waiting.Size, room}
	}
	c.submit(txs[:4]...)
	b.gossip.peers = []*peer{{listed: true, offered: make([]ID, 100)}}
	require.Equal(t, []int{104, 5}, backlog())
	b.gossip.peers = nil
	c.submit(txs[4:]...)
	b.gossip.peers = []*peer{{listed: true, offered: make([]ID, 100)}}
	require.Equal(t, []int{106, 0}, backlog())
	b.gossip.peers[0].listed = false
	require.Equal(t, []int{6, 3}, backlog(), "a stranger's offers hold nobody up")
}

func TestAPaymentThatOvertookItsPredecessorNeedNotWinRoomTwice(t *testing.T) {
	limits := testLimits
	limits.Txs = 20
	c, txs := newChain(t, limits), stream(t, 19)
	c.submit(txs[:17]...)
	last := c.submitting(txs[18], time.Now().Add(patience))
	c.submit(txs[17])
	require.NoError(t, <-last)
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

func TestASequenceIsNotCalledWrongWhileItsPredecessorMayBeWaitingForRoom(t *testing.T) {
	c, txs, ahead := chainOfTen(t), stream(t, 5), pay(t, 2, 1)
	longAgo := time.Now().Add(-mempool.LongestWait)
	c.submit(txs[:4]...)
	require.ErrorContains(t, c.submitSince(t.Context(), ahead, longAgo), "account sequence mismatch")
	c.submit(txs[4])
	require.Equal(t, mempool.ErrAhead, c.submitSince(t.Context(), ahead, longAgo))
	require.ErrorContains(t, c.submitSince(t.Context(), vote(t, 2, 1), longAgo), "account sequence mismatch", "a relayer needs to hear it")
}

func TestRelayersDoNotWaitBehindWalletsAndNeitherIsRefusedForItsWait(t *testing.T) {
	c, came := newChain(t, testLimits), time.Now().Add(-mempool.LongestWait)
	c.wallets = turns.NewLine(1)
	leave, _ := c.wallets.Enter(t.Context(), came)
	behindABlock := c.sending(t.Context(), pay(t, 1, 0), came, func() bool { return c.wallets.Len() > 1 })
	require.NoError(t, c.submitSince(t.Context(), vote(t, 2, 0), came))
	leave()
	require.NoError(t, <-behindABlock)
}

func TestVotesMayUseTheRoomThatPaymentsLeave(t *testing.T) {
	if knownbug.Open(t, "B162", "the mempool has no room") {
		return
	}
	c := newChain(t, testLimits)
	for sequence := range uint64(testLimits.Txs / sideShare) {
		c.submit(vote(t, 1+sequence%40, sequence/40))
	}
}

// reminders counts how often entries are offered again.
type reminders struct {
	noNetwork
	count int
}

func (r *reminders) remind(entries []*entry) { r.count += len(entries) }

// Each reminder has every peer that refuses the transaction fetch it and check it again, ahead of good ones.
func TestWhatNoBlockTakesIsOfferedEverLessOften(t *testing.T) {
	if knownbug.Open(t, "B163", "it is offered as often as at first") {
		return
	}
	c, peers := newChain(t, testLimits), &reminders{}
	c.peers = peers
	c.submit(pay(t, 1, 0))
	remindersIn := func(blocks int) int {
		for peers.count = 0; blocks > 0; blocks-- {
			c.commit()
		}
		return peers.count
	}
	first := remindersIn(20 * passedOver)
	require.Less(t, remindersIn(20*passedOver), first, "it is offered as often as at first")
}

// Peers offer again what blocks pass over, which in a peak is most of the queue.
func TestTheBacklogDoesNotCountAgainWhatPeersOfferAgain(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 100)
	c.submit(txs...)
	b, reminder := &Backend{pool: c.Pool, gossip: NewReactor(c.Pool, Gossip{})}, &peer{listed: true}
	for _, tx := range txs {
		reminder.offered = append(reminder.offered, IDOf(tx))
	}
	b.gossip.peers = []*peer{reminder}
	waiting, _ := b.Backlog()
	require.Equal(t, len(txs), waiting.Size)
}
