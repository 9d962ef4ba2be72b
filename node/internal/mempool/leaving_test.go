package mempool

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/mempool/custody"
	"example.org/changeover/node/internal/mux"
)

// A link delivers to another node's mux.
type link struct {
	wiredPeer
	to   *mux.Mux
	back p2p.Peer
	sent atomic.Int64
}

func (l *link) TrySend(envelope p2p.Envelope) bool {
	l.sent.Add(1)
	envelope.Src = l.back
	l.to.Receive(envelope)
	return false
}

// twoSets is two old nodes and a new validator, on a chain that makes no blocks.
type twoSets struct {
	t                *testing.T
	near             atomic.Bool
	old, other, heir *Front
	// fromHeir and fromOther lead to old.
	fromHeir, fromOther *link
}

func newTwoSets(t *testing.T, listed bool) *twoSets {
	s := &twoSets{t: t, old: afterBlock(t, nil), other: afterBlock(t, nil), heir: afterBlock(t, nil)}
	names, peers := map[*Front]p2p.ID{s.old: "old", s.other: "other", s.heir: "heir"}, map[*Front][]p2p.Peer{}
	join := func(a, b *Front) *link {
		there := &link{wiredPeer: wiredPeer{namedPeer: namedPeer{id: names[b]}}, to: mux.New(b.Requests(), b.Receipts())}
		there.back = &link{wiredPeer: wiredPeer{namedPeer: namedPeer{id: names[a]}}, to: mux.New(a.Requests(), a.Receipts()), back: there}
		peers[a], peers[b] = append(peers[a], there), append(peers[b], there.back)
		return there
	}
	s.fromHeir, s.fromOther = join(s.heir, s.old), join(s.other, s.old)
	s.old.preferred.Store(&keeper{Peer: s.fromOther.back})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(func() { stop(); running.Wait(); time.Sleep(time.Minute) })
	for f := range names {
		f.Proof, f.Wait = ByReceipt, time.Minute
		f.Peers = func() []p2p.Peer { return slices.Clone(peers[f]) }
		f.Configured, f.Listed = func(p2p.ID) bool { return true }, func(p2p.ID) bool { return listed }
		f.Handoff = func(bool) (near, stays bool) { return s.near.Load(), s.near.Load() && f == s.heir }
		running.Go(func() { f.Run(ctx) })
	}
	return s
}

func (s *twoSets) pay(at *Front, from uint64) (cmttypes.TxKey, error) {
	tx := cmttypes.Tx(larkspurtest.Payment(s.t, people, from, 0, 0))
	answer, _ := at.begin(s.t.Context(), Request{Tx: tx, Since: time.Now()})
	_, err := answer()
	return tx.Key(), err
}

func TestAroundAHandoffNoYesRestsOnOldNodesAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSets(t, true)
		early, err := s.pay(s.old, 1)
		require.NoError(t, err)
		require.False(t, s.heir.custody.has(early))

		s.near.Store(true)
		began := time.Now()
		late, err := s.pay(s.old, 2)
		require.NoError(t, err)
		require.True(t, s.heir.custody.owes(late))
		require.Zero(t, time.Since(began))

		time.Sleep(2 * seekEvery)
		require.True(t, s.heir.custody.owes(early), "what was owed before the gate was armed")
		_, err = s.pay(s.heir, 3)
		require.NoError(t, err, "a new validator is itself the node that stays")
	})
}

func TestAStrangerCannotTellANewValidatorByItsReceipts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSets(t, false)
		s.near.Store(true)
		_, err := s.pay(s.old, 1)
		require.ErrorIs(t, err, errNoBlock)
		require.Zero(t, s.fromHeir.sent.Load())
		require.Zero(t, s.fromOther.sent.Load())

		s.near.Store(false)
		_, err = s.pay(s.old, 1)
		require.NoError(t, err, "the swap has been called off")
	})
}

func TestALastingReceiptIsNeededForTheAccountsEarlierTransactionsToo(t *testing.T) {
	f := newFront(t, 100)
	receipt := func(tx string, lasting bool, after ...*custody.Entry) *custody.Entry {
		e := asked(f, tx, receiptOf(lasting), after...)
		f.noteReceipt(e.Key, configured, lasting)
		require.NoError(t, f.custody.sync())
		return e
	}
	second := receipt("second", true, receipt("first", false))
	require.Nil(t, f.custody.unsafeAmong(second, custody.Plain))
	third := receipt("third", true, second)
	require.NotNil(t, f.custody.unsafeAmong(third, custody.Lasting))
	receipt("first", true)
	require.Nil(t, f.custody.unsafeAmong(third, custody.Lasting))
}

// So it is behind unmodified sentries that leave with their validators.
func TestAYesFromBeforeAHandoffOutlivesOldNodesThatHaveNoOtherPeerOfOurs(t *testing.T) {
	if knownbug.Open(t, "V58", "only old nodes have it") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSets(t, false)
		s.fromHeir.back.(*link).to = mux.New()
		early, err := s.pay(s.old, 1)
		require.NoError(t, err)
		s.near.Store(true)
		time.Sleep(time.Minute)
		require.True(t, s.heir.custody.has(early), "only old nodes have it")
	})
}

// The node knew the price only from blocks, since no quote comes that way.
func TestCodeZeroOutlivesARiseInThePriceOfANodeThatHasNotConfiguredItsHolder(t *testing.T) {
	if knownbug.Open(t, "V55", "it asks its own price") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		w.startAll()
		w.raisePrices()
		require.Empty(t, w.settle(), "it asks its own price")
	})
}
