package pool

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/recent"
	"example.org/changeover/internal/testing/testswitch"
)

const patience = time.Minute

// member is a pool on a real connection to others.
type member struct {
	*chain
	*Reactor
	behind atomic.Bool
	deaf   atomic.Bool // to requests
	// What has come: transactions, offers, messages and bytes.
	received, offered, messages, bytes atomic.Int64
	unheard                            sync.Map     // of the IDs of peers whose messages are lost
	lost                               atomic.Int64 // transactions in those
	unlisted                           sync.Map     // of the IDs of its strangers
}

func (m *member) Receive(e p2p.Envelope) {
	if _, lost := m.unheard.Load(e.Src.ID()); lost {
		if message, ok := e.Message.(*Message); ok {
			m.lost.Add(int64(len(message.Txs)))
		}
		return
	}
	if message, ok := e.Message.(*Message); ok {
		m.offered.Add(int64(len(message.Have)))
		m.messages.Add(1)
		m.bytes.Add(int64(message.Size()))
		m.received.Add(int64(len(message.Txs)))
		if m.deaf.Load() {
			message.Want = nil
		}
	}
	m.Reactor.Receive(e)
}

func (m *member) lists(id p2p.ID) bool {
	_, stranger := m.unlisted.Load(id)
	return !stranger
}

func newMemberWith(t testing.TB, limits Limits) *member {
	return newMemberOf(t, newChain(t, limits))
}

func newMemberOf(t testing.TB, c *chain) *member {
	m := &member{chain: c}
	m.Reactor = NewReactor(m.Pool, Gossip{Interval: 5 * time.Millisecond, Ready: func() bool { return !m.behind.Load() }, Listed: m.lists})
	start(t, m)
	return m
}

func newMembers(t testing.TB, count int) (members []*member) {
	for range count {
		members = append(members, newMemberWith(t, testLimits))
	}
	return members
}

func line(members ...*member) {
	for i := range members[1:] {
		connect(members[i].Switch, members[i+1].Switch)
	}
}

