package archive

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lateAcks are written after their deliveries, under both versions of IBC, by a transaction and by a block's own logic.
var lateAcks = map[string]Packet{
	fmt.Sprint("reply ", firstLate):                testPacket(true, firstLate),
	fmt.Sprint("reply-later ", firstLate+1):        testPacket(true, firstLate+1),
	fmt.Sprint("reply ", firstLate, " v2"):         testV2Packet(true, firstLate),
	fmt.Sprint("reply-later ", firstLate+1, " v2"): testV2Packet(true, firstLate+1),
}

func queryFor(ack Packet) string {
	if ack.ID.isV2() {
		return packetQuery(ack.event().Type, ack.ID, ack.ID)
	}
	return hermesQuery(ack)
}

func (n *testNode) deliverLate() {
	for _, ack := range lateAcks {
		n.submit(deliveryTx(ack))
	}
}

func (n *testNode) replyLate() {
	for reply := range lateAcks {
		n.reach(n.submit([]byte(reply)) + 1)
	}
}

func (n *testNode) requireLateAcks(t *testing.T) {
	t.Helper()
	n.reach(n.archive.Extent().Executed)
	for _, ack := range lateAcks {
		n.requireUnplaced(t, queryFor(ack), ack)
	}
}

func (n *testNode) searchError(query string) error {
	_, err := n.rpc.TxSearch(n.t.Context(), query, false, nil, nil, "")
	return err
}

func (n *testNode) impatient() *testNode {
	n.config.Patience = 200 * time.Millisecond
	return n
}

func TestAJoinerHasAcknowledgementsThatWereWrittenAfterTheirDeliveries(t *testing.T) {
	old := newChain(t, time.Hour).start()
	old.deliverLate()
	old.replyLate()
	old.prune()
	joiner := old.snapshot().impatient().start(old).complete()
	old.handOver(joiner)
	old.stop()
	joiner.requireLateAcks(t)
	joiner.snapshot().impatient().start(joiner).complete().requireLateAcks(t)
}

// The heir never executed the deliveries, and the old set has gone by the time of the replies.
func TestAnAcknowledgementIsPassedOnThoughTheHandoffCameAfterItsDelivery(t *testing.T) {
	old := newChain(t, time.Hour).start()
	old.deliverLate()
	heir := old.snapshot().start(old).complete()
	old.handOver(heir)
	old.stop()
	heir.replyLate()
	heir.snapshot().impatient().start(heir).complete().requireLateAcks(t)
}

func TestLateAcknowledgementsAreTakenFromTheRPCOfAStockNode(t *testing.T) {
	stock := newChain(t, time.Hour)
	stock.off = true
	stock.start().deliverLate()
	stock.replyLate()
	joiner := stock.snapshot()
	joiner.config.Servers = serversAt(stock.rpc.Remote())
	joiner.start(stock).complete().requireLateAcks(t)
}

// State commits to the reply alone, and the liar has the right one.
func TestAPeerCannotChangeThePacketOfALateAcknowledgement(t *testing.T) {
	old, ack := newChain(t, time.Hour).start(), testPacket(true, firstLate)
	old.submit(deliveryTx(ack))
	old.reach(old.submit(fmt.Append(nil, "reply ", firstLate)) + 1)
	joiner := old.snapshot().start(old).complete()
	k := &filler{Archive: joiner.archive}
	require.NoError(t, k.store.apply(func(c *change) { c.dropPackets(map[place][]PacketID{placeOf(t, joiner, ack): {ack.ID}}) }))
	forged := ack
	forged.Data = []byte("forged")
	lie, err := k.storePackets([]Emission{{Height: 1, Packets: []Packet{forged}}}, testRoute, map[PacketID][]byte{ack.ID: ack.commitment()})
	require.NoError(t, err)
	require.ErrorContains(t, lie, "not the one that was delivered")

	delivery := must(old.archive.store.answer(&Request{Deliveries: &Deliveries{Height: 1, LastHeight: lastHeight}})).Emissions
	delivery[0].Tx.Bytes = deliveryTx(forged)
	lie, err = k.storePackets(delivery, Route{}, nil)
	require.NoError(t, err)
	require.Error(t, lie, "no block has that delivery")
	require.False(t, must(k.store.holdsPacket(ack.ID)))
}

