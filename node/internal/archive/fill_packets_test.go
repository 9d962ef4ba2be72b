package archive

import (
	"fmt"
	"sync/atomic"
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
		require.NoError(t, (&filler{Archive: node.archive}).acceptPackets(nil, []Emission{emission}, testRoute, wanted))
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

func TestATransactionIsNotSentAgainForEachOfItsPackets(t *testing.T) {
	const txs, packetsInEach = 8, 30
	s, wanted := newChain(t, time.Hour).start().archive.store, map[PacketID][]byte{}
	for i := range uint64(txs) {
		emission := Emission{Height: 1, Tx: &ProvenTx{Bytes: make([]byte, responseBytes/3)}}
		emission.Tx.Proof.Index = int64(i)
		for j := range uint64(packetsInEach) {
			packet := testPacket(true, 1+i*packetsInEach+j)
			emission.Packets, wanted[packet.ID] = append(emission.Packets, packet), nil
		}
		require.NoError(t, s.apply(func(c *change) { c.putEmission(emission) }))
	}
	sent := 0
	for len(wanted) > 0 {
		for _, emission := range must(s.answer(&Request{Packets: inOrder(wanted)})).Emissions {
			sent++
			for _, packet := range emission.Packets {
				delete(wanted, packet.ID)
			}
		}
	}
	require.Less(t, sent, 2*txs, "only the one that fills a response comes twice")
}

// Its peer answers nothing until it has been asked several things.
func TestPacketsAreNotFetchedARoundTripAtATime(t *testing.T) {
	source := newChain(t, time.Hour)
	var joiner atomic.Pointer[testNode]
	var mostOpen atomic.Int64
	source.tamper = func(r *Response) {
		for ; len(r.Emissions) > 0 && mostOpen.Load() < maxOpen && t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			if asking := joiner.Load(); asking != nil {
				mostOpen.Store(max(mostOpen.Load(), asking.openRequests()))
			}
		}
	}
	source.start()
	for sequence := range maxOpen * PageSize {
		must(source.rpc.BroadcastTxAsync(t.Context(), fmt.Appendf(nil, "send %d", 1+sequence)))
	}
	eventually(t, "an empty mempool", func() bool { return source.Mempool().Size() == 0 })
	joiner.Store(source.snapshot().start(source))
	joiner.Load().complete()
	require.EqualValues(t, maxOpen, mostOpen.Load())
}

// openRequests counts the requests that the node has sent, and has neither had answered nor given up on.
func (n *testNode) openRequests() (open int64) {
	for _, connection := range n.Switch().Peers().List() {
		peer := peerOf(connection)
		open += min(peer.owed.Load(), int64(len(peer.open)))
	}
	return open
}

func TestSlowTidyingLeavesTimeForFilling(t *testing.T) {
	source := newChain(t, time.Hour).start()
	source.submit([]byte("send 1"))
	joiner := source.snapshot()
	joiner.app.listingTakes = 2 * joiner.config.TidyEvery
	require.Len(t, joiner.start(source).complete().findTxs(testPacket(false, 1)), 1)
}
