package archive

import (
	"fmt"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	sm "github.com/cometbft/cometbft/state"
	cmtstore "github.com/cometbft/cometbft/store"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

func (n *testNode) reprove(t *testing.T, withIndex bool) {
	own := Own{Blocks: cmtstore.NewBlockStore(n.db("blockstore")), States: sm.NewStore(n.db("state"), sm.StoreOptions{})}
	if withIndex {
		own.Index, _ = comet.NewKVIndexers(n.db("tx_index"))
	}
	for range 2 { // as after a kill
		require.NoError(t, Reprove(t.Context(), n.db("archive"), own))
	}
}

func (n *testNode) checked() *testNode {
	eventually(n.t, "the packets to be checked", func() bool { return n.archive.Extent().packetsAreWhole() })
	n.reach(n.archive.Extent().Executed)
	return n
}

// The joiner is left as 0.1.0 would have left it, had its peer lied.
func TestAnOldArchiveServesNoPlaceThatItWasOnlyTold(t *testing.T) {
	old := newChain(t, time.Hour).start()
	moved, altered, ack, dropped := testPacket(false, 1), testPacket(false, 2), testPacket(true, 1), testPacket(true, firstLate)
	old.submit([]byte("send 1"))
	old.submit([]byte("send 2"))
	old.submit(deliveryTx(ack))
	old.submit(deliveryTx(dropped))
	old.submit(fmt.Append(nil, "reply ", firstLate))
	joiner := old.snapshot().start(old).complete()
	own := testPacket(false, 3)
	joiner.reach(old.submit([]byte("send 3")) + 2)
	joiner.stop()
	s, wrong := joiner.archive.store, altered
	wrong.Data = []byte("of a wrong execution")
	require.NoError(t, s.apply(func(c *change) {
		for _, packet := range []Packet{moved, altered, dropped} {
			c.dropPackets(map[place][]PacketID{placeOf(t, joiner, packet): {packet.ID}})
		}
		c.putEmission(Emission{Height: 1, Tx: &ProvenTx{Bytes: []byte("made up")}, Packets: []Packet{moved, wrong}})
	}))

	joiner.reprove(t, false)
	require.True(t, joiner.start(old).archive.Complete(), "the node stays ready")
	joiner.checked().requireUnplaced(t, hermesQuery(moved), moved)
	joiner.requireUnplaced(t, hermesQuery(dropped), dropped)
	joiner.requireUnplaced(t, hermesQuery(ack), ack)
	for _, packet := range []Packet{altered, own} {
		require.Equal(t, old.findTxs(packet), joiner.findTxs(packet))
	}
	var aside Emission
	require.NoError(t, s.read(asideTable.key(place{1, 0}.encode()), &aside))
	require.Len(t, aside.Packets, 2)
}

// The test's transactions name no send to the real SentBy, as a contract's do not.
func TestAnOldArchiveKeepsThePlacesThatItsIndexShows(t *testing.T) {
	node, send := newChain(t, time.Hour).start(), testPacket(false, 1)
	node.submit([]byte("send 1"))
	node.prune()
	node.stop()
	before := placeOf(t, node, send)
	node.reprove(t, true)
	require.Equal(t, before, placeOf(t, node, send))
	node.reprove(t, false)
	require.True(t, placeOf(t, node, send).isUnplaced(), "with no index, nothing shows it")
}

// The first release added a block's true execution beside its wrong one.
func TestAWrongCopyInAnOldArchiveDoesNotTakeTheTruePacketWithIt(t *testing.T) {
	node, send, ack := newChain(t, time.Hour).start(), testPacket(false, 1), testPacket(true, 1)
	node.submit([]byte("send 1"))
	node.reach(node.submit(deliveryTx(ack)) + 1)
	node.stop()
	s, truth := node.archive.store, map[PacketID]place{}
	for _, packet := range []Packet{send, ack} {
		at, wrong := placeOf(t, node, packet), packet
		truth[packet.ID], wrong.Data = at, []byte("of a wrong execution")
		require.NoError(t, s.apply(func(c *change) {
			c.putEmission(Emission{Height: at.height, Packets: []Packet{wrong}})
			c.putPacket(at, packet)
		}))
	}
	node.reprove(t, false)
	for _, packet := range []Packet{send, ack} {
		held, at, err := s.packet(packet.ID)
		require.NoError(t, err)
		require.Equal(t, packet, held)
		require.Equal(t, truth[packet.ID], at)
		require.Empty(t, must(s.packetsAt(place{at.height, outsideTxs})))
	}
}

func TestALoneNodeEndsTheCheckOfAnOldArchive(t *testing.T) {
	node, lost := newChain(t, time.Hour).impatient().start(), testPacket(true, 1)
	node.reach(node.submit(deliveryTx(lost)) + 1)
	node.prune()
	node.stop()
	node.dbs["tx_index"], node.indexedAfter = dbm.NewMemDB(), node.height()
	require.NoError(t, node.archive.store.apply(func(c *change) { c.dropPackets(map[place][]PacketID{placeOf(t, node, lost): {lost.ID}}) }))
	node.reprove(t, false)
	node.start().checked().requireLacking(lost, errGivenUp.Error())
}
