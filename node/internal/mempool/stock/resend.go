package stock

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	cmtmempool "github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

const (
	// passedOver is how many blocks may leave out the oldest transaction before peers are taken to lack it.
	passedOver = 2
	// longestNeglect is the most blocks that go by before that is seen to again.
	longestNeglect = 16
	// doubtedTxs is how many of the oldest are then checked in full.
	doubtedTxs = 16
	// resentBytes bounds what each peer is then sent.
	resentBytes = 1 << 20
	// resentStrangers bounds how many are sent it of the peers that came unasked. They may be the only way to a proposer.
	resentStrangers = 2
	// partingTimeout bounds how long a node that is stopping sends its peers what it holds.
	partingTimeout = time.Second
	// nextBlockTimeout bounds its wait for a block, within the 10 s that container runtimes allow.
	nextBlockTimeout = 5 * time.Second
	// flushTime is how long a connection is then given to send what it has taken.
	flushTime = 100 * time.Millisecond
)

// Run sends the oldest transactions again when blocks pass them over. CometBFT sends each once, and a peer that
// was catching up drops it. After a handoff only old validators might then hold it, and they propose no more.
func (b *Backend) Run(ctx context.Context) {
	var oldest cmttypes.Tx
	var since, due int64
	for height := b.config.Tip.Last().Height; b.config.Tip.Await(ctx, height+1) == nil; {
		height = b.config.Tip.Last().Height
		b.noteBlockLimits()
		b.evictExpired()
		b.recall()
		front := b.ReapMaxTxs(1) // which waits for the recheck
		b.forget()
		switch {
		case len(front) == 0:
			oldest = nil
		case !bytes.Equal(front[0], oldest):
			oldest, since, due = front[0], height, height+passedOver
		case height < due:
		case !b.fitsABlock(oldest):
			b.evict(oldest)
		default:
			due = height + min(height-since, longestNeglect) // ever less often, since proposers may have it and prefer others
			txs := b.ReapMaxBytesMaxGas(resentBytes+cmttypes.ComputeProtoSizeForTxs(front[:1]), -1)
			b.app.doubt(txs[:min(len(txs), doubtedTxs)])
			b.resend(txs)
		}
	}
}

// fitsABlock is false once the set has grown, or governance has lowered max_bytes, too far for a transaction.
// CometBFT looks at the size only as one enters its mempool, and ends every block at the first that does not fit.
func (b *Backend) fitsABlock(tx cmttypes.Tx) bool {
	state, err := b.state()
	if err != nil || state.IsEmpty() {
		return true
	}
	block := state.ConsensusParams.Block.MaxBytes
	if block == -1 {
		block = cmttypes.MaxBlockSizeBytes
	}
	// MaxDataBytesNoEvidence would panic if nothing were left.
	room := block - cmttypes.MaxOverheadForBlock - cmttypes.MaxHeaderBytes - cmttypes.MaxCommitBytes(state.Validators.Size())
	return cmtmempool.PreCheckMaxBytes(room)(tx) == nil
}

func (b *Backend) evict(tx cmttypes.Tx) {
	b.Lock()
	defer b.Unlock()
	_ = b.RemoveTxByKey(tx.Key()) // fails only if a block has just done so
}

// HandOn sends peers once more all that waits, before a clean stop, and again if the next block leaves any.
// Until that block a peer that has dropped a transaction takes its sequence for used.
func (b *Backend) HandOn() {
	next, held := b.config.Tip.Next(), b.ReapMaxTxs(-1)
	if len(held) == 0 || !b.limits.Broadcast || len(comet.Peers(b.peers)) == 0 {
		return
	}
	if b.flush(held); b.config.Tip.Now().Overdue {
		return
	}
	select {
	case <-next:
		time.Sleep(flushTime) // for peers to commit it too
		b.flush(b.ReapMaxTxs(-1))
	case <-time.After(nextBlockTimeout):
	}
}

func (b *Backend) flush(txs cmttypes.Txs) {
	sent := make(chan struct{})
	go func() {
		b.resend(txs).Wait()
		time.Sleep(flushTime)
		close(sent)
	}()
	select {
	case <-sent:
	case <-time.After(partingTimeout):
	}
}

func (b *Backend) resend(txs cmttypes.Txs) *sync.WaitGroup {
	var sending sync.WaitGroup
	if !b.limits.Broadcast {
		return &sending
	}
	for _, peer := range worthResending(slices.DeleteFunc(comet.Peers(b.peers), comet.IsSyncing), b.config.Listed) {
		sending.Go(func() {
			for _, tx := range txs {
				if !peer.Send(p2p.Envelope{ChannelID: cmtmempool.MempoolChannel, Message: &mempoolproto.Txs{Txs: [][]byte{tx}}}) {
					return
				}
			}
		})
	}
	return &sending
}

// worthResending returns the peers that the node lists or has dialled, and a few others by lot.
func worthResending(peers []p2p.Peer, listed func(p2p.ID) bool) (chosen []p2p.Peer) {
	strangers := 0
	for _, i := range rand.Perm(len(peers)) {
		if peer := peers[i]; listed(peer.ID()) || peer.IsOutbound() {
			chosen = append(chosen, peer)
		} else if strangers++; strangers <= resentStrangers {
			chosen = append(chosen, peer)
		}
	}
	return chosen
}
