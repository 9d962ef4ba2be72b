package node

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/state/txindex"
	cmttypes "github.com/cometbft/cometbft/types"
)

// firstHeightKey, in CometBFT's state database, holds the first block that a node which joined by snapshot executed.
var firstHeightKey = []byte("changeover/first-height")

func (n *node) saveFirstHeight(height int64) error {
	db, err := n.data.CometDB(&cmtconfig.DBContext{ID: "state", Config: n.comet})
	if err != nil {
		return err
	}
	return db.SetSync(firstHeightKey, strconv.AppendInt(nil, height, 10))
}

func (n *node) loadFirstHeight() (int64, error) {
	db, err := n.data.CometDB(&cmtconfig.DBContext{ID: "state", Config: n.comet})
	if err != nil {
		return 0, err
	}
	text, err := db.Get(firstHeightKey)
	if err != nil || text == nil {
		return n.genesis.InitialHeight, err
	}
	return strconv.ParseInt(string(text), 10, 64)
}

func (f *follower) indexes() bool { return f.comet.TxIndex.Indexer == "kv" }

// explainMissingTx says exactly what it means that the index lacks a transaction.
// It never claims that the transaction did not happen, unless the node can know that.
func (f *follower) explainMissingTx() error {
	if err := f.admit(); err != nil {
		return fmt.Errorf("is unknown here: %w", err)
	}
	view := f.view()
	if view.Quiet() {
		return fmt.Errorf("is unknown here: %w, or the chain has stalled: this node has seen no block since %d", ErrCatchingUp, view.Height)
	}
	indexed := view.Height - 1 // the last block is indexed a moment after it is committed
	if f.firstHeight > f.genesis.InitialHeight {
		return fmt.Errorf("not found in blocks %d to %d; earlier ones are pruned", f.firstHeight, indexed)
	}
	return fmt.Errorf("not found up to height %d", indexed)
}

// explainEmptySearch returns an error if a search by hash found nothing that may
// yet be in a pruned block. Wallets wait for a payment with such searches, and
// give up at an error; so for one that is known to be new, nothing is the answer.
func (f *follower) explainEmptySearch(q *query.Query) error {
	if f.firstHeight <= f.genesis.InitialHeight {
		return nil
	}
	for _, condition := range q.Syntax() {
		if condition.Tag != cmttypes.TxHashKey || condition.Arg == nil {
			continue
		}
		hash, _ := hex.DecodeString(condition.Arg.Value()) // the index has refused one that is not hex
		if len(hash) == cmttypes.TxKeySize && !f.pool.IsRecent(binary.BigEndian.Uint64(hash)) {
			return fmt.Errorf("tx (%X) %w", hash, f.explainMissingTx())
		}
	}
	return nil
}

// completeIndex indexes the last blocks again. CometBFT indexes a block after
// committing it and never looks back, so a crash in between would leave saved
// transactions that the node says never happened.
func (f *follower) completeIndex() (err error) {
	if f.firstHeight, err = f.loadFirstHeight(); err != nil || !f.indexes() {
		return err
	}
	blocks := f.cmt.BlockStore()
	if blocks.Height() == 0 {
		return nil
	}
	// A block's own events are indexed before its transactions, so the last block that seems done is in doubt too.
	from := blocks.Height()
	for ; from > blocks.Base(); from-- {
		done, err := f.env.BlockIndexer.Has(from)
		if err != nil {
			return err
		}
		if done {
			break
		}
	}
	// Replaying the last block may have indexed it just now, over a gap.
	for height := max(from-2, blocks.Base()); height <= blocks.Height(); height++ {
		if err := f.indexBlock(height); err != nil {
			f.log.Error("Cannot index a block again", "height", height, "err", err)
		}
	}
	return nil
}

func (f *follower) indexBlock(height int64) error {
	results, err := f.env.StateStore.LoadFinalizeBlockResponse(height)
	if err != nil {
		return err
	}
	block := f.cmt.BlockStore().LoadBlock(height)
	if block == nil || len(block.Txs) != len(results.TxResults) {
		return fmt.Errorf("block %d is missing, or does not match its results", height)
	}
	batch := txindex.NewBatch(int64(len(block.Txs)))
	for i, tx := range block.Txs {
		batch.Ops[i] = &abci.TxResult{Height: height, Index: uint32(i), Tx: tx, Result: *results.TxResults[i]}
	}
	events := cmttypes.EventDataNewBlockEvents{Height: height, Events: results.Events, NumTxs: int64(len(block.Txs))}
	if err := f.env.BlockIndexer.Index(events); err != nil {
		return err
	}
	return f.env.TxIndexer.AddBatch(batch)
}
