package fast

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/node/fast/internal/fastindex"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/txindex"
)

// replaceIndex puts package fastindex in the place of the kv index.
func replaceIndex(setup seam.Setup, parts *seam.Parts, retainedBlocks int64) {
	setup.Comet.TxIndex, setup.Comet.Storage = &cmtconfig.TxIndexConfig{Indexer: "null"}, cmtconfig.DefaultStorageConfig() // ours reads the results
	app := &indexedApp{Application: parts.App}
	parts.App = app
	parts.Index = func(chain txindex.Chain) (txindex.Index, error) {
		db, err := setup.Data.CometDB(&cmtconfig.DBContext{ID: txindex.FastName, Config: setup.Comet})
		if err != nil {
			return nil, err
		}
		app.index, err = fastindex.Open(db, storedBlocks{chain.Blocks, chain.States, chain.Executed()}, retainedBlocks)
		return app.index, err
	}
}

// indexedApp tells the index of a block before any mempool lets go of its transactions, so that each is always in one of them.
type indexedApp struct {
	abci.Application
	index *fastindex.Index // nil while blocks are replayed at the start

	block   *abci.RequestFinalizeBlock
	results *abci.ResponseFinalizeBlock
}

func (a *indexedApp) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (_ *abci.ResponseFinalizeBlock, err error) {
	a.block = req
	a.results, err = a.Application.FinalizeBlock(ctx, req)
	return a.results, err
}

func (a *indexedApp) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	res, err := a.Application.Commit(ctx, req)
	if err == nil && a.index != nil {
		a.index.Add(a.block.Height, a.block.Txs, a.results)
	}
	return res, err
}
