package stock

import (
	"bytes"
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtmempool "github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func (b *node) meet() p2p.Peer { return b.Reactor().InitPeer(mock.NewPeer(net.IPv4(192, 0, 2, 1))) }

// occupy stands for a check that takes long.
func (b *node) occupy() (leave func()) {
	leave, _ = b.order.Enter(context.Background(), time.Now())
	return leave
}

// hear returns once the node has done all that it can without time passing.
func (b *node) hear(from p2p.Peer, tx []byte) {
	b.Reactor().Receive(p2p.Envelope{Src: from, ChannelID: cmtmempool.MempoolChannel, Message: &mempoolproto.Txs{Txs: [][]byte{tx}}})
	synctest.Wait()
}

func (b *node) requireWaitsItsTurn(t *testing.T, tx []byte) {
	leave, before := b.occupy(), b.counted.checks.Load()
	b.hear(b.meet(), tx)
	require.Equal(t, before, b.counted.checks.Load(), "it went past the queue")
	leave()
	synctest.Wait()
	require.Equal(t, before+1, b.counted.checks.Load())
}

func forgedHeartbeat(t *testing.T) []byte {
	tx, err := types.HeartbeatTx(&types.MsgHeartbeat{Height: 1})
	require.NoError(t, err)
	return tx
}

func TestAStrangersHeartbeatWaitsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newNode(t, 100)
		b.counted.refuses.Store(true)
		b.requireWaitsItsTurn(t, forgedHeartbeat(t))
	})
}

func TestAReplayWaitsItsTurnOnceItHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, tx := newNode(t, 100), []byte("good once")
		b.hear(b.meet(), tx)
		b.Flush() // CometBFT forgets it, as after a failed recheck or some thousands of others
		b.counted.refuses.Store(true)
		b.hear(b.meet(), tx)
		b.requireWaitsItsTurn(t, tx)
	})
}

func TestAnUnlistedPeersVotesAndHeartbeatsDoNotWaitForItsTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newNode(t, 100)
		leave, honest := b.occupy(), b.meet()
		for i := range byte(8) {
			b.hear(honest, bytes.Repeat([]byte{i}, strangerInboxBytes/4)) // it would be a deadlock if this waited
		}
		b.hear(honest, forgedHeartbeat(t))
		leave()
		synctest.Wait()
		require.EqualValues(t, 4+1, b.counted.checks.Load(), "as many as there was room for, and the heartbeat")
	})
}

func TestAStrangerThatLeavesTakesItsInboxAlong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newNode(t, 100)
		leave := b.occupy()
		for i := range byte(100) {
			stranger := b.meet()
			b.hear(stranger, []byte{i})
			require.NoError(t, stranger.Stop())
			b.Reactor().RemovePeer(stranger, nil)
		}
		synctest.Wait()
		leave()
		synctest.Wait()
		require.EqualValues(t, 1, b.counted.checks.Load(), "only the one whose turn had begun")
	})
}

func TestAListedPeersVotesDoNotWaitForItsTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newNode(t, 100)
		b.config.Listed = func(p2p.ID) bool { return true }
		leave, peer := b.occupy(), b.meet()
		for i := range byte(40) {
			b.hear(peer, bytes.Repeat([]byte{i}, listedInboxBytes/32)) // it would be a deadlock if this waited
		}
		leave()
		synctest.Wait()
		require.Equal(t, 32, b.Size())
	})
}

func TestACrowdOfStrangersHasOnePlaceInTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newNode(t, 100)
		b.counted.takes = time.Millisecond
		for i := range byte(50) {
			b.hear(b.meet(), []byte{i})
		}
		came := time.Now()
		require.Len(t, b.request("payment"), 1)
		require.LessOrEqual(t, time.Since(came), 2*b.counted.takes, "one stranger's check, and its own")
		time.Sleep(time.Second)
	})
}

func TestStrangersWasteAQuarterOfTheLinesTimeAtMost(t *testing.T) {
	for refused, checks := range map[bool]int64{false: 40, true: 10} {
		synctest.Test(t, func(t *testing.T) {
			b := newNode(t, 100)
			b.counted.takes = time.Millisecond
			b.counted.refuses.Store(refused)
			for i := range byte(50) {
				b.hear(b.meet(), []byte{i})
			}
			time.Sleep(40*time.Millisecond - time.Microsecond)
			require.Equal(t, checks, b.counted.checks.Load())
			time.Sleep(time.Second)
		})
	}
}

func TestACrowdOfStrangersIsNotSentTheMempoolAgain(t *testing.T) {
	listed, dialled := mock.NewPeer(nil), mock.NewPeer(nil)
	dialled.Outbound = true
	peers := []p2p.Peer{listed, dialled}
	for range 40 {
		peers = append(peers, mock.NewPeer(nil))
	}
	chosen := worthResending(peers, func(id p2p.ID) bool { return id == listed.ID() })
	require.Subset(t, chosen, peers[:2])
	require.Len(t, chosen, 2+resentStrangers)
}

// A recordingPeer notes the transactions that it is sent.
type recordingPeer struct {
	p2p.Peer
	sent chan string
}

func (p recordingPeer) Send(e p2p.Envelope) bool {
	for _, tx := range e.Message.(*mempoolproto.Txs).Txs {
		p.sent <- string(tx)
	}
	return true
}

// CometBFT's own gossip does not know this peer.
func TestANodeThatStopsSendsItsPeersAllThatWaitsInOrder(t *testing.T) {
	b := newNode(t, 100, func(config *cmtconfig.MempoolConfig) { config.Broadcast = true })
	peer, sw := recordingPeer{mock.NewPeer(nil), make(chan string, 100)}, p2p.NewSwitch(cmtconfig.TestP2PConfig(), nil)
	p2p.AddPeerToSwitchPeerSet(sw, peer)
	b.peers = sw
	waiting := b.request("first", "second")
	b.HandOn()
	require.Len(t, peer.sent, 2)
	require.Equal(t, waiting, []string{<-peer.sent, <-peer.sent})
}
