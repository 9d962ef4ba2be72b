package node

import (
	"context"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/outcome"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
)

// indexes is false if the operator has turned the index off, or keeps it in a database that the node cannot search.
func (f *follower) indexes() bool { return f.Comet.TxIndex.Indexer == "kv" }

// chooseOutcomes turns CometBFT's kv index off, since the node keeps its own.
func (f *follower) chooseOutcomes(config *cmtconfig.Config) {
	if f.indexes() {
		config.TxIndex = &cmtconfig.TxIndexConfig{Indexer: "null"}
	}
	if f.parts.Index == nil {
		f.parts.Index = txindex.Open
	}
	if !f.feedsSQL() {
		config.EventBusBufferCapacity = max(config.EventBusBufferCapacity, outcome.BusCapacity)
	}
	f.outcomes, f.finder = outcome.Keep(f.parts.App), &txindex.Finder{}
}

// feedsSQL is true if CometBFT indexes from its events. None may wait in a queue then, since a crash would leave its block out for good.
func (f *follower) feedsSQL() bool { return f.Comet.TxIndex.Indexer == "psql" }

// openOutcomes is called once CometBFT is built, and before it starts.
func (f *follower) openOutcomes() error {
	executor, err := comet.ExecutorOf(f.env.ConsensusState.(*comet.Consensus))
	if err != nil {
		return err
	}
	if !f.cmt.Config().Storage.DiscardABCIResponses {
		if f.results, err = f.database("state"); err != nil {
			return err
		}
		if err := f.dropStaleResults(); err != nil {
			return err
		}
	}
	if f.indexes() {
		if f.index, err = f.openIndex(); err != nil {
			return err
		}
	}
	*f.finder = txindex.Finder{
		Index: f.index, Tip: f.tip, Blocks: f.env.BlockStore, InitialHeight: f.Genesis.InitialHeight, Mempool: doubts{f},
	}
	stateDB, err := f.database("state")
	if err != nil {
		return err
	}
	return f.outcomes.Attach(executor, stateDB, f.results == nil, f.index)
}

func (f *follower) dropStaleResults() error {
	states, blocks, err := f.Recovery.LenientStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	if err != nil {
		return err
	}
	return outcome.DropStale(datadir.Lenient{DB: f.results}, blocks, state)
}

func (f *follower) openIndex() (_ txindex.Index, err error) {
	config := txindex.Config{
		Chain:    txindex.Chain{Blocks: f.env.BlockStore, States: f.env.StateStore, Executed: func() int64 { return f.tip.Last().Height }},
		Discards: f.results == nil, InitialHeight: f.Genesis.InitialHeight, Keys: f.SDK.IndexEvents,
	}
	if config.DB, err = f.database(txindex.Name); err == nil && f.Data.Has(txindex.KVName+".db") {
		config.KV, err = f.database(txindex.KVName)
	}
	if err != nil {
		return nil, err
	}
	return f.parts.Index(config)
}

func (f *follower) database(name string) (dbm.DB, error) {
	return f.Data.CometDB(&cmtconfig.DBContext{ID: name, Config: f.Comet})
}

func (f *follower) keepIndex(ctx context.Context) {
	if f.index != nil {
		f.index.Run(ctx, func(err error) { f.Log.Error("Cannot write the index", "err", err) })
	}
}

func (f *follower) dropFormerData(ctx context.Context) {
	f.shelf.Run(ctx, f.tip, f.cmt.BlockStore(), f.app.Store, func() bool { return f.stage() == nodestatus.Ready && f.tip.Now().Standing == tip.Current })
}

// doubts is [txindex.Mempool]. The front end is opened after the index, which it searches.
type doubts struct{ f *follower }

func (d doubts) Restored() bool                   { return d.f.front.Restored() }
func (d doubts) ValidAt(key cmttypes.TxKey) int64 { return d.f.front.ValidAt(key) }

func (d doubts) RanAt(key cmttypes.TxKey) int64 { return d.f.front.RanAt(key) }
func (d doubts) Doubt(failed *abci.TxResult, first int64) error {
	return d.f.front.Doubt(failed, first)
}
