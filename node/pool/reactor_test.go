package pool

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

const patience = time.Minute

// member is a pool on a real connection to others.
type member struct {
	*chain
	*Reactor
	behind   atomic.Bool
	deaf     atomic.Bool // to requests
	received atomic.Int64
}

func (m *member) Receive(e p2p.Envelope) {
	if message, ok := e.Message.(*Message); ok {
		m.received.Add(int64(len(message.Txs)))
		if m.deaf.Load() {
			message.Want = nil
		}
	}
	m.Reactor.Receive(e)
}

func newMembers(t *testing.T, count int) (members []*member) {
	for range count {
		m := &member{chain: newChain(t, testLimits)}
		m.Reactor = NewReactor(m.Pool, Gossip{Interval: 5 * time.Millisecond, Ready: func() bool { return !m.behind.Load() }})
		start(t, m)
		members = append(members, m)
	}
	return members
}

func start(t *testing.T, reactor p2p.Reactor) *p2p.Switch {
	config := cmtconfig.TestP2PConfig()
	config.FlushThrottleTimeout = time.Millisecond
	sw := p2p.MakeSwitch(config, 0, func(_ int, sw *p2p.Switch) *p2p.Switch {
		sw.AddReactor("MEMPOOL", reactor)
		return sw
	})
	require.NoError(t, sw.Start())
	t.Cleanup(func() { _ = sw.Stop() })
	return sw
}

func connect(a, b *p2p.Switch) { p2p.Connect2Switches([]*p2p.Switch{a, b}, 0, 1) }

func (m *member) await(txs [][]byte) {
	m.t.Helper()
	require.Eventually(m.t, func() bool { return slices.EqualFunc(m.proposal(), txs, slices.Equal) }, patience, 5*time.Millisecond)
}

func TestAStreamSentToEveryNodeInTurnReachesAllInOrder(t *testing.T) {
	members, txs := newMembers(t, 5), stream(t, 300)
	for i := range members[1:] {
		connect(members[i].Switch, members[i+1].Switch)
	}
	members[0].submit(txs[0])
	for _, m := range members {
		m.await(txs[:1])
	}
	for i, tx := range txs[1:] {
		members[i*2%len(members)].submit(tx)
	}
	for _, m := range members {
		m.await(txs)
	}
}

func TestANewPeerFetchesEachTransactionOnceAndNotFromOneThatWithholds(t *testing.T) {
	members, txs := newMembers(t, 4), stream(t, 200)
	newcomer := members[3]
	newcomer.behind.Store(true)
	members[0].deaf.Store(true)
	for _, m := range members[:3] {
		m.submit(txs...)
		connect(m.Switch, newcomer.Switch)
	}
	newcomer.behind.Store(false)
	newcomer.await(txs)
	require.Less(t, newcomer.received.Load(), int64(2*len(txs)))
}

func TestWhatPeersSendWaitsWhileTheNodeIsBehind(t *testing.T) {
	members, txs := newMembers(t, 2), stream(t, 3)
	entry, late := members[0], members[1]
	late.behind.Store(true)
	connect(entry.Switch, late.Switch)
	entry.submit(txs...)
	require.Eventually(t, func() bool { return late.received.Load() == 3 }, patience, time.Millisecond)

	soon, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.False(t, entry.AwaitShared(soon, IDOf(txs[2])), "no peer has checked it")
	require.Empty(t, late.Txs())

	late.behind.Store(false)
	require.True(t, entry.AwaitShared(t.Context(), IDOf(txs[2])))
	require.Equal(t, txs, late.proposal())
}

func TestAPeerCannotFillMemoryWhileTheNodeIsBehind(t *testing.T) {
	members := newMembers(t, 2)
	victim := members[0]
	victim.behind.Store(true)
	connect(victim.Switch, members[1].Switch)
	from := victim.Switch.Peers().List()[0]
	for i := range 500 {
		ids := slices.Repeat([]ID{ID(i)}, 1000)
		tx := append(make([]byte, 100_000), byte(i), byte(i>>8))
		victim.Receive(p2p.Envelope{Src: from, Message: &Message{Have: ids, Want: ids, Txs: [][]byte{tx}}})
	}
	victim.Reactor.mu.Lock()
	defer victim.Reactor.mu.Unlock()
	p := victim.peers[0]
	require.Less(t, p.inboxSize, inboxBytes+200_000)
	require.Len(t, victim.asked, len(p.inbox))
	require.LessOrEqual(t, max(len(p.offered), len(p.owed)), testLimits.Txs)

	crowd, err := (&Message{Txs: make([][]byte, 100_000)}).Marshal()
	require.NoError(t, err)
	require.Error(t, victim.FilterMsgBytes(Channel, from, crowd))
}

func TestWhatBlocksPassOverIsOfferedAgain(t *testing.T) {
	members, txs := newMembers(t, 2), stream(t, 3)
	connect(members[0].Switch, members[1].Switch)
	members[0].submit(txs...)
	members[1].await(txs)
	members[1].Flush()
	require.Eventually(t, func() bool {
		members[0].commit()
		return len(members[1].Txs()) == len(txs)
	}, patience, 10*time.Millisecond)
}

