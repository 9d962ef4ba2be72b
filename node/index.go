package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
	"example.org/changeover/x/changeover/types"
)

// indexes is false if the operator has turned the index off, or keeps it in a database that the node cannot search.
func (f *follower) indexes() bool { return f.Comet.TxIndex.Indexer == "kv" }

// openKVIndex opens CometBFT's own index.
func (f *follower) openKVIndex(host seam.Host) (txindex.Index, error) {
	txs, events, err := comet.IndexerFromConfig(f.Comet, txindex.IgnoreRepeats(f.Data.CometDB), f.Genesis.ChainID)
	if err != nil {
		return nil, err
	}
	txs.SetLogger(f.CometLog.With("module", "txindex"))
	events.SetLogger(f.CometLog.With("module", "txindex"))
	db, err := f.Data.CometDB(&cmtconfig.DBContext{ID: "tx_index", Config: f.Comet})
	if err != nil {
		return nil, err
	}
	return txindex.OpenKV(db, txs, events, host.Env.BlockStore, host.Env.StateStore, func() int64 { return host.LastBlock().Height })
}

// rollBackIndexes takes out the blocks that are above the state, before any is executed again. It sees to the
// index of either kind of node, whichever this is now: the other may be used again, and could not tell by then.
func (n *node) rollBackIndexes() error {
	states, _, err := n.Recovery.CometStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	if err != nil {
		return err
	}
	for id, rollBack := range map[string]func(dbm.DB) error{
		"index":    func(db dbm.DB) error { return txindex.RollBackFast(db, state.LastBlockHeight) },
		"tx_index": func(db dbm.DB) error { return txindex.RollBackKV(db, states, state.LastBlockHeight) },
	} {
		if !n.Data.Has(id + ".db") {
			continue
		}
		db, err := n.Data.CometDB(&cmtconfig.DBContext{ID: id, Config: n.Comet})
		if err != nil {
			return err
		}
		if err := rollBack(db); err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) keepIndex(ctx context.Context) {
	if f.index != nil {
		f.index.Run(ctx, func(err error) { f.Log.Error("Cannot write the index", "err", err) })
	}
}

var errNoIndex = errors.New("the node keeps no index, or that is behind")

// searchUnlessBehind is [seam.Host.Search]. Its caller holds up the mempool, and a fast node's index would wait to catch up.
func (f *follower) searchUnlessBehind(ctx context.Context, hash []byte) (*abci.TxResult, txindex.Span, error) {
	if height := f.tip.Last().Height; f.index == nil || f.index.Last() < height-1 {
		return nil, txindex.Span{}, errNoIndex
	}
	return f.index.Tx(ctx, hash)
}

// errNotFound is always given with the blocks that were searched.
var errNotFound = errors.New("not found")

// lookup is what the node knows of one transaction.
type lookup struct {
	found *abci.TxResult
	// missing says exactly what it means that none was found. It never claims that the transaction
	// did not happen, unless the node can know that.
	missing error
	// certain is set if the transaction is in no block, pruned or not, unless in the last few seconds'.
	certain bool
	// unindexed is set if it may have left the mempool for a block that the index has yet to reach.
	unindexed bool
}

// pending reports whether the node will know better soon.
func (l lookup) pending() bool {
	return l.unindexed || errors.Is(l.missing, ErrCatchingUp) || errors.Is(l.missing, txindex.ErrFilling)
}

func (f *follower) lookUp(ctx context.Context, hash []byte) lookup {
	// These come first, or they could be of a later moment than the search.
	var absentUpTo int64
	var mayRun bool
	restored := f.mempool.Restored()
	if len(hash) == cmttypes.TxKeySize {
		absentUpTo, mayRun = f.mempool.ValidAt(cmttypes.TxKey(hash)), f.mempool.MayRun(cmttypes.TxKey(hash))
	}
	behind, height := f.tip.Now().Require(tip.Current), f.tip.Last().Height
	if behind == nil && f.tip.Now().Overdue {
		behind = fmt.Errorf("%w, or cut off, or the chain has stalled: no block has come since %d", ErrCatchingUp, height)
	}
	found, searched, err := f.index.Tx(ctx, hash)
	// A chain that begins above height 1 began from an export, and the blocks before that are gone.
	searched.First = max(searched.First, f.Genesis.InitialHeight)
	result := lookup{found: found, certain: behind == nil && err == nil && searched.First <= absentUpTo+1}
	switch {
	case found != nil && txindex.ChangedNothing(found) && (behind != nil || !restored):
		return lookup{missing: errMayHaveRunSince(found.Tx, found.Height)}
	case found != nil && txindex.ChangedNothing(found) && mayRun && !types.IsHeartbeatTx(found.Tx): // whose failures a standard node does not note
		return lookup{missing: errWaitsAgain(found.Tx, found.Height)}
	case found != nil && txindex.ChangedNothing(found) && searched.First > 1 && f.mayHaveRun(found.Tx):
		return lookup{missing: errPerhapsARepeat(hash, found.Height, searched.First)}
	case found != nil:
	case behind != nil || err != nil:
		result.missing = fmt.Errorf("tx (%X) is unknown here: %w", hash, cmp.Or(behind, err))
	case result.certain:
		result.unindexed = searched.Last < height
		result.missing = fmt.Errorf("tx (%X) %w up to height %d", hash, errNotFound, searched.Last)
	default:
		result.unindexed = searched.Last < f.tip.Last().Height
		gone := "earlier ones"
		if base := f.env.BlockStore.Base(); 0 < base && base < searched.First {
			gone = "the results of earlier ones"
		}
		result.missing = fmt.Errorf("tx (%X) %w in blocks %d to %d; %s are pruned", hash, errNotFound, searched.First, searched.Last, gone)
	}
	return result
}

// lookUpSurely is for wallets, which take an error for the payment's failure, and an empty search for its not being
// committed yet. A node that is behind, or whose next block is late, can give neither answer. So it waits until it can.
func (f *follower) lookUpSurely(ctx context.Context, hash []byte) lookup {
	if rpc.InProcess(ctx) { // it has waited in admitSDKSearch
		return f.lookUp(ctx, hash)
	} else if f.waiters.Crowded(ctx) {
		return f.lookUpSoon(ctx, hash)
	}
	shown := f.env.BlockStore.Height()
	defer f.waiters.Enter(ctx)()
	rpc.EndTurn(ctx)
	var result lookup
	for began, searchedAt := time.Now(), int64(-1); ; {
		// A crowd may be waiting, so each does next to nothing until there is news.
		// A block that has only just come may be an old one, from a neighbour that is cut off too.
		sure := !f.tip.Now().Late && f.mempool.Restored()
		sure = sure && f.index.Last() >= shown
		if height := f.tip.Last().Height; sure || height != searchedAt {
			result, searchedAt = f.lookUp(ctx, hash), height
		}
		if result.found != nil || sure && !result.pending() {
			return result
		}
		if time.Since(began) > rpc.LongestHold || !wait.Sleep(ctx, 50*time.Millisecond) {
			return f.lookUp(ctx, hash)
		}
	}
}

// lookUpSoon is for a call that cannot be held until another block comes. It waits only for the index to have those that are committed.
func (f *follower) lookUpSoon(ctx context.Context, hash []byte) lookup {
	if result := f.lookUp(ctx, hash); !result.unindexed {
		return result
	}
	if err := f.awaitIndex(ctx, f.tip.Last().Height); err != nil {
		return lookup{missing: fmt.Errorf("tx (%X) is unknown here: %w", hash, err)}
	}
	return f.lookUp(ctx, hash)
}

// txIndex is the index as CometBFT's RPC uses it.
type txIndex struct {
	*comet.NullTxIndexer
	f *follower
}

// Get returns a transaction that it has at any time, since a committed one is final.
func (x txIndex) Get(hash []byte) (*abci.TxResult, error) {
	result := x.f.lookUp(context.Background(), hash)
	return result.found, result.missing
}

// Search by hash returns an error if it finds nothing that may yet be in a pruned block. Wallets wait
// for a payment with such searches, and give up at an error; so for one that waits, nothing is the answer.
func (x txIndex) Search(ctx context.Context, q *query.Query) ([]*abci.TxResult, error) {
	hash, byHash, err := txindex.HashSought(q)
	if err != nil {
		return nil, err
	} else if !byHash {
		if err := x.f.admitSearch(ctx, q, cmttypes.TxHeightKey); err != nil {
			return nil, err
		}
		return x.f.index.Txs(ctx, q)
	}
	switch result := x.f.lookUpSurely(ctx, hash); {
	case result.found != nil:
		return []*abci.TxResult{result.found}, nil
	case result.certain:
		return nil, nil
	default:
		return nil, result.missing
	}
}

type blockIndex struct {
	*comet.NullBlockIndexer
	f *follower
}

func (x blockIndex) Search(ctx context.Context, q *query.Query) ([]int64, error) {
	if err := x.f.admitSearch(ctx, q, cmttypes.BlockHeightKey); err != nil {
		return nil, err
	}
	heights, err := x.f.index.Blocks(ctx, q)
	// An index outlasts its blocks. CometBFT would count those, and leave their places on the pages empty.
	base := x.f.env.BlockStore.Base()
	return slices.DeleteFunc(heights, func(height int64) bool { return height < base }), err
}