func TestASearchThatReachesWhatWasGivenUpFailsUntilThatIsFound(t *testing.T) {
	old, lost, kept := newChain(t, time.Hour), testPacket(true, firstLate), testPacket(true, 1)
	var withholding atomic.Bool
	withholding.Store(true)
	old.tamper = func(r *Response) {
		if withholding.Load() && len(r.Emissions) > 0 && r.Emissions[0].AwaitsReply {
			r.Emissions, r.NoMore = nil, false
		}
	}
	old.start().submit(deliveryTx(kept))
	old.submit(deliveryTx(lost))
	old.submit(fmt.Append(nil, "reply ", firstLate))
	joiner := old.snapshot().impatient().start(old).complete()

	const acks = "write_acknowledgement.packet_connection='connection-0'"
	joiner.requireLacking(lost, errGivenUp.Error())
	for _, query := range []string{hermesQuery(lost), acks} {
		require.ErrorContains(t, joiner.searchError(query), errGivenUp.Error(), query)
		_, err := joiner.rpc.BlockSearch(t.Context(), query, nil, nil, "")
		require.ErrorContains(t, err, errGivenUp.Error(), query)
	}
	require.Len(t, joiner.findTxs(kept), 1)
	require.Empty(t, joiner.findTxs(testPacket(true, 2)))
	require.Empty(t, joiner.searchTxs(fmt.Sprint(acks, " AND tx.height>", joiner.height()+1)))

	withholding.Store(false)
	eventually(t, "the gap to close", func() bool { return joiner.searchError(acks) == nil })
	require.Len(t, joiner.searchTxs(acks), 2)
}

// State commits to it for ever.
func TestAnExpiredAcknowledgementFailsOnlyASearchThatReachesIt(t *testing.T) {
	old, expired := newChain(t, 500*time.Millisecond).start(), testPacket(true, 1)
	at := old.submit(deliveryTx(expired))
	old.submit(deliveryTx(testPacket(true, firstLate)))
	eventually(t, "expiry", func() bool { return old.archive.Extent().Lowest > at+30 })
	require.False(t, must(old.archive.store.db.Has(deliveredTable.key(testPacket(true, firstLate).ID.prefix()))), "a delivery goes with its header")
	joiner := old.snapshot().impatient().start(old).complete()
	joiner.requireLacking(expired, errGivenUp.Error())
	const acks = "write_acknowledgement.packet_connection='connection-0'"
	require.ErrorContains(t, joiner.searchError(acks), errByNameOnly.Error())
	require.NoError(t, joiner.searchError(fmt.Sprint(acks, " AND tx.height>", joiner.indexedAfter)))
	require.NoError(t, joiner.searchError(hermesQuery(testPacket(true, 2))))
}

// Its delivery has just left the window, as some always has on a busy chain.
func TestAGapLeavesTheWindowWhenItsAcknowledgementDoes(t *testing.T) {
	old, ack := newChain(t, time.Hour), testPacket(true, firstLate)
	var expired atomic.Bool // for the peer too, or the header would be fetched again
	old.tamper = func(r *Response) {
		if expired.Load() {
			r.Blocks = nil
		}
	}
	old.start().submit(deliveryTx(ack))
	repliedAt := old.submit(fmt.Append(nil, "reply ", firstLate))
	old.reach(repliedAt + 5)
	joiner := old.snapshot().impatient()
	joiner.config.Since = repliedAt
	joiner.start(old).complete()
	const acks = "write_acknowledgement.packet_connection='connection-0'"
	require.ErrorContains(t, joiner.searchError(acks), errGivenUp.Error())
	require.NoError(t, joiner.searchError(fmt.Sprint(acks, " AND tx.height>", repliedAt)))

	expired.Store(true)
	require.NoError(t, joiner.archive.dropHistory([]int64{repliedAt}, map[string]bool{string(joiner.lightBlock(repliedAt).ValidatorsHash): true}))
	eventually(t, "the gap to leave the window", func() bool { return says(joiner.searchError(acks), errByNameOnly) })
	require.NoError(t, joiner.searchError(fmt.Sprint(acks, " AND tx.height>", repliedAt)))
	joiner.requireLacking(ack, errGivenUp.Error())
}

// The heir has it in a stand-in, at a height long after it was written.
func TestAStandInDoesNotMakeAnOldAcknowledgementNew(t *testing.T) {
	old := newChain(t, time.Hour).start()
	old.submit(deliveryTx(testPacket(true, firstLate)))
	repliedAt := old.submit(fmt.Append(nil, "reply ", firstLate))
	old.reach(repliedAt + 5)
	heir := old.snapshot().start(old).complete()
	old.handOver(heir)
	old.stop()
	joiner := heir.snapshot().impatient()
	joiner.config.Since = repliedAt + 1
	require.ErrorContains(t, joiner.start(heir).complete().searchError("write_acknowledgement.packet_connection='connection-0'"), errByNameOnly.Error())
	require.Empty(t, must(joiner.archive.store.gaps(lostTable, nil)))
}

