package node

import (
	"context"
	"errors"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/txindex"
	"example.org/changeover/x/changeover/types"
)

// indexes is false if the operator has turned the index off, or keeps it in a database that the node cannot search.
func (f *follower) indexes() bool { return f.Comet.TxIndex.Indexer == "kv" }

// openIndex is called once CometBFT is built, and before it starts.
func (f *follower) openIndex() (err error) {
	if f.indexes() {
		f.index, err = f.parts.Index(txindex.Chain{Blocks: f.env.BlockStore, States: f.env.StateStore, Executed: func() int64 { return f.tip.Last().Height }})
	}
	*f.finder = txindex.Finder{
		Index: f.index, Tip: f.tip, Blocks: f.env.BlockStore, InitialHeight: f.Genesis.InitialHeight, Mempool: doubts{f.mempool, f}, Waiters: f.waiters,
	}
	return err
}

func (f *follower) keepIndex(ctx context.Context) {
	if f.index != nil {
		f.index.Run(ctx, func(err error) { f.Log.Error("Cannot write the index", "err", err) })
	}
}

func (f *follower) heldBlocks() history.Span { return history.Held(f.cmt.BlockStore()) }

func (f *follower) dropFormerData(ctx context.Context) {
	f.shelf.Run(ctx, f.tip, f.cmt.BlockStore(), f.app.Store, func() bool { return f.stage() == nodestatus.Ready })
}

var errNoIndex = errors.New("the node keeps no index, or that is behind")

// searchUnlessBehind is [seam.Host.Search]. Its caller holds up the mempool, and a fast node's index would wait to catch up.
func (f *follower) searchUnlessBehind(ctx context.Context, hash []byte) (*abci.TxResult, txindex.Span, error) {
	if height := f.tip.Last().Height; f.index == nil || f.index.Last() < height-1 {
		return nil, txindex.Span{}, errNoIndex
	}
	return f.index.Tx(ctx, hash)
}

// doubts is [txindex.Mempool].
type doubts struct {
	seam.Mempool
	f *follower
}

func (d doubts) Doubt(failed *abci.TxResult, behind bool, first int64) error {
	switch tx := cmttypes.Tx(failed.Tx); {
	case behind || !d.Restored():
		return errMayHaveRunSince(tx, failed.Height)
	case d.MayRun(tx.Key()) && !types.IsHeartbeatTx(tx): // whose failures a standard node does not note
		return errWaitsAgain(tx, failed.Height)
	case first > 1 && d.f.mayHaveRun(tx):
		return errPerhapsARepeat(tx.Hash(), failed.Height, first)
	}
	return nil
}
