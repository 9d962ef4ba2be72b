package archive

import (
	"testing"

	dbm "github.com/cometbft/cometbft-db"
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

func TestARetractedBlocksEventsAreAskedForAgain(t *testing.T) {
	db, kept, wrong := dbm.NewMemDB(), testPacket(false, 1), testPacket(false, 2)
	require.NoError(t, must(openStore(db)).apply(func(c *change) {
		c.putEmission(Emission{Height: 4, Packets: []Packet{kept}})
		c.putEmission(Emission{Height: 5, Packets: []Packet{wrong}})
		c.extent.PacketsComplete = true
	}))
	require.NoError(t, Retract(db, 5))
	s := must(openStore(db))
	require.True(t, must(s.holdsPacket(kept.ID)))
	require.False(t, must(s.holdsPacket(wrong.ID)))
	require.False(t, s.currentExtent().PacketsComplete)
}
