package txindex

import (
	"context"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// ErrNoIndex refuses a search on a node that keeps no index, and would otherwise be fit to answer it.
var ErrNoIndex = errors.New("indexing is disabled")

// noIndex has CometBFT's words, which clients know.
func (p Plan) noIndex() error {
	if p.ofBlocks() {
		return fmt.Errorf("block %w", ErrNoIndex)
	}
	return fmt.Errorf("transaction %w", ErrNoIndex)
}

// SearchTxs implements [Searcher].
func (f *Finder) SearchTxs(ctx context.Context, p Plan, paging Paging) (none Found[*abci.TxResult], _ error) {
	switch hash, byHash, err := HashSought(p.Query); {
	case byHash && f.Index == nil:
		return none, p.noIndex()
	case err != nil:
		return none, err
	case byHash:
		return f.searchByHash(ctx, hash, paging)
	}
	found, err := whole(ctx, f, p, func(p Plan) (Found[*abci.TxResult], error) { return f.Index.Txs(ctx, p, paging) })
	if errors.As(err, new(PartialError)) { // a relayer looks among the blocks' own events only once it is told that no transaction has it
		blocks, err := named(f, PlanOf(p.Query, cmttypes.BlockHeightKey), func(p Plan) (Found[int64], error) { return f.Index.Blocks(ctx, p, Paging{}) })
		if err == nil && blocks.Total > 0 {
			return none, nil
		}
	}
	return found, err
}

// searchByHash returns an error if it finds nothing that may yet be in a pruned block. Wallets wait
// for a payment with such searches, and give up at an error; so for one that waits, nothing is the answer.
func (f *Finder) searchByHash(ctx context.Context, hash []byte, paging Paging) (found Found[*abci.TxResult], err error) {
	switch result := f.lookUpSurely(ctx, hash); {
	case result.Found != nil:
		err = found.count(paging, func() (*abci.TxResult, error) { return result.Found, nil })
	case !result.Certain:
		err = result.Missing
	}
	return found, err
}

// SearchBlocks implements [Searcher]. An index outlasts its blocks, and the answer is made of those, so it fails if a match is pruned.
func (f *Finder) SearchBlocks(ctx context.Context, p Plan, paging Paging) (Found[int64], error) {
	return whole(ctx, f, p, func(p Plan) (none Found[int64], _ error) {
		base := f.Blocks.Base()
		if pruned, err := f.Index.Blocks(ctx, p.upTo(base-1), Paging{}); err != nil {
			return none, err
		} else if pruned.Total > 0 {
			return none, PartialError{First: max(base, f.Index.First()), HeightKey: p.heightKey}
		}
		return f.Index.Blocks(ctx, p, paging)
	})
}
