package pool

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// A node that was paused does not know at once that it is behind.
func TestAPeerThatMissedABlockCannotReviveWhatItFailed(t *testing.T) {
	members, failed, waiting := newMembers(t, 2), pay(t, 1, 1), pay(t, 3, 0)
	paused, current := members[0], members[1]
	paused.submit(spendAll(t), failed, pay(t, 1, 2), waiting)
	current.failUnlogged()
	connect(paused.Switch, current.Switch)
	current.await([][]byte{waiting})

	paused.failUnlogged()
	require.Error(t, paused.Submit(failed), "nor can its wallet")
}

func TestWhatWaitedUncheckedWhileTheNodeCaughtUpIsNotRevived(t *testing.T) {
	m, waiting := newMembers(t, 1)[0], pay(t, 3, 0)
	m.behind.Store(true)
	m.meet()(&Message{Txs: [][]byte{pay(t, 1, 1), waiting}})
	m.failUnlogged()
	m.behind.Store(false)
	m.await([][]byte{waiting})
}

func TestAStockPeerIsSentNoPaymentWhileTheNodeIsBehind(t *testing.T) {
	m := newMembers(t, 1)[0]
	m.submit(pay(t, 1, 0))
	m.behind.Store(true)
	stock := m.meetStock()
	require.Never(t, func() bool { return stock.Size() > 0 }, 100*time.Millisecond, time.Millisecond)
	m.behind.Store(false)
	require.Eventually(t, func() bool { return stock.Size() == 1 }, patience, time.Millisecond)
}

func TestAStockPeerThatMissedABlockCannotReviveWhatItFailed(t *testing.T) {
	m, failed, waiting := newMembers(t, 1)[0], pay(t, 1, 1), pay(t, 3, 0)
	m.meetStock()
	from, before := comet.Peers(m.Switch)[0], m.Height()
	say := func(last int64, txs ...[]byte) {
		from.Set(cmttypes.PeerStateKey, consensusAt(last+1))
		m.Receive(p2p.Envelope{Src: from, Message: &mempoolproto.Txs{Txs: txs}})
	}
	m.failUnlogged()
	say(before, failed, waiting)
	m.await([][]byte{waiting})
	say(m.Height(), failed, pay(t, 4, 0)) // nor can one that has the block
	m.await([][]byte{waiting, pay(t, 4, 0)})
}

type consensusAt int64

func (c consensusAt) GetHeight() int64 { return int64(c) }
