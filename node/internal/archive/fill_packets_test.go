package archive

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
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
	require.True(t, taken(Emission{Height: 1}), "in a block that has no header")
	require.True(t, slices.ContainsFunc(node.findTxs(send), func(tx *coretypes.ResultTx) bool {
		return tx.Height == 1 && emitted([]Packet{send}, tx.TxResult.Events)
	}))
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

// A transaction that is older than every header is not judged, but it is stored, and later sent on.
func TestAPeerCannotMakeAnHonestNodeLookLikeALiar(t *testing.T) {
	for name, edit := range map[string]func(*Response){
		"it is honest": func(*Response) {},
		"it adds empty hashes": func(r *Response) {
			r.Emissions[0].Tx.Proof.Aunts = make([][]byte, 1000)
			r.Emissions = append(r.Emissions, Emission{Height: 1, Tx: &ProvenTx{Bytes: bytes.Repeat([]byte{1}, 1000*minItemBytes)}}) // to be let in
		},
	} {
		t.Run(name, func(t *testing.T) {
			source := newChain(t, 500*time.Millisecond)
			source.tamper = func(r *Response) {
				if len(r.Emissions) > 0 {
					edit(r)
				}
			}
			sentAt := source.start().submit([]byte("send 1"))
			eventually(t, "expiry", func() bool { return source.archive.Extent().Lowest > sentAt+10 })
			honest := source.snapshot().start(source).complete()
			require.Len(t, honest.findTxs(testPacket(false, 1)), 1)

			answer := must((&Message{Response: must(honest.archive.store.answer(&Request{Packets: []PacketID{testPacket(false, 1).ID}}))}).Marshal())
			joiner := honest.snapshot()
			joiner.config.Patience = time.Second
			joiner.start(honest)
			require.Eventually(t, joiner.archive.Complete, 30*time.Second, 10*time.Millisecond,
				fmt.Sprint("it hangs up on the honest node, whose answer has: ", checkListLimits(answer)))
		})
	}
}

// The peer leaves out the transaction, so the send counts as one that its block made. That is found only as long as the header is kept.
func TestAPeerCannotMakeAnUnclearedSendExpire(t *testing.T) {
	for _, lies := range []bool{false, true} {
		t.Run(fmt.Sprint("it lies: ", lies), func(t *testing.T) {
			source, send := newChain(t, 8*time.Second), testPacket(false, 1)
			source.tamper = func(r *Response) {
				for i := range r.Emissions {
					if lies {
						r.Emissions[i].Tx = nil
					}
				}
			}
			sentAt := source.start().submit([]byte("send 1"))
			joiner := source.snapshot().start(source).complete()
			eventually(t, "expiry", func() bool { return joiner.archive.Extent().Lowest > sentAt+2 })
			blocks := must(joiner.rpc.BlockSearch(t.Context(), hermesQuery(send), new(1), new(10), "desc")).Blocks
			require.Equal(t, 1, len(joiner.findTxs(send))+len(blocks), "the state still commits to the packet, and the archive counts as complete")
		})
	}
}

// The node has the header of that height, and so could have asked for a proof.
func TestAPeerCannotShowASendInATransactionThatNoBlockHas(t *testing.T) {
	if knownbug.Open(t, "J24") {
		return
	}
	node, send, madeUp := newChain(t, time.Hour).start(), testPacket(false, 1), []byte("made up")
	node.reach(node.submit([]byte("send 1")) + 2)
	require.NoError(t, node.archive.dropHistory([]int64{1}, map[string]bool{string(node.lightBlock(2).ValidatorsHash): true}))
	lie := Emission{Height: 2, Tx: wrapping(madeUp, 7), Packets: []Packet{send}}
	_, err := (&filler{Archive: node.archive}).storePackets([]Emission{lie}, testRoute, map[PacketID][]byte{send.ID: send.commitment()})
	require.NoError(t, err)
	for _, tx := range node.findTxs(send) {
		require.NotEqual(t, string(madeUp), string(tx.Tx))
	}
}
