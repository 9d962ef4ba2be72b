package node

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/heartbeat"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
	"example.org/changeover/x/changeover/types"
)

// countingApp admits everything or nothing.
type countingApp struct {
	abci.BaseApplication
	checks  atomic.Int64
	refuses atomic.Bool
}

func (a *countingApp) CheckTx(context.Context, *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if a.checks.Add(1); a.refuses.Load() {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

// FinalizeBlock fails everything for its fee.
func (*countingApp) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{TxResults: slices.Repeat([]*abci.ExecTxResult{{Code: 5}}, len(req.Txs))}, nil
}

// besieged is a standard node's mempool that lists no peer.
type besieged struct {
	*stockMempool
	app countingApp
}

func newBesieged(t *testing.T) *besieged {
	b, config := &besieged{}, cmtconfig.TestMempoolConfig()
	lastBlock := func() tip.Block { return tip.Block{Height: 1, Committed: time.Now()} }
	admitted := newAdmissions(&b.app)
	admitted.open(lastBlock)
	lane := heartbeat.NewLane(admitted)
	app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, lane), proxy.NopMetrics())
	stock := mempool.NewCListMempool(config, app, 0)
	b.stockMempool = &stockMempool{Mempool: stock, host: seam.Host{LastBlock: lastBlock}, admissionQueue: newAdmissionQueue(), admitted: admitted}
	b.connect(mempool.NewReactor(config, stock), lane, app, func(p2p.ID) bool { return false })
	require.NoError(t, b.Reactor().Start())
	return b
}

func (b *besieged) meet() p2p.Peer { return b.Reactor().InitPeer(mock.NewPeer(net.IPv4(192, 0, 2, 1))) }

// hear returns once the node has done all that it can without time passing.
func (b *besieged) hear(from p2p.Peer, tx []byte) {
	b.Reactor().Receive(p2p.Envelope{Src: from, ChannelID: mempool.MempoolChannel, Message: &mempoolproto.Txs{Txs: [][]byte{tx}}})
	synctest.Wait()
}

func (b *besieged) requireWaitsItsTurn(t *testing.T, tx []byte) {
	leave, before := b.admissionQueue.peer(), b.app.checks.Load()
	b.hear(b.meet(), tx)
	require.Equal(t, before, b.app.checks.Load(), "it went past the queue")
	leave()
	synctest.Wait()
	require.Equal(t, before+1, b.app.checks.Load())
}

func forgedHeartbeat(t *testing.T) []byte {
	tx, err := types.HeartbeatTx(&types.MsgHeartbeat{Height: 1})
	require.NoError(t, err)
	return tx
}

func TestAStrangersHeartbeatWaitsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBesieged(t)
		b.app.refuses.Store(true)
		b.requireWaitsItsTurn(t, forgedHeartbeat(t))
	})
}

func TestAReplayWaitsItsTurnOnceItHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, tx := newBesieged(t), []byte("good once")
		b.hear(b.meet(), tx)
		b.Flush() // CometBFT forgets it, as after a failed recheck or some thousands of others
		b.app.refuses.Store(true)
		b.hear(b.meet(), tx)
		b.requireWaitsItsTurn(t, tx)
	})
}

func TestAnUnlistedPeersVotesAndHeartbeatsDoNotWaitForItsTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBesieged(t)
		leave, honest := b.admissionQueue.peer(), b.meet()
		for i := range byte(8) {
			b.hear(honest, bytes.Repeat([]byte{i}, inboxBytes/4)) // it would be a deadlock if this waited
		}
		b.hear(honest, forgedHeartbeat(t))
		leave()
		synctest.Wait()
		require.EqualValues(t, 3+1, b.app.checks.Load(), "as many as there was room for, and the heartbeat")
	})
}

func TestAStrangerThatLeavesTakesItsInboxAlong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBesieged(t)
		leave := b.admissionQueue.peer()
		for i := range byte(100) {
			stranger := b.meet()
			b.hear(stranger, []byte{i})
			require.NoError(t, stranger.Stop())
			b.Reactor().RemovePeer(stranger, nil)
		}
		synctest.Wait()
		leave()
		synctest.Wait()
		require.EqualValues(t, 1, b.app.checks.Load(), "only the one whose turn had begun")
	})
}

func (b *besieged) fail(t *testing.T, height int64, tx []byte) {
	_, err := b.admitted.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: height, Txs: [][]byte{tx}})
	require.NoError(t, err)
	b.Flush()
}

// neighbour is a peer that has told consensus its height, and keeps what it is sent.
type neighbour struct {
	p2p.Peer
	height atomic.Int64
	got    chan string
	stock  bool
}

func (b *besieged) meetAfter(block int64) *neighbour {
	n := &neighbour{Peer: b.meet(), got: make(chan string, 10)}
	n.height.Store(block + 1)
	n.Set(cmttypes.PeerStateKey, n)
	return n
}

func (n *neighbour) GetHeight() int64 { return n.height.Load() }

func (n *neighbour) NodeInfo() p2p.NodeInfo {
	if n.stock {
		return p2p.DefaultNodeInfo{}
	}
	return p2p.DefaultNodeInfo{Channels: mux.Channels}
}

