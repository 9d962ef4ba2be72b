package archive

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

// No hash says where a send was emitted, so a peer can hand over a true packet at a false place.
func TestAPeerCannotFileASendWhereNoRelayerFindsIt(t *testing.T) {
	node := newChain(t, time.Hour).start()
	node.submit([]byte("send 1"))
	node.reach(node.submit([]byte("send 2")) + 2)
	s, send := node.archive.store, testPacket(false, 1)
	_, other, err := s.packet(testPacket(false, 2).ID)
	require.NoError(t, err)
	taken := func(emission Emission) bool {
		wanted := map[PacketID][]byte{send.ID: send.commitment()}
		emission.Packets = []Packet{send}
		require.NoError(t, (&keeper{Archive: node.archive}).acceptPackets(nil, []Emission{emission}, testRoute, wanted))
		return len(wanted) == 0
	}

	require.True(t, taken(Emission{Height: other.height, Tx: must(s.tx(other))}))
	var events []abci.Event
	for _, tx := range node.findTxs(send) {
		events = append(events, tx.TxResult.Events...)
	}
	require.Contains(t, events, send.event(), "in another transaction")

	require.False(t, taken(Emission{Height: other.height}), "in a block whose results the node has")
	require.NoError(t, node.archive.dropHistory([]int64{1}, map[string]bool{string(node.lightBlock(2).ValidatorsHash): true}))
	require.NoError(t, node.archive.comet.states.PruneStates(1, 2, 2))
	require.False(t, taken(Emission{Height: 1}), "in a block that has no header")
}
