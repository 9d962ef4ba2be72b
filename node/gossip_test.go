package node

import (
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func tell(g *gossip, txs cmttypes.Txs) {
	g.Receive(p2p.Envelope{Src: mock.NewPeer(nil), Message: &mempoolproto.Txs{Txs: txs.ToSliceOfBytes()}})
}

func checkAll(g *gossip, due int64) {
	for range len(g.queue) { // a turn checks at least one
		g.checkSome(due)
	}
}

func TestGossipIsQueuedOnceAndWithinBoundsWhileTheApplicationIsBusy(t *testing.T) {
	config, txs := cmtconfig.DefaultMempoolConfig(), sequence(20)
	config.Size = 10
	stock := stockMempool(config)
	g := newGossip(mempool.NewReactor(config, stock), newIntake(stock), config, func() int64 { return 1 })

	g.in.turn.Lock()
	tell(g, txs[:3])
	tell(g, txs)
	require.Len(t, g.queue, config.Size)
	g.in.turn.Unlock()
	require.Zero(t, stock.Size())

	checkAll(g, 1)
	require.Equal(t, txs[:config.Size], stock.ReapMaxTxs(-1))
	require.Empty(t, g.queued)
	require.Zero(t, g.bytes)
}

func TestGossipWaitsUntilItIsDue(t *testing.T) {
	config, txs, height := cmtconfig.DefaultMempoolConfig(), sequence(2), int64(5)
	stock := stockMempool(config)
	g := newGossip(mempool.NewReactor(config, stock), newIntake(stock), config, func() int64 { return height })
	tell(g, txs[:1])
	height++
	tell(g, txs[1:])

	checkAll(g, 4)
	require.Zero(t, stock.Size())
	checkAll(g, 5)
	require.Equal(t, txs[:1], stock.ReapMaxTxs(-1))
	checkAll(g, 6)
	require.Equal(t, txs, stock.ReapMaxTxs(-1))
}
