package pool

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"
)

func TestANodeThatIsBehindKeepsWhatAStockPeerWillNeverSendAgain(t *testing.T) {
	m := newMembers(t, 1)[0]
	p := &peer{floods: true, inbox: newInbox(true)}
	for i := range maxAsked + 1 {
		require.True(t, p.inbox.add(inboxTx{id: idNumbered(i)}))
	}
	m.dropStale(p)
	require.Equal(t, idNumbered(0), p.inbox.unread[0].id)
}

func TestAStockPeerIsMadeToSendAgainWhatFoundNoRoom(t *testing.T) {
	t.Parallel()
	limits := testLimits
	limits.Txs = 4
	m, txs := newMemberWith(t, limits), stream(t, 5)
	m.gossip.Listed = func(p2p.ID) bool { return false }
	stock := m.meetStock()
	for _, tx := range append(txs, vote(t, 2, 0)) {
		require.NoError(t, stock.CheckTx(tx, nil, mempool.TxInfo{}))
	}
	require.Eventually(t, func() bool { return m.holds(IDOf(vote(t, 2, 0))) }, patience, time.Millisecond)
	m.commit(txs[:4]...)
	require.Eventually(t, func() bool {
		m.commit()
		return m.Switch.Peers().Size() == 0
	}, patience, 200*time.Millisecond)
}