func start(t testing.TB, reactor p2p.Reactor) *p2p.Switch {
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

func connect(a, b comet.Switch) {
	testswitch.Connect([]*p2p.Switch{comet.Own(a), comet.Own(b)}, 0, 1)
}

func (m *member) await(txs [][]byte) {
	m.t.Helper()
	require.Eventually(m.t, func() bool { return slices.EqualFunc(m.proposal(), txs, slices.Equal) }, patience, 5*time.Millisecond)
}

func TestAStreamSentToEveryNodeInTurnReachesAllInOrder(t *testing.T) {
	members, txs := newMembers(t, 5), stream(t, 300)
	line(members...)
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

func TestAnAccountsOrderIsKeptHoweverItsPaymentsCome(t *testing.T) {
	m, txs := newMembers(t, 1)[0], stream(t, 600)
	says := []func(*Message){m.meet(), m.meet(), m.meet()}
	for _, i := range rand.Perm(len(txs)) {
		says[i%len(says)](&Message{Txs: txs[i : i+1]})
	}
	m.await(txs)
}

func TestAPeersTransactionGetsAnotherTryAfterTheNextBlock(t *testing.T) {
	m, marker := newMembers(t, 1)[0], pay(t, 3, 0)
	send := func(from, sequence uint64, fee, amount int64) []byte {
		return larkspurtest.SignedTx(t, people.Key(from), population.AccountNumber(from), sequence, coins(fee),
			banktypes.NewMsgSend(people.Address(from), people.Address(2), coins(amount)))
	}
	early, unfunded := vote(t, 1, 1), send(2, 0, people.Balance+1, 1)
	m.meet()(&Message{Txs: [][]byte{early, unfunded, marker}})
	m.await([][]byte{marker})
	require.Zero(t, m.commit(send(1, 0, 1, 1000), marker))
	m.await([][]byte{unfunded, early})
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

	require.Never(t, func() bool { return len(late.Txs()) > 0 }, 200*time.Millisecond, time.Millisecond)

	late.behind.Store(false)
	late.await(txs)
}

func TestAPeerCannotFillMemoryWhileTheNodeIsBehind(t *testing.T) {
	members := newMembers(t, 2)
	victim := members[0]
	victim.behind.Store(true)
	connect(victim.Switch, members[1].Switch)
	from := comet.Peers(victim.Switch)[0]
	for i := range 500 {
		ids := slices.Repeat([]ID{idNumbered(i)}, 1000)
		tx := append(make([]byte, 100_000), byte(i), byte(i>>8))
		victim.Receive(p2p.Envelope{Src: from, Message: &Message{Have: ids, Want: ids, Txs: [][]byte{tx}}})
	}
	victim.mu.Lock()
	defer victim.mu.Unlock()
	p := victim.peers[0]
	require.Less(t, p.inbox.bytes, listedInboxBytes+200_000)
	require.Len(t, victim.fetching, len(p.inbox.unread))
	require.LessOrEqual(t, max(len(p.offered), len(p.owed)), testLimits.Txs)

	crowd, err := (&Message{Txs: make([][]byte, 100_000)}).Marshal()
	require.NoError(t, err)
	require.Error(t, victim.FilterMsgBytes(Channel, from, crowd))
}

func TestAPeerThatListedNoChannelCannotKeepATransactionOut(t *testing.T) {
	members, txs := newMembers(t, 2), stream(t, 3)
	holder, victim := members[0], members[1]
	stranger := victim.InitPeer(mock.NewPeer(nil))
	victim.AddPeer(stranger)
	victim.Receive(p2p.Envelope{Src: stranger, Message: &Message{Txs: txs}})

	holder.submit(txs...)
	connect(holder.Switch, victim.Switch)
	victim.await(txs)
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

func TestWhatStopsOnTheWayHoldsNothingElseUp(t *testing.T) {
	members, tx, later := newMembers(t, 4), pay(t, 1, 0), pay(t, 2, 0)
	entry, sentry, validator := members[0], members[2], members[3]
	sentry.submit(vote(t, 1, 0)) // which has the same sequence
	entry.submit(tx, later)
	line(members...)
	validator.await([][]byte{vote(t, 1, 0), later})
}

func TestPeersThatKeepSilentHoldNothingUp(t *testing.T) {
	members, tx := newMembers(t, 6), pay(t, 1, 0)
	entry := members[0]
	for _, silent := range members[3:] {
		silent.behind.Store(true)
		line(entry, silent)
	}
	line(members[:3]...)
	entry.submit(tx)
	members[2].await([][]byte{tx})
}

func FuzzMessage(f *testing.F) {
	seed, err := (&Message{Have: []ID{{1}, {2}}, Want: []ID{{3}}, Lack: []ID{{1}}, Txs: [][]byte{{1}}}).Marshal()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(_ *testing.T, wire []byte) {
		var message Message
		if new(Reactor).FilterMsgBytes(Channel, nil, wire) != nil || message.Unmarshal(wire) != nil {
			return
		}
		pool := &Pool{limits: Limits{Txs: 4}, queue: newQueue(noneUsed), included: recent.New[ID](1)}
		r, connection := NewReactor(pool, Gossip{Ready: func() bool { return true }, Listed: func(p2p.ID) bool { return true }}), mock.NewPeer(nil)
		defer func() { _ = connection.Stop() }()
		p := r.InitPeer(connection).Get(peerKey).(*peer)
		p.pulls, r.peers = true, []*peer{p}
		for range 2 {
			r.Receive(p2p.Envelope{Src: connection, Message: &message})
			r.compose(p, true)
		}
	})
}

// atTheTip is what a stock mempool must believe of a peer before it sends anything.
type atTheTip struct{ *mempool.Reactor }

func (r atTheTip) InitPeer(peer p2p.Peer) p2p.Peer {
	peer.Set(cmttypes.PeerStateKey, r)
	return r.Reactor.InitPeer(peer)
}

func (atTheTip) GetHeight() int64 { return 1 }

// meetStock connects a stock mempool, which takes anything.
func (m *member) meetStock() *mempool.CListMempool {
	config := cmtconfig.TestMempoolConfig()
	app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, abci.NewBaseApplication()), proxy.NopMetrics())
	stock := mempool.NewCListMempool(config, app, 0)
	connect(m.Switch, start(m.t, atTheTip{comet.NewMempoolReactor(config, stock)}))
	return stock
}

func TestAStockNodeIsAPeerBothWays(t *testing.T) {
	ours, txs := newMembers(t, 1)[0], stream(t, 4)
	stock := ours.meetStock()
	ours.submit(txs[:2]...)
	require.Eventually(t, func() bool { return stock.Size() == 2 }, patience, time.Millisecond)
	for _, tx := range txs[2:] {
		require.NoError(t, stock.CheckTx(tx, nil, mempool.TxInfo{}))
	}
	ours.await(txs)
}

// No block comes, so nothing else would have it sent twice.
func TestANodeThatStopsSendsAgainWhatItsPeerMissed(t *testing.T) {
	members := newMembers(t, 2)
	leaver, peer, missed, marker := members[0], members[1], stream(t, 2), pay(t, 2, 0)
	line(members...)
	peer.unheard.Store(leaver.Switch.NodeInfo().ID(), true)
	leaver.submit(missed...)
	require.Eventually(t, func() bool { return peer.lost.Load() == int64(len(missed)) }, patience, time.Millisecond)
	peer.unheard.Clear()
	leaver.submit(marker)
	peer.await([][]byte{marker})

	leaver.HandOn(t.Context())
	peer.await(append([][]byte{marker}, missed...))
}
