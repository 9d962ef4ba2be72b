package archive

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"
)

// A database in memory is locked for as long as an iterator has rows left to read.
func TestTheArchiveCanBeWrittenDuringAScan(t *testing.T) {
	const packets = 10_000 // several pages
	s := must(openStore(dbm.NewMemDB()))
	require.NoError(t, s.apply(func(c *change) {
		for i := range uint64(packets) {
			c.putEmission(Emission{Height: 1, Packets: []Packet{testPacket(false, 1+i)}})
		}
		c.putEmission(Emission{Height: 1, Packets: []Packet{testV2Packet(false, 1)}})
	}))
	var visited uint64
	require.NoError(t, s.scanPackets(testPacket(false, 0).ID, func(packet Packet, _ place) error {
		visited++
		require.Equal(t, testPacket(false, visited), packet)
		return s.apply(func(c *change) { c.extent.Executed++ })
	}))
	require.EqualValues(t, packets, visited)
}

func TestTheEventsOfTruncatedBlocksAreAskedForAgainIfThoseAreSkipped(t *testing.T) {
	source, kept, wrong, unplaced := newChain(t, time.Hour).start(), testPacket(false, 1), testPacket(false, 2), testPacket(false, 3)
	source.reach(8)
	node := newTestNode(t, source.genesis)
	db := node.db("archive")
	require.NoError(t, must(openStore(db)).apply(func(c *change) {
		c.extent = Extent{Lowest: 1, Executed: 5, BlocksComplete: true, PacketsComplete: true}
		c.putEmission(Emission{Height: 4, Packets: []Packet{kept}})
		c.putEmission(Emission{Height: 5, Packets: []Packet{wrong}})
		c.putUnplaced(unplaced)
		c.extent.Executed = 7
	}))
	require.NoError(t, TruncateAbove(db, 4))
	require.False(t, must(must(openStore(db)).holdsPacket(wrong.ID)))

	node.restoreFrom(source, 6)
	a := must(Open(db, nil, Config{}, nil))
	for _, name := range []string{"blockstore", "state"} {
		must(a.Databases(func(*cmtcfg.DBContext) (dbm.DB, error) { return node.db(name), nil })(&cmtcfg.DBContext{ID: name}))
	}
	require.True(t, must(a.store.holdsPacket(kept.ID)))
	require.False(t, must(a.store.holdsPacket(unplaced.ID)))
	require.False(t, a.Extent().PacketsComplete)
}
