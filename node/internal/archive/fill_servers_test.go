package archive

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/remote"
)

// Beside the stock node's RPC, the joiner names one that is down, and one of another chain with the same id.
func TestAnArchiveIsFilledFromTheRPCOfAStockNode(t *testing.T) {
	stock := newChain(t, time.Hour)
	stock.off = true
	send, late, ack := testPacket(false, 1), testPacket(false, 2), testV2Packet(true, 3)
	stock.start().submit([]byte("send 1"))
	stock.submit([]byte("send-later 2"))
	stock.submit(deliveryTx(ack))
	want := stock.answers(maxBlocks + 10)

	genesis := *stock.genesis
	genesis.GenesisTime = genesis.GenesisTime.Add(-time.Second)
	liar := newTestNode(t, &genesis)
	liar.key = stock.key
	liar.start().submit([]byte("send 1"))

	joiner := stock.snapshot()
	joiner.config.Servers = serversAt("127.0.0.1:1", liar.rpc.Remote(), stock.rpc.Remote())
	joiner.start(stock).complete()
	require.Equal(t, want, joiner.answers(int64(len(want))))
	require.Equal(t, stock.findTxs(send), joiner.findTxs(send))
	require.Equal(t, ack.event(), must(joiner.archive.store.eventsAt(placeOf(t, joiner, ack)))[0])
	joiner.reach(joiner.archive.Extent().Executed)
	joiner.requireUnplaced(t, hermesQuery(late), late)
}

func serversAt(addresses ...string) remote.Servers { return must(remote.Dial(addresses)) }

func serverAt(address string) *server { return &server{Server: serversAt(address)[0]} }

func placeOf(t *testing.T, n *testNode, packet Packet) place {
	_, at, err := n.archive.store.packet(packet.ID)
	require.NoError(t, err)
	return at
}

func TestEvidenceAndAHandoffAreTakenFromTheRPCOfAStockNode(t *testing.T) {
	stock := newChain(t, time.Hour)
	stock.off = true
	stock.start().reach(5)
	punished := stock.doubleSign(2)
	require.NoError(t, stock.EvidencePool().AddEvidence(punished))
	stock.awaitPunishments(1)
	successor := newTestNode(t, stock.genesis)
	successor.off = true
	handoff := stock.handOver(successor.start(stock))

	joiner := successor.snapshot()
	joiner.config.Servers = serversAt(successor.rpc.Remote())
	joiner.start(successor).complete()
	require.ErrorContains(t, joiner.EvidencePool().CheckEvidence(cmt.EvidenceList{punished}), "already committed")
	want := successor.lightBlock(handoff)
	require.Equal(t, want.Hash(), joiner.lightBlock(handoff).Hash())

	k := &filler{Archive: joiner.archive} // as for a handoff that is older than the window
	require.NotNil(t, k.aloneFromServers(t.Context(), handoff, want.Hash()))
	require.Nil(t, k.aloneFromServers(t.Context(), handoff+1, want.Hash()))
}

// A peer that has given blocks and then gone away is likelier to have a packet than a server that denies it.
func TestAServersDenialCountsOnlyIfNoPeerHasHelped(t *testing.T) {
	node := newChain(t, time.Hour).start().complete()
	send := testPacket(false, 1)
	denied := func(k *filler, addresses ...string) bool {
		var servers []*server
		for _, address := range addresses {
			servers = append(servers, serverAt(address))
		}
		return must(k.packetsFromServers(t.Context(), servers, send.Route, map[PacketID][]byte{send.ID: send.commitment()}))
	}
	require.True(t, denied(&filler{Archive: node.archive}, node.rpc.Remote()))
	require.False(t, denied(&filler{Archive: node.archive}, node.rpc.Remote(), "127.0.0.1:1"))
	require.False(t, denied(&filler{Archive: node.archive, peersHelped: time.Now().Add(-time.Hour)}, node.rpc.Remote()))
}