// isSafe allows a confirmation ample time to come, though none should.
func (m *member) isSafe(tx []byte) bool {
	soon, cancel := context.WithTimeout(m.t.Context(), 100*time.Millisecond)
	defer cancel()
	return m.AwaitShared(soon, IDOf(tx))
}

func (m *member) awaitSafe(tx []byte) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	require.True(m.t, m.AwaitShared(ctx, IDOf(tx)))
}

func TestAnHeirLogsAPaymentThatItHadToAskFor(t *testing.T) {
	members, tx, path := newMembers(t, 2), pay(t, 1, 0), filepath.Join(t.TempDir(), "log")
	old, heir := members[0], members[1]
	require.NoError(t, heir.OpenLog(path))
	old.Stand(Standing{Lasting: 1})
	heir.Stand(Standing{Era: 1, Lasting: 1})
	old.submit(tx)
	connect(old.Switch, heir.Switch) // too late to be sent it unasked
	old.awaitSafe(tx)
	require.Eventually(t, func() bool {
		logged, _ := os.ReadFile(path)
		return bytes.Contains(logged, tx)
	}, patience, time.Millisecond)
}

func TestOnlyANodeThatWillOutliveTheOldSetMakesAPaymentSafe(t *testing.T) {
	members, txs := newMembers(t, 5), stream(t, 4)
	entry, heir := members[0], members[4]
	stand := func(heirsEra, lasting uint64) {
		for _, m := range members[:4] {
			m.Stand(Standing{Lasting: lasting})
		}
		heir.Stand(Standing{Era: heirsEra, Lasting: lasting})
	}
	path := filepath.Join(t.TempDir(), "log")
	require.NoError(t, heir.OpenLog(path))
	heir.behind.Store(true)
	for i := range members[1:] { // in a line
		connect(members[i].Switch, members[i+1].Switch)
	}

	stand(1, 0)
	entry.submit(txs[0])
	entry.awaitSafe(txs[0]) // the new set is not ready, and nobody waits for it

	stand(1, 1)
	entry.submit(txs[1])
	members[3].await(txs[:2])
	require.False(t, entry.isSafe(txs[1]), "only old nodes hold it")
	require.False(t, members[2].isSafe(txs[1]), "nor may a client that sends it again be told that it is had")
	heir.behind.Store(false)
	entry.awaitSafe(txs[1])
	require.True(t, heir.Holds(IDOf(txs[1])))

	members[3].submit(txs[2])
	members[3].awaitSafe(txs[2])
	require.Eventually(t, func() bool {
		logged, err := os.ReadFile(path)
		return err == nil && bytes.Contains(logged, txs[2])
	}, patience, time.Millisecond)

	stand(1, 2) // a later handoff
	heir.submit(txs[3])
	entry.await(txs)
	require.False(t, heir.isSafe(txs[3]))
	require.False(t, entry.isSafe(txs[1]))
	entry.Stand(Standing{Era: 2, Lasting: 2})
	members[1].Press(IDOf(txs[3]))
	heir.awaitSafe(txs[3])
}

func TestPeersThatClaimToLastAndKeepSilentHoldNothingUp(t *testing.T) {
	members, tx := newMembers(t, 6), pay(t, 1, 0)
	entry, neighbour, heir, liars := members[0], members[1], members[2], members[3:]
	entry.Stand(Standing{Lasting: 1})
	neighbour.Stand(Standing{Lasting: 1})
	heir.Stand(Standing{Era: 1, Lasting: 1})
	for _, liar := range liars {
		liar.Stand(Standing{Era: 9, Lasting: 1})
		liar.behind.Store(true)
		connect(entry.Switch, liar.Switch)
	}
	connect(entry.Switch, neighbour.Switch)
	connect(neighbour.Switch, heir.Switch)
	entry.submit(tx)
	entry.awaitSafe(tx)
}

// atTheTip is what a stock mempool must believe of a peer before it sends anything.
type atTheTip struct{ *mempool.Reactor }

func (r atTheTip) InitPeer(peer p2p.Peer) p2p.Peer {
	peer.Set(cmttypes.PeerStateKey, r)
	return r.Reactor.InitPeer(peer)
}

func (atTheTip) GetHeight() int64 { return 1 }

func TestAStockNodeIsAPeerBothWays(t *testing.T) {
	ours, txs := newMembers(t, 1)[0], stream(t, 4)
	config := cmtconfig.TestMempoolConfig()
	app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, abci.NewBaseApplication()), proxy.NopMetrics())
	stock := mempool.NewCListMempool(config, app, 0)
	connect(ours.Switch, start(t, atTheTip{mempool.NewReactor(config, stock)}))

	ours.submit(txs[:2]...)
	require.Eventually(t, func() bool { return stock.Size() == 2 }, patience, time.Millisecond)
	for _, tx := range txs[2:] {
		require.NoError(t, stock.CheckTx(tx, nil, mempool.TxInfo{}))
	}
	ours.await(txs)
}