func TestDeliveriesAreFetchedLaterIfNoPeerGivesThemAtFirst(t *testing.T) {
	old, ack := newChain(t, time.Hour), testPacket(true, firstLate)
	var withholding atomic.Bool
	withholding.Store(true)
	old.tamper = func(r *Response) {
		if withholding.Load() {
			r.Emissions, r.NoMore = nil, false
		}
	}
	deliveredAt := old.start().submit(deliveryTx(ack))
	joiner := old.snapshot().impatient().start(old).complete()
	withholding.Store(false)
	eventually(t, "the delivery", func() bool { return must(joiner.archive.store.deliveredAt(ack.ID)).height == deliveredAt })
}

// misplaced is a late acknowledgement as a liar gives it: in the transaction that delivered its packet.
func misplaced(t *testing.T) (joiner *testNode, ack Packet, truth, lie Emission) {
	old, ack := newChain(t, time.Hour).start(), testPacket(true, firstLate)
	old.submit(deliveryTx(ack))
	old.reach(old.submit(fmt.Append(nil, "reply ", firstLate)) + 1)
	joiner = old.snapshot().start(old).complete()
	require.NoError(t, joiner.archive.store.apply(func(c *change) {
		c.dropPackets(map[place][]PacketID{placeOf(t, joiner, ack): {ack.ID}})
		c.dropDeliveries(0, lastHeight)
	}))
	truth = must(old.archive.store.answer(&Request{Deliveries: &Deliveries{Height: 1, LastHeight: lastHeight}})).Emissions[0]
	return joiner, ack, truth, Emission{Height: truth.Height, Tx: truth.Tx, Packets: []Packet{ack}}
}

func (n *testNode) take(ack Packet, given Emission) {
	lie, err := (&filler{Archive: n.archive}).storePackets([]Emission{given}, testRoute, map[PacketID][]byte{ack.ID: ack.commitment()})
	require.NoError(n.t, errors.Join(lie, err))
}

func TestOnePeerCannotPlaceALateAcknowledgementInItsDelivery(t *testing.T) {
	for _, liarIsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(liarIsFirst), func(t *testing.T) {
			joiner, ack, first, second := misplaced(t)
			if liarIsFirst {
				first, second = second, first
			}
			joiner.take(ack, first)
			joiner.take(ack, second)
			joiner.reach(joiner.archive.Extent().Executed)
			joiner.requireUnplaced(t, hermesQuery(ack), ack)
		})
	}
}

func TestPeersThatAllLieCannotPlaceALateAcknowledgementInItsDelivery(t *testing.T) {
	joiner, ack, _, lie := misplaced(t)
	joiner.take(ack, lie)
	require.True(t, placeOf(t, joiner, ack).isUnplaced(), "it is in a transaction that did not write it")
}

func TestAnAcknowledgementThatAnEarlierReleaseFetchedLosesItsPlace(t *testing.T) {
	old, ack, own := newChain(t, time.Hour).start(), testPacket(true, 1), testPacket(true, 2)
	old.submit(deliveryTx(ack))
	joiner := old.snapshot().start(old).complete()
	joiner.reach(old.submit(deliveryTx(own)) + 1)
	given := must(old.archive.store.answer(&Request{Packets: []PacketID{ack.ID}})).Emissions[0]
	require.NoError(t, joiner.archive.store.apply(func(c *change) {
		c.dropDeliveries(0, lastHeight)
		c.putEmission(given)
		c.delete(fetchedTable.key())
	}))
	require.False(t, placeOf(t, joiner, ack).isUnplaced())
	joiner.stop()
	joiner.start(old)
	joiner.requireUnplaced(t, hermesQuery(ack), ack)
	require.False(t, placeOf(t, joiner, own).isUnplaced())

	old.handOver(joiner)
	old.stop()
	joiner.snapshot().impatient().start(joiner).complete().requireUnplaced(t, hermesQuery(ack), ack)
}

func TestNobodyIsToldToPassOverASendThatIsStillToCome(t *testing.T) {
	old := newChain(t, time.Hour).start()
	old.reach(3)
	joiner := old.snapshot().start(old).complete()
	require.ErrorContains(t, joiner.searchError(hermesQuery(testPacket(false, 1))), "do not pass over this one")
	require.Error(t, joiner.searchError("send_packet.packet_sequence=1 AND send_packet.packet_dst_channel='"+testRoute.CounterpartyChannel+"'"))
}
