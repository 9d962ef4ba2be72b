// Package outcome does what follows a block's execution: it saves the results, hands them to the index, publishes the events, and
// answers those who follow the chain. The results are encoded once, and only that and one write are done on consensus's thread.
package outcome

import (
	"context"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/txindex"
)

// Keeper is the application as the mempool calls it. So the index hears of a block before the mempool lets go of its
// transactions, and each is always in one of them.
type Keeper struct {
	abci.Application
	index txindex.Index // nil while blocks are replayed at the start, or if the node keeps none
	block txindex.Block
}

// Keep wraps an application.
func Keep(app abci.Application) *Keeper { return &Keeper{Application: app} }

// Attach is called once CometBFT is built, and before it starts. db is the state's, and discards is whether that keeps only the last results.
func (k *Keeper) Attach(executor *comet.BlockExecutor, db dbm.DB, discards bool, index txindex.Index) error {
	k.index = index
	return comet.ReplaceStore(executor, &saver{StateStore: executor.Store(), db: db, discards: discards, indexed: index != nil, block: &k.block})
}

// FinalizeBlock implements abci.Application.
func (k *Keeper) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	k.block = txindex.Block{Height: req.Height, Hash: req.Hash, Txs: req.Txs}
	return k.Application.FinalizeBlock(ctx, req)
}

// Commit lets no block be pruned before it is indexed.
func (k *Keeper) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	res, err := k.Application.Commit(ctx, req)
	if err != nil || k.index == nil {
		return res, err
	}
	res.RetainHeight = min(res.RetainHeight, k.index.Last()+1)
	return res, k.index.Add(k.block)
}

// saver is CometBFT's store as its executor reaches it. That would encode and write each block's results twice: by height, and as the
// last block's. Only a start reads the second copy, and package recovery makes it from the first.
type saver struct {
	comet.StateStore
	db      dbm.DB
	block   *txindex.Block
	hasNone bool // no second copy

	discards, indexed bool
}

func (s *saver) SaveFinalizeBlockResponse(height int64, results *abci.ResponseFinalizeBlock) (err error) {
	if s.block.Results, err = marshal(results); err != nil {
		return err
	}
	if s.discards {
		return s.saveAsLast(height, results)
	}
	if len(results.TxResults) == 0 {
		results.TxResults = nil // as CometBFT leaves it, which shows in the JSON of an event
	}
	if !s.hasNone { // or it could pass for that of a block which has been executed again since
		if err := s.db.Delete([]byte(comet.LastResultsKey)); err != nil {
			return err
		}
		s.hasNone = true
	}
	return s.db.SetSync(comet.ResultsKey(height), append(s.block.Results, txindex.OwnMark...))
}

// saveAsLast marks the results if no index shows that this binary has executed the block.
func (s *saver) saveAsLast(height int64, results *abci.ResponseFinalizeBlock) error {
	if err := s.StateStore.SaveFinalizeBlockResponse(height, results); err != nil || s.indexed {
		return err
	}
	saved, err := s.db.Get([]byte(comet.LastResultsKey))
	if err != nil {
		return err
	}
	return s.db.Set([]byte(comet.LastResultsKey), slices.Concat(saved, []byte(txindex.OwnMark))) // synced with the state
}
