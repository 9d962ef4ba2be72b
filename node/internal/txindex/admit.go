package txindex

import (
	"context"
	"fmt"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

// indexPatience is time enough to execute and index a full block, on a node that is overloaded.
const indexPatience = 10 * time.Second

// nearBlocks is more than any chain can be ahead of a node that takes itself to be at the tip. A bound that is further off stands for none.
const nearBlocks = 1000

// AdmitSearch lets a search go on once the index has every block that the client can have heard of from this node.
func (f *Finder) AdmitSearch(ctx context.Context, q *query.Query, heightKey string) error {
	now := f.Tip.Now()
	if err := now.Require(tip.Current); err != nil {
		return err
	}
	sought, _ := HeightsSought(q, heightKey) // the index says what is wrong with a query
	if rpc.InProcess(ctx) {
		// The caller may hold the application's lock, without which the last block gets no further. It has waited in AdmitSDKSearch.
		return f.awaitSought(ctx, sought, now.Height-1)
	}
	return f.awaitSought(ctx, sought, f.lastSought(sought))
}

// lastSought is the last block that the client may have heard of: from this node, or from another if the query ends a little further on.
func (f *Finder) lastSought(sought Span) int64 {
	stored := f.Blocks.Height()
	if stored < sought.Last && sought.Last <= stored+nearBlocks {
		return sought.Last
	}
	return stored
}

// AdmitSDKSearch is for a call of the SDK's GetTxsEvent, before it takes any lock. No later block can change what a search by hash
// finds of a transaction that has run, and a node that has halted for an upgrade never executes its last.
func (f *Finder) AdmitSDKSearch(ctx context.Context, request *txtypes.GetTxsEventRequest) error {
	q, err := query.New(request.Query)
	if err != nil {
		return nil //nolint:nilerr // the SDK says what is wrong
	}
	if hash, byHash, err := HashSought(q); err == nil && byHash && f.Index != nil && f.LookUp(ctx, hash).Ran() {
		return nil
	}
	sought, _ := HeightsSought(q, cmttypes.TxHeightKey)
	return f.awaitSought(ctx, sought, f.lastSought(sought))
}

// awaitSought waits for the blocks up to last. A block is stored before it is executed, and indexed and vouched for after that.
// A search up to the latest block ends at the vouched one, as every other answer does. One that names a later block waits for it.
func (f *Finder) awaitSought(ctx context.Context, sought Span, last int64) error {
	switch {
	case sought.First > last:
		return nil
	case sought.Last == Unbounded && sought.First <= f.Tip.Vouched():
		return f.awaitHeight(ctx, f.indexed, last)
	default:
		return f.awaitHeight(ctx, f.searchable, min(last, sought.Last))
	}
}

func (f *Finder) awaitHeight(ctx context.Context, reached func() int64, height int64) error {
	if reached() >= height {
		return nil
	}
	rpc.EndTurn(ctx)
	if !f.await(ctx, indexPatience, func() bool { return reached() >= height }) {
		return fmt.Errorf("%w, and has yet to reach block %d", ErrFilling, height)
	}
	if !rpc.ResumeTurn(ctx) {
		return context.Canceled
	}
	return nil
}

// txIndex is the index as CometBFT's RPC uses it.
type txIndex struct {
	*comet.NullTxIndexer
	f *Finder
}

// Get returns a transaction that it has at any time, since a committed one is final.
func (x txIndex) Get(hash []byte) (*abci.TxResult, error) {
	result := x.f.LookUp(context.Background(), hash)
	return result.Found, result.Missing
}

// Search by hash returns an error if it finds nothing that may yet be in a pruned block. Wallets wait
// for a payment with such searches, and give up at an error; so for one that waits, nothing is the answer.
func (x txIndex) Search(ctx context.Context, q *query.Query) ([]*abci.TxResult, error) {
	hash, byHash, err := HashSought(q)
	if err != nil {
		return nil, err
	} else if !byHash {
		return x.f.txs(ctx, q)
	}
	switch result := x.f.lookUpSurely(ctx, hash); {
	case result.Found != nil:
		return []*abci.TxResult{result.Found}, nil
	case result.Certain:
		return nil, nil
	default:
		return nil, result.Missing
	}
}

func (f *Finder) txs(ctx context.Context, q *query.Query) ([]*abci.TxResult, error) {
	if err := f.AdmitSearch(ctx, q, cmttypes.TxHeightKey); err != nil {
		return nil, err
	}
	last := f.searchable() // first, or the search could have part of a later block
	found, err := f.Index.Txs(ctx, q)
	found = slices.DeleteFunc(found, func(tx *abci.TxResult) bool { return tx.Height > last })
	if err != nil || len(found) > 0 && namesOne(q) {
		return found, err
	}
	partial := f.unlessWhole(q, cmttypes.TxHeightKey)
	if partial != nil && namesOne(q) { // a relayer looks among the blocks' own events only once it is told that no transaction has it
		if blocks, err := f.Index.Blocks(ctx, q); err == nil && len(blocks) > 0 {
			return nil, nil
		}
	}
	return found, partial
}

type blockIndex struct {
	*comet.NullBlockIndexer
	f *Finder
}

func (x blockIndex) Search(ctx context.Context, q *query.Query) ([]int64, error) {
	if err := x.f.AdmitSearch(ctx, q, cmttypes.BlockHeightKey); err != nil {
		return nil, err
	}
	last := x.f.searchable()
	heights, err := x.f.Index.Blocks(ctx, q)
	if err != nil {
		return nil, err
	}
	base := x.f.Blocks.Base()
	if len(heights) == 0 || !namesOne(q) {
		err = x.f.unlessWhole(q, cmttypes.BlockHeightKey)
	}
	if len(heights) > 0 && slices.Min(heights) < base { // an index outlasts its blocks, and the answer is made of those
		err = PartialError{max(base, x.f.Index.First()), cmttypes.BlockHeightKey}
	}
	return slices.DeleteFunc(heights, func(height int64) bool { return height < base || height > last }), err
}
