package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Beside the stock node's RPC, the joiner names one that is down, and one of another chain with the same id.
func TestAnArchiveIsFilledFromTheRPCOfAStockNode(t *testing.T) {
	stock := newChain(t, time.Hour)
	stock.off = true
	send, late, ack := testPacket(false, 1), testPacket(false, 2), testV2Packet(true, 3)
	stock.start().submit([]byte("send 1"))
	lateAt := stock.submit([]byte("send-later 2"))
	stock.submit(deliveryTx(ack))
	want := stock.answers(maxBlocks + 10)

	genesis := *stock.genesis
	genesis.GenesisTime = genesis.GenesisTime.Add(-time.Second)
	liar := newTestNode(t, &genesis)
	liar.key = stock.key
	liar.start().submit([]byte("send 1"))

	joiner := stock.snapshot()
	joiner.config.Servers = []string{"127.0.0.1:1", liar.rpc.Remote(), stock.rpc.Remote()}
	joiner.start(stock).complete()
	require.Equal(t, want, joiner.answers(int64(len(want))))
	require.Len(t, joiner.findTxs(send), 1)
	require.Equal(t, ack.event(), must(joiner.archive.store.eventsAt(placeOf(t, joiner, ack)))[0])
	require.Equal(t, place{lateAt, outsideTxs}, placeOf(t, joiner, late))
}

func placeOf(t *testing.T, n *testNode, packet Packet) place {
	_, at, err := n.archive.store.packet(packet.ID)
	require.NoError(t, err)
	return at
}
