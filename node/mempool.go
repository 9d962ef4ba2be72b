package node

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/libs/tempfile"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"changeover/internal/wait"
	"changeover/node/disk"
)

const (
	// The oldest transactions are offered to the peers again if they have waited
	// from one sweep to the next, and so have been passed over by some blocks.
	sweepInterval = 2 * time.Second
	sweepBlocks   = 2
	sweepLimit    = 2000
	// While blocks are overdue, they are more likely in the peers' queues than lost.
	slowSweepBlocks = 8
	// partingTimeout bounds the care that a node takes of its mempool when it stops.
	partingTimeout = time.Second
	flushTime      = 200 * time.Millisecond
)

// tendMempool sees to it that what the node accepted reaches a proposer.
// CometBFT sends a transaction to a peer once. If the peer's mempool was full,
// or its state a little behind, the transaction waits here for good.
//
// From a start until its first block, the SDK checks transactions as if at
// genesis, and calls every signature false. Nodes that return to end a stall
// would lose its whole backlog, so until then what peers send is only queued.
func (f *follower) tendMempool(ctx context.Context) {
	for f.admitTx() != nil {
		if !wait.Sleep(ctx, 50*time.Millisecond) {
			return
		}
	}
	for _, tx := range f.savedTxs() {
		_ = f.intake.CheckTx(tx, nil, mempool.TxInfo{}) // many have been saved meanwhile
	}
	_ = os.Remove(f.data.Path(disk.PendingTxs))
	var checker sync.WaitGroup
	defer checker.Wait()
	if f.gossip != nil {
		checker.Go(func() { f.gossip.run(ctx, f.gossipDue) })
	}

	var waiting txSet
	for swept := int64(0); wait.Sleep(ctx, sweepInterval); {
		height := f.app.progress().Height
		if height < swept+sweepBlocks || height < swept+slowSweepBlocks && f.view().Slow() {
			continue
		}
		swept = height
		oldest := f.cmt.Mempool().ReapMaxTxs(sweepLimit)
		f.offer(waiting.among(oldest), sweepInterval)
		waiting = newTxSet(oldest)
	}
}

// handOnMempool offers every peer all that the node holds.
func (f *follower) handOnMempool() {
	if txs := f.cmt.Mempool().ReapMaxTxs(-1); len(txs) > 0 {
		f.offer(txs, partingTimeout)
		time.Sleep(flushTime)
	}
}

// offer sends txs to each peer, in order, for as long as the timeout allows.
func (f *follower) offer(txs cmttypes.Txs, timeout time.Duration) {
	if len(txs) == 0 || !f.comet.Mempool.Broadcast {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var senders sync.WaitGroup
	for _, peer := range f.cmt.Switch().Peers().List() {
		senders.Go(func() {
			for _, tx := range txs {
				envelope := p2p.Envelope{ChannelID: mempool.MempoolChannel, Message: &mempoolproto.Txs{Txs: [][]byte{tx}}}
				for !peer.TrySend(envelope) {
					if !wait.Sleep(ctx, time.Millisecond) {
						return
					}
				}
			}
		})
	}
	senders.Wait()
}

// saveMempool keeps the mempool for the next start: a node that is cut off may
// be the only one to hold what it accepted. It does not wait long, since a
// goroutine that met damaged data may hold the mempool's lock.
func (n *node) saveMempool() {
	f := n.following.Load()
	if f == nil {
		return
	}
	saved := make(chan error, 1)
	go func() {
		txs := append(n.savedTxs(), f.cmt.Mempool().ReapMaxTxs(-1).ToSliceOfBytes()...)
		content, err := (&mempoolproto.Txs{Txs: txs}).Marshal()
		if err == nil && len(txs) > 0 {
			err = tempfile.WriteFileAtomic(n.data.Path(disk.PendingTxs), content, 0o600)
		}
		saved <- err
	}()
	select {
	case err := <-saved:
		if err != nil {
			n.log.Error("Cannot save the mempool", "err", err)
		}
	case <-time.After(partingTimeout):
		n.log.Error("Cannot save the mempool: it is locked")
	}
}

// savedTxs needs no check of its own: each transaction is signed, and is checked again.
func (n *node) savedTxs() [][]byte {
	var saved mempoolproto.Txs
	if content, err := os.ReadFile(n.data.Path(disk.PendingTxs)); err == nil {
		_ = saved.Unmarshal(content) // what came before any damage is still of use
	}
	return saved.Txs
}

type txSet map[cmttypes.TxKey]bool

func newTxSet(txs cmttypes.Txs) txSet {
	set := make(txSet, len(txs))
	for _, tx := range txs {
		set[tx.Key()] = true
	}
	return set
}

// among returns those of txs that are in the set.
func (s txSet) among(txs cmttypes.Txs) cmttypes.Txs {
	return slices.DeleteFunc(slices.Clone(txs), func(tx cmttypes.Tx) bool { return !s[tx.Key()] })
}