func (n *neighbour) Send(e p2p.Envelope) bool {
	n.got <- string(e.Message.(*mempoolproto.Txs).Txs[0])
	return true
}

func TestAPeerThatMissedABlockCannotReviveWhatItFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, failed, waiting := newBesieged(t), []byte("failed"), []byte("waiting")
		b.fail(t, 2, failed)
		b.hear(b.meet(), failed)
		b.hear(b.meetAfter(1), failed)
		b.hear(b.meetAfter(1), waiting)
		b.hear(b.meetAfter(0), []byte("perhaps failed before this node started"))
		require.Equal(t, cmttypes.Txs{waiting}, b.ReapMaxTxs(-1))
		b.hear(b.meetAfter(2), failed) // its wallet has sent it again
		require.Equal(t, cmttypes.Txs{waiting, failed}, b.ReapMaxTxs(-1))
	})
}

// At an upgrade every node stops short of one block, which each then executes as it starts.
func TestAPeerIsHeardThatLacksOnlyTheBlocksReplayedAtTheStart(t *testing.T) {
	admitted, failed, waiting := newAdmissions(&countingApp{}), cmttypes.Tx("failed"), cmttypes.Tx("waiting")
	_, err := admitted.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 12, Txs: [][]byte{failed}})
	require.NoError(t, err)
	admitted.open(func() tip.Block { return tip.Block{Height: 12} })
	halted := failures.Sighting{Height: 11, Repeated: true}
	require.False(t, admitted.mayHaveFailed(waiting.Key(), halted))
	require.True(t, admitted.mayHaveFailed(failed.Key(), halted))
	require.True(t, admitted.mayHaveFailed(waiting.Key(), failures.Sighting{Height: 10, Repeated: true}))
}

func indexOfTwoBlocks(_ context.Context, hash []byte) (found *abci.TxResult, _ txindex.Span, _ error) {
	if bytes.Equal(hash, cmttypes.Tx("failed in block 1").Hash()) {
		found = &abci.TxResult{Height: 1}
	}
	return found, txindex.Span{First: 1, Last: 2}, nil
}

// The peer is about to be stopped, and will never see block 2.
func TestAHaltedPeerIsHeardByANodeThatHasStartedSince(t *testing.T) {
	admitted := newAdmissions(&countingApp{})
	admitted.open(func() tip.Block { return tip.Block{Height: 2} })
	admitted.index = indexOfTwoBlocks
	require.False(t, admitted.mayHaveFailed(cmttypes.Tx("in no block").Key(), failures.Sighting{Height: 1, Repeated: true}))
}

func TestAHaltedPeerIsHeardByANodeWithNoIndex(t *testing.T) {
	if knownbug.Open(t, "V30") {
		return
	}
	admitted := newAdmissions(&countingApp{})
	admitted.open(func() tip.Block { return tip.Block{Height: 2} })
	require.False(t, admitted.mayHaveFailed(cmttypes.Tx("in no block").Key(), failures.Sighting{Height: 1, Repeated: true}))
}

// It would never send it again.
func TestAStockPeerIsRefusedOnlyWhatIsKnownToHaveFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, failed, waiting := newBesieged(t), []byte("failed"), []byte("waiting")
		b.fail(t, 2, failed)
		sentry := b.meetAfter(0)
		sentry.stock = true
		b.hear(sentry, failed)
		b.hear(sentry, waiting)
		require.Equal(t, cmttypes.Txs{waiting}, b.ReapMaxTxs(-1))
	})
}

// This node started after the block that failed it, which the peer has yet to see.
func TestAStockPeerCannotReviveWhatFailedBeforeThisNodeStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBesieged(t)
		b.admitted.index = indexOfTwoBlocks
		b.fail(t, 2, []byte("another"))
		sentry := b.meetAfter(0)
		sentry.stock = true
		b.hear(sentry, []byte("failed in block 1"))
		require.Empty(t, b.ReapMaxTxs(-1))
	})
}

// The peer accepted the payment and was paused. Its wallet sent it here too, while the account was empty.
func TestAPeerThatWasAwayCannotBringWhatWasRefusedMeanwhile(t *testing.T) {
	if knownbug.Open(t, "V34") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		b, tx := newBesieged(t), []byte("sent twice")
		b.app.refuses.Store(true)
		require.NoError(t, b.Mempool.CheckTx(tx, nil, mempool.TxInfo{}))
		b.app.refuses.Store(false)
		b.hear(b.meet(), tx)
		require.Empty(t, b.ReapMaxTxs(-1), "its wallet had a code")
	})
}

func TestWhatABlockFailsWhileItWaitsToBeSentIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBesieged(t)
		require.NoError(t, b.Update(5, nil, nil, nil, nil))
		b.hear(b.meet(), []byte("failed"))
		slow := b.meetAfter(1) // so CometBFT holds the transaction back
		b.Reactor().SetSwitch(p2p.NewSwitch(cmtconfig.TestP2PConfig(), nil))
		b.Reactor().AddPeer(slow)
		synctest.Wait()
		b.fail(t, 6, []byte("failed"))
		b.hear(b.meet(), []byte("later"))
		slow.height.Store(7)
		first := <-slow.got
		require.NoError(t, slow.Stop())
		require.Equal(t, "later", first)
	})
}
