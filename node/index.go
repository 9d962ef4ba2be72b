package node

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/txindex"
)

// indexes is false if the operator has turned the index off, or keeps it in a database that the node cannot search.
func (f *follower) indexes() bool { return f.Comet.TxIndex.Indexer == "kv" }

// openIndex is called once CometBFT is built, and before it starts.
func (f *follower) openIndex() (err error) {
	if f.indexes() {
		f.index, err = f.parts.Index(txindex.Chain{Blocks: f.env.BlockStore, States: f.env.StateStore, Executed: func() int64 { return f.tip.Last().Height }})
	}
	*f.finder = txindex.Finder{
		Index: f.index, Tip: f.tip, Blocks: f.env.BlockStore, InitialHeight: f.Genesis.InitialHeight, Mempool: doubts{f}, Waiters: f.waiters,
	}
	return err
}

func (f *follower) keepIndex(ctx context.Context) {
	if f.index != nil {
		f.index.Run(ctx, func(err error) { f.Log.Error("Cannot write the index", "err", err) })
	}
}

func (f *follower) dropFormerData(ctx context.Context) {
	f.shelf.Run(ctx, f.tip, f.cmt.BlockStore(), f.app.Store, func() bool { return f.stage() == nodestatus.Ready })
}

// doubts is [txindex.Mempool]. The front end is opened after the index, which it searches.
type doubts struct{ f *follower }

func (d doubts) Restored() bool                   { return d.f.front.Restored() }
func (d doubts) ValidAt(key cmttypes.TxKey) int64 { return d.f.front.ValidAt(key) }

func (d doubts) Doubt(failed *abci.TxResult, first int64) error {
	return d.f.front.Doubt(failed, first)
}
