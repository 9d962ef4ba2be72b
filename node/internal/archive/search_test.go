package archive

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

// hermesQuery is the form in which Hermes asks for one packet.
func hermesQuery(packet Packet) string {
	p := packet.ibc()
	return fmt.Sprintf("%[1]s.packet_src_channel = '%s' AND %[1]s.packet_src_port = '%[3]s' AND %[1]s.packet_dst_channel = '%[4]s'"+
		" AND %[1]s.packet_dst_port = '%[5]s' AND %[1]s.packet_sequence = '%[6]d'",
		packet.event().Type, p.SourceChannel, p.SourcePort, p.DestinationChannel, p.DestinationPort, p.Sequence)
}

func (n *testNode) searchTxs(query string) []*coretypes.ResultTx {
	return must(n.rpc.TxSearch(n.t.Context(), query, false, new(1), new(10), "desc")).Txs
}

func (n *testNode) findTxs(packet Packet) []*coretypes.ResultTx {
	return n.searchTxs(hermesQuery(packet))
}

func TestALateRelayerFindsUnclearedPackets(t *testing.T) {
	old := newChain(t, time.Hour).start()
	send, ack := testPacket(false, 1), testPacket(true, 1)
	sentAt := old.submit([]byte("send 1"))
	old.submit(deliveryTx(ack))
	clearedSentAt := old.submit([]byte("send 2"))
	old.submit([]byte("clear 2"))
	eventually(t, "a cleared send to go", func() bool { return !must(old.archive.store.holdsPacket(testPacket(false, 2).ID)) })
	old.prune()
	joiner := old.snapshot().start(old).complete()
	joiner.reach(old.submit([]byte("send 4")) + 1)

	for _, packet := range []Packet{send, testPacket(false, 4)} {
		require.Len(t, joiner.findTxs(packet), 1)
		require.Equal(t, old.findTxs(packet), joiner.findTxs(packet))
	}
	joiner.requireUnplaced(t, hermesQuery(ack), ack)
	require.EqualValues(t, cmt.Tx("send 1").Hash(), joiner.findTxs(send)[0].Hash)
	require.ErrorContains(t, joiner.searchError(hermesQuery(testPacket(false, 2))), errGivenUp.Error())

	require.Len(t, joiner.searchTxs("write_acknowledgement.packet_sequence='1' AND write_acknowledgement.packet_dst_channel='channel-0'"), 1)
	byConnection := "send_packet.packet_connection = 'connection-0'"
	require.Equal(t, joiner.findTxs(testPacket(false, 4)), joiner.searchTxs(fmt.Sprint(byConnection, " AND tx.height > ", joiner.indexedAfter)))
	for _, query := range []string{ // which each match the send that was cleared
		byConnection, fmt.Sprint(byConnection, " AND tx.height > ", sentAt), fmt.Sprint(byConnection, " AND tx.height = ", clearedSentAt),
		"send_packet.packet_sequence='2'", fmt.Sprintf("send_packet.packet_sequence='2' AND send_packet.packet_dst_channel='%s'", send.Route.CounterpartyChannel),
	} {
		require.NotEmpty(t, old.searchTxs(query), query)
		require.ErrorContains(t, joiner.searchError(query), errByNameOnly.Error(), query)
		_, err := joiner.rpc.BlockSearch(t.Context(), strings.ReplaceAll(query, "tx.height", "block.height"), nil, nil, "")
		require.ErrorContains(t, err, errByNameOnly.Error(), query)
	}
	for _, query := range []string{
		"write_acknowledgement.packet_connection='connection-0'", "write_acknowledgement EXISTS", "write_acknowledgement.packet_sequence=1.0",
		"write_acknowledgement.packet_sequence=1 AND block.height>0", "write_acknowledgement.packet_sequence=1 AND tx.height=1 AND tx.height>1",
	} {
		if len(old.searchTxs(query)) == 0 {
			require.Empty(t, joiner.searchTxs(query), query)
		} else {
			joiner.requireUnplaced(t, query, ack)
		}
	}

	_, err := joiner.rpc.BlockResults(t.Context(), &sentAt)
	require.ErrorContains(t, err, "not available")
}

// Nothing proves that a block made a send outside its transactions, so only a node that executed it says which.
func TestALateRelayerFindsWhatABlockSent(t *testing.T) {
	old := newChain(t, time.Hour).start()
	sends := []struct {
		query  string
		packet Packet
		height int64
	}{
		{hermesQuery(testPacket(false, 3)), testPacket(false, 3), old.submit([]byte("send-later 3"))},
		{"send_packet.packet_source_client='07-tendermint-3' AND send_packet.packet_sequence='4'", testV2Packet(false, 4), old.submit([]byte("send-later 4 v2"))},
	}
	old.prune()
	joiner := old.snapshot().start(old).complete()
	joiner.reach(joiner.archive.Extent().Executed)
	heir := joiner.snapshot().start(joiner).complete()
	heir.reach(heir.archive.Extent().Executed)
	for _, send := range sends {
		require.Empty(t, old.searchTxs(send.query))
		blocks := must(old.rpc.BlockSearch(t.Context(), send.query, new(1), new(10), "desc")).Blocks
		require.Len(t, blocks, 1)
		require.Equal(t, send.height, blocks[0].Block.Height)
		require.Equal(t, send.packet.event(), must(old.rpc.BlockResults(t.Context(), &send.height)).FinalizeBlockEvents[0])

		joiner.requireUnplaced(t, send.query, send.packet)
		heir.requireUnplaced(t, send.query, send.packet)
	}
}

