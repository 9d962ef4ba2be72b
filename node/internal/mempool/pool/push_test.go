package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/recent"
)

func TestPeersThatWereAllSentATransactionDoNotOfferItToEachOther(t *testing.T) {
	members, txs := newMembers(t, 5), stream(t, 20)
	mesh(members[:4])
	line(members[3:]...)
	members[0].submit(txs...)
	for _, m := range members {
		m.await(txs)
	}
	for _, m := range members[:4] {
		require.Zero(t, m.offered.Load())
	}
}

// No block comes, so nothing else would mend the gap.
func TestAWalletMayMoveToANodeThatItsPaymentsWereNotPushedTo(t *testing.T) {
	members, txs := newMembers(t, 3), stream(t, 20)
	first, other, next := members[0], members[1], members[2]
	mesh(members)
	next.unheard.Store(first.Switch.NodeInfo().ID(), true)
	first.submit(txs[:10]...)
	other.await(txs[:10])
	next.submit(txs[10])

	first.await(txs[:11])
	first.submit(txs[11:19]...)
	other.submit(txs[19])
	next.await(txs)
}

func TestAStrangerCannotKeepATransactionFromSpreadingBySayingThatItHas(t *testing.T) {
	members, tx := newMembers(t, 2), pay(t, 1, 0)
	line(members...)
	members[0].meet()(&Message{Txs: [][]byte{tx}, Pushed: 1, PushedTo: []uint64{tagOf(members[1].Switch.NodeInfo().ID())}})
	members[1].await([][]byte{tx})
}

func TestWhatASilentPeerWasAskedForIsSoonAskedOfOneOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		r, id := NewReactor(&Pool{queue: newQueue(noneUsed), included: recent.New[ID](1)}, Gossip{}), idNumbered(1)
		offering := func() *peer {
			return &peer{listed: true, answers: roundTrip, offered: []ID{id}, asked: map[ID]time.Time{}, inbox: newInbox(true)}
		}
		silent, second, third := offering(), offering(), offering()
		require.Equal(t, []ID{id}, r.want(silent, true))
		require.Empty(t, append(r.want(second, true), r.want(third, true)...))
		time.Sleep(2*roundTrip + lateBy)
		require.Equal(t, []ID{id}, r.want(second, true))
		require.Empty(t, r.want(third, true))
	})
}

func TestAPeerThatHasNotBeenReadingIsToldNothingThatBlocksHaveRun(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 4)
	r, paused := NewReactor(c.Pool, Gossip{}), &peer{pulls: true}
	r.peers = []*peer{paused}
	r.countAudience()
	c.submit(txs[0])
	require.NoError(t, c.hear(txs[1], inFull))
	c.submit(txs[2])
	require.NoError(t, c.hear(txs[3], inFull))
	c.commit(txs[:2]...)
	message, _ := r.compose(paused, true)
	require.Equal(t, &Message{Txs: txs[2:3], Pushed: 1, PushedTo: r.audience, Have: []ID{IDOf(txs[3])}}, message)
}

func TestANodeThatIsLongBehindKeepsOnlyTheNewestOfWhatPeersSend(t *testing.T) {
	members, newest := newMembers(t, 2), pay(t, 1, 0)
	late := members[0]
	late.behind.Store(true)
	line(members...)
	for _, txs := range [][][]byte{forgeries(t, maxAsked), {newest}} {
		late.Receive(p2p.Envelope{Src: comet.Peers(late.Switch)[0], Message: &Message{Txs: txs}})
	}
	require.Eventually(t, func() bool {
		late.mu.Lock()
		defer late.mu.Unlock()
		unread := late.peers[0].inbox.unread
		return len(unread) == maxAsked && len(late.fetching) == maxAsked && unread[maxAsked-1].id == IDOf(newest)
	}, patience, 10*time.Millisecond)
}

func TestWhatGatheredWhileTheNodeWasBehindIsNoBacklog(t *testing.T) {
	members := newMembers(t, 2)
	late := members[0]
	late.behind.Store(true)
	line(members...)
	backend := &Backend{pool: late.Pool, gossip: late.Reactor}
	_, empty := backend.Backlog()
	late.Receive(p2p.Envelope{Src: comet.Peers(late.Switch)[0], Message: &Message{Txs: forgeries(t, maxAsked), Have: []ID{idNumbered(1)}}})
	require.Eventually(t, func() bool {
		waiting, room := backend.Backlog()
		return waiting.Size == 0 && room == empty
	}, patience, time.Millisecond)
}

func TestANodeThatIsBehindOffersAgainOnlyWhatItsOwnClientsSent(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 2)
	r, proposer := NewReactor(c.Pool, Gossip{Ready: func() bool { return false }}), &peer{pulls: true}
	c.submit(txs[0])
	require.NoError(t, c.hear(txs[1], inFull))
	r.peers = []*peer{proposer}
	for range passedOver {
		c.commit()
	}
	message, _ := r.compose(proposer, true)
	require.Equal(t, &Message{Have: []ID{IDOf(txs[0])}}, message)
}