// Each answer may take a gigabyte to read, and a pass works on many pages at once.
func TestAServerIsAskedForOneBulkyAnswerAtATime(t *testing.T) {
	node := newChain(t, time.Hour).start().complete()
	var open, overlaps, searches atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(node.rpc.Remote())))
	proxy.ModifyResponse = func(*http.Response) error {
		if searches.Add(1); open.Add(1) > 1 {
			overlaps.Add(1)
		}
		defer open.Add(-1)
		time.Sleep(20 * time.Millisecond)
		return nil
	}
	front := httptest.NewServer(proxy)
	defer front.Close()

	k, servers := &filler{Archive: node.archive}, []*server{serverAt(front.URL)}
	var pages sync.WaitGroup
	for sequence := range uint64(maxParallel) {
		send := testPacket(false, sequence+1)
		pages.Go(func() {
			must(k.packetsFromServers(t.Context(), servers, send.Route, map[PacketID][]byte{send.ID: send.commitment()}))
		})
	}
	pages.Wait()
	require.GreaterOrEqual(t, searches.Load(), int32(maxParallel))
	require.Zero(t, overlaps.Load())
}

// The server that is running is of another chain, so it says that it lacks the packet.
func TestAServerThatIsDownDoesNotKeepANodeFromGivingUpOnAPacket(t *testing.T) {
	source := newChain(t, time.Hour).start()
	source.submit([]byte("send 1"))
	other := newTestNode(t, source.genesis)
	other.key = source.key
	lacking := other.start().rpc.Remote()
	for _, servers := range [][]string{{lacking}, {lacking, "127.0.0.1:1"}} {
		joiner := source.snapshot()
		joiner.config.Servers, joiner.config.Patience = serversAt(servers...), time.Second
		k := &filler{Archive: joiner.start().archive, peers: newPeers()}
		require.Eventually(t, func() bool { return must(k.fillPackets(t.Context(), k.Extent())) }, 8*time.Second, idlePause, "with %v", servers)
	}
}

// The server that is down is the only one with the first packet, and nobody has the second.
func TestANodeThatIsReadyGoesOnAskingAServerThatWasDown(t *testing.T) {
	stock, kept, lost := newChain(t, time.Hour), testPacket(false, 1), testPacket(false, 2)
	stock.off = true
	stock.start().submit([]byte("send 1"))
	stock.submit([]byte("send 2"))
	var down atomic.Bool
	down.Store(true)
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(stock.rpc.Remote())))
	serve := func(down *atomic.Bool, lastKnown int) string {
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if down.Load() {
				http.Error(w, "down", http.StatusBadGateway)
				return
			}
			call := regexp.MustCompile(`sequence\\u003c=\d`).ReplaceAllLiteral(must(io.ReadAll(r.Body)), fmt.Appendf(nil, `sequence\u003c=%d`, lastKnown))
			r.Body = io.NopCloser(bytes.NewReader(call))
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(front.Close)
		return front.URL
	}
	joiner := stock.snapshot()
	joiner.config.Servers, joiner.config.Patience = serversAt(serve(new(atomic.Bool), 0), serve(&down, 1)), 100*time.Millisecond
	search := func(query string) error {
		_, err := joiner.rpc.TxSearch(t.Context(), query, false, nil, nil, "")
		return err
	}
	joiner.start(stock).complete().stop()
	require.True(t, joiner.start(stock).archive.Complete())
	joiner.reach(stock.submit([]byte("send 4")) + 1) // which would be found, and pass for all that there is
	const sends = "send_packet.packet_src_channel='channel-0'"
	joiner.requireLacking(kept, "catching up")
	joiner.requireLacking(lost, "catching up")
	for _, query := range []string{sends, "send_packet.packet_connection='connection-0' AND tx.height>1"} {
		require.ErrorContains(t, search(query), "catching up", "it must not answer as if there were no such packet")
	}
	for _, query := range []string{hermesQuery(testPacket(false, 4)), hermesQuery(testPacket(true, 1)), fmt.Sprint(sends, " AND tx.height>", joiner.height()+2)} {
		require.NoError(t, search(query))
	}

	down.Store(false)
	eventually(t, "every server's answer", func() bool { return says(search(hermesQuery(lost)), errGivenUp) })
	joiner.requireLacking(lost, errGivenUp.Error())
	require.Equal(t, stock.findTxs(kept), joiner.findTxs(kept))
	require.ErrorContains(t, search(sends), errGivenUp.Error())
}

