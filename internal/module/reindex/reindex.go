// Package reindex adds to CometBFT's index the last blocks that a node executed. CometBFT indexes a block only after it has
// saved it as executed, stops its indexer before consensus, and never goes back for what that missed.
package reindex

import (
	"errors"
	"fmt"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/state/indexer"
	indexers "github.com/cometbft/cometbft/state/indexer/block"
	"github.com/cometbft/cometbft/state/txindex"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
)

// mostMissed bounds the work of a start with an index that was off until now. A stop misses only a few blocks.
const mostMissed = 100

// An Index is CometBFT's, of transactions and of blocks.
type Index struct {
	txs    txindex.TxIndexer
	blocks indexer.BlockIndexer
}

// Open returns the index that the configuration names. The caller closes what the provider opens.
func Open(c *config.Config, databases config.DBProvider, chainID string) (Index, error) {
	txs, blocks, err := indexers.IndexerFromConfig(c, databases, chainID)
	return Index{txs, blocks}, err
}

// Add writes what CometBFT's indexer would have.
func (x Index) Add(block *types.Block, results *abci.ResponseFinalizeBlock) error {
	var batch txindex.Batch
	for i, result := range results.TxResults[:min(len(results.TxResults), len(block.Txs))] {
		batch.Ops = append(batch.Ops, &abci.TxResult{Height: block.Height, Index: uint32(i), Tx: block.Txs[i], Result: *result})
	}
	return errors.Join(x.blocks.Index(types.EventDataNewBlockEvents{Height: block.Height, Events: results.Events, NumTxs: int64(len(block.Txs))}), x.txs.AddBatch(&batch))
}

// has asks for one transaction, since a block's are written together, after its own events.
func (x Index) has(block *types.Block) (bool, error) {
	if has, err := x.blocks.Has(block.Height); !has || len(block.Txs) == 0 {
		return has, err
	}
	found, err := x.txs.Get(block.Txs[0].Hash())
	return found != nil && found.Height >= block.Height, err
}

// Missed comes before CometBFT opens its databases. Only the index "kv" can be asked what it has.
func Missed(c *config.Config) (err error) {
	if c.TxIndex.Indexer != "kv" {
		return nil
	}
	var opened []dbm.DB
	defer func() {
		for _, db := range opened {
			err = errors.Join(err, db.Close())
		}
	}()
	return missed(c, func(wanted *config.DBContext) (dbm.DB, error) {
		db, err := config.DefaultDBProvider(wanted)
		if err == nil {
			opened = append(opened, db)
		}
		return db, err
	})
}

func missed(c *config.Config, databases config.DBProvider) error {
	blockDB, err := databases(&config.DBContext{ID: "blockstore", Config: c})
	if err != nil {
		return err
	}
	stateDB, err := databases(&config.DBContext{ID: "state", Config: c})
	if err != nil {
		return err
	}
	blocks, states := store.NewBlockStore(blockDB), sm.NewStore(stateDB, sm.StoreOptions{})
	state, err := states.Load()
	if err != nil {
		return err
	}
	index, err := Open(c, databases, state.ChainID)
	if err != nil {
		return err
	}

	var heights []int64
	for height := state.LastBlockHeight; len(heights) < mostMissed; height-- {
		block := blocks.LoadBlock(height)
		if block == nil {
			break
		}
		has, err := index.has(block)
		if err != nil {
			return err
		}
		if has {
			break
		}
		heights = append(heights, height)
	}
	for _, height := range slices.Backward(heights) { // the oldest first, so that a start that is cut short leaves no gap
		results, err := states.LoadFinalizeBlockResponse(height)
		if errors.As(err, new(sm.ErrNoABCIResponsesForHeight)) {
			if results, err = states.LoadLastFinalizeBlockResponse(height); err != nil {
				continue // with discard_abci_responses, CometBFT keeps only the last
			}
		}
		if err == nil {
			err = index.Add(blocks.LoadBlock(height), results)
		}
		if err != nil {
			return fmt.Errorf("index block %d: %w", height, err)
		}
	}
	return nil
}