// A stand-in's height is later than the send's, so a search up to the true height would miss it.
func TestASearchUpToAHeightDoesNotLeaveOutAnUnplacedSend(t *testing.T) {
	old := newChain(t, time.Hour).start()
	sentAt := old.submit([]byte("send-later 1"))
	old.submit(deliveryTx(testPacket(true, 1)))
	old.submit([]byte("send 2"))
	joiner := old.snapshot().start(old).complete()
	shownAt := placeOf(t, joiner, testPacket(false, 1)).height
	joiner.reach(shownAt)
	search := func(bound string, height int64, query string) (*coretypes.ResultTxSearch, error) {
		return joiner.rpc.TxSearch(t.Context(), fmt.Sprint(query, " AND tx.height", bound, height), false, nil, nil, "")
	}
	const sends, acks = "send_packet.packet_connection='connection-0'", "write_acknowledgement.packet_connection='connection-0'"
	for bound, height := range map[string]int64{"=": sentAt, "<=": shownAt - 1, "<": shownAt} {
		_, err := search(bound, height, hermesQuery(testPacket(false, 1)))
		require.ErrorContains(t, err, errUnplaced.Error(), bound)
		_, err = search(bound, height, sends)
		require.ErrorContains(t, err, errByNameOnly.Error(), bound)
		must(search(bound, height, hermesQuery(testPacket(false, 2))))
	}
	ackShownAt := placeOf(t, joiner, testPacket(true, 1)).height // which may have been fetched a block before or after the send
	joiner.reach(ackShownAt)
	for bound, height := range map[string]int64{"=": sentAt, "<=": ackShownAt - 1, "<": ackShownAt} {
		_, err := search(bound, height, acks)
		require.ErrorContains(t, err, errUnplaced.Error(), bound)
	}
	require.Len(t, must(search("<=", ackShownAt, acks)).Txs, 1)
	require.Len(t, must(search("<=", shownAt, hermesQuery(testPacket(false, 1)))).Txs, 1)
	require.Len(t, must(search(">=", sentAt, hermesQuery(testPacket(false, 1)))).Txs, 1)
	require.Empty(t, must(search(">", joiner.indexedAfter, sends)).Txs, "the index has those blocks, and the send is in none")

	old.submit([]byte("clear 1"))
	eventually(t, "a cleared send to go", func() bool { return !must(joiner.archive.store.holdsPacket(testPacket(false, 1).ID)) })
	_, err := search("<", shownAt, hermesQuery(testPacket(false, 1)))
	require.ErrorContains(t, err, errGivenUp.Error())
	require.False(t, must(joiner.archive.store.db.Has(unplacedTable.key(testPacket(false, 1).ID.prefix()))))
}

// A relayer that asks for all of a connection's packets goes on from that height, and never looks back for the rest.
func TestASearchIsNotAnsweredInPartWhileTheArchiveIsFilled(t *testing.T) {
	old := newChain(t, time.Hour)
	var withholding atomic.Bool
	withholding.Store(true)
	old.tamper = func(r *Response) {
		if withholding.Load() {
			r.Emissions = nil
		}
	}
	old.start().submit(deliveryTx(testPacket(true, 1)))
	joiner := old.snapshot().start(old)
	joiner.reach(old.submit(deliveryTx(testPacket(true, 2))) + 1)
	const acks = "write_acknowledgement.packet_connection='connection-0'"
	require.ErrorContains(t, joiner.searchError(acks), "catching up")
	require.Len(t, joiner.findTxs(testPacket(true, 2)), 1, "one packet is a whole answer")

	withholding.Store(false)
	require.Len(t, joiner.complete().searchTxs(acks), 2)
}

func TestTheTransactionOfAnArchivedPacketIsFoundByItsHash(t *testing.T) {
	if knownbug.Open(t, "J19", "tx_search has just named it") {
		return
	}
	old := newChain(t, time.Hour).start()
	old.submit([]byte("send 1"))
	joiner := old.snapshot().start(old).complete()
	found := joiner.findTxs(testPacket(false, 1))
	require.Len(t, found, 1)
	require.EqualValues(t, cmt.Tx("send 1").Hash(), found[0].Hash)
	_, err := joiner.rpc.Tx(t.Context(), found[0].Hash, false)
	require.NoError(t, err, "tx_search has just named it")
}

// Whoever asks by hash is no relayer, and reads the events to learn who was paid. "Pruned" is a true answer. Half of the events is not.
func TestATransactionThatIsFoundByItsHashHasAllItsEvents(t *testing.T) {
	old, tx := newChain(t, time.Hour).start(), cmt.Tx("pay-and-send 1")
	old.reach(old.submit(tx) + 1)
	var whole *coretypes.ResultTx
	eventually(t, "the index", func() bool {
		whole, _ = old.rpc.Tx(t.Context(), tx.Hash(), false)
		return whole != nil
	})
	require.Len(t, whole.TxResult.Events, 2)

	joiner := old.snapshot().start(old).complete()
	if found, err := joiner.rpc.Tx(t.Context(), tx.Hash(), false); err == nil {
		require.Equal(t, whole.TxResult.Events, found.TxResult.Events)
	}
}