// As a node does that names itself, or one that names it. It holds the first and the last of the three.
func TestAServerThatHasAGapSaysWhatItHolds(t *testing.T) {
	source := newChain(t, time.Hour).start()
	source.submit([]byte("send 1"))
	source.reach(source.submit([]byte("send 3")) + 1)
	source.complete()
	wanted := map[PacketID][]byte{}
	for sequence := range uint64(3) {
		send := testPacket(false, sequence+1)
		wanted[send.ID] = send.commitment()
	}
	lacking := gaps{}
	lacking.add(testPacket(false, 2).ID, source.height())
	require.NoError(t, source.archive.store.apply(func(c *change) { c.replaceGaps(gapTable, lacking) }))

	found, err := serverAt(source.rpc.Remote()).search(t.Context(), wanted, 1)
	require.NoError(t, err)
	require.Len(t, found, 2)
}

// The first node has a server that is down, and each other names the one before it.
func TestAGapLastsWhileAServersServerIsDownAndEndsInARing(t *testing.T) {
	source, send := newChain(t, time.Hour).start(), testPacket(false, 1)
	source.submit([]byte("send 1"))
	lacking := gaps{}
	lacking.add(send.ID, source.height())
	hasGap := func(n *testNode) bool { return len(must(n.archive.store.gaps(gapTable, nil))) > 0 }
	round := func(n *testNode, servers ...string) {
		n.archive.config.Servers = serversAt(servers...)
		k := &filler{Archive: n.archive, peers: newPeers()}
		require.NoError(t, k.fillGaps(t.Context(), k.Extent()))
	}
	var nodes [3]*testNode
	for i := range nodes {
		n := source.snapshot().start()
		n.archive.reactor.OnStop() // which ends its own filler
		require.NoError(t, n.archive.store.apply(func(c *change) {
			c.replaceGaps(gapTable, lacking)
			c.extent.BlocksComplete, c.extent.PacketsComplete = true, true
		}))
		nodes[i] = n
	}
	rounds := func(ofFirst ...string) {
		for range ringRemoves {
			round(nodes[0], append(ofFirst, nodes[2].rpc.Remote())...)
			round(nodes[1], nodes[0].rpc.Remote())
			round(nodes[2], nodes[1].rpc.Remote())
		}
	}
	rounds("127.0.0.1:1")
	for _, n := range nodes {
		require.True(t, hasGap(n))
	}
	rounds()
	for _, n := range nodes {
		require.False(t, hasGap(n))
	}
}

func TestAnArchiveIsFilledFromTheRPCOfANodeThatHasJoined(t *testing.T) {
	old := newChain(t, time.Hour).start()
	wanted := map[PacketID][]byte{}
	for sequence := range uint64(3) {
		send := testPacket(false, sequence+1)
		wanted[send.ID] = send.commitment()
	}
	old.submit([]byte("send 1"))
	old.submit([]byte("send 3"))
	found, err := serverAt(old.snapshot().start(old).complete().rpc.Remote()).search(t.Context(), wanted, 1)
	require.NoError(t, err)
	require.Len(t, found, 2)
}

// A joiner's run of headers begins anew with its first block, and without headers it could prove no transaction.
func TestAJoinerWhoseFirstBlockIsSlowStillPlacesItsPackets(t *testing.T) {
	old := newChain(t, time.Hour).start()
	send := testPacket(false, 1)
	sentAt := old.submit([]byte("send 1"))
	joiner := old.snapshot()
	joiner.app.listingTakes = 2 * time.Second
	joiner.app.beforeBlock = sync.OnceFunc(func() {
		for !joiner.archive.Extent().PrioritiesDerived && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
	})
	found, err := serverAt(joiner.start(old).complete().rpc.Remote()).search(t.Context(), map[PacketID][]byte{send.ID: send.commitment()}, 1)
	require.NoError(t, err)
	require.Contains(t, found, sentAt)
}
