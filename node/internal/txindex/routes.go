package txindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// CometBFT's limits.
const longestQuery, usualPage, longestPage = 512, 30, 100

// longestBlockQuery bounds what parsing one takes. CometBFT has no limit there, so it is generous.
const longestBlockQuery = 16 << 10

var errLongQuery = errors.New("maximum query length exceeded")

// A Searcher counts every match in the chain, or fails.
type Searcher interface {
	SearchTxs(context.Context, Plan, Paging) (Found[*abci.TxResult], error)
	// SearchBlocks gives the heights of the blocks whose own events match.
	SearchBlocks(context.Context, Plan, Paging) (Found[int64], error)
}

// Routes take the place of CometBFT's, which hold every match in memory before they pick a page.
type Routes struct {
	Searcher Searcher
	Blocks   comet.Blocks
}

// TxSearch is /tx_search.
func (r Routes) TxSearch(call *rpctypes.Context, text string, prove bool, page, perPage *int, order string) (*coretypes.ResultTxSearch, error) {
	if len(text) > longestQuery {
		return nil, errLongQuery
	}
	found, err := askPage(call.Context(), r.Searcher.SearchTxs, text, cmttypes.TxHeightKey, page, perPage, cmp.Or(order, "asc"))
	if err != nil {
		return nil, err
	}
	txs := make([]*coretypes.ResultTx, len(found.Page))
	for i, tx := range found.Page {
		txs[i] = &coretypes.ResultTx{Hash: cmttypes.Tx(tx.Tx).Hash(), Height: tx.Height, Index: tx.Index, TxResult: tx.Result, Tx: tx.Tx}
		if !prove {
			continue
		}
		if block := r.Blocks.LoadBlock(tx.Height); block != nil && int(tx.Index) < len(block.Txs) { // the archive's stand-ins are in none
			txs[i].Proof = block.Txs.Proof(int(tx.Index))
		}
	}
	return &coretypes.ResultTxSearch{Txs: txs, TotalCount: found.Total}, nil
}

// BlockSearch is /block_search. It searches again if a block is pruned as it reads the page, where CometBFT would count it and leave it out.
func (r Routes) BlockSearch(call *rpctypes.Context, text string, page, perPage *int, order string) (*coretypes.ResultBlockSearch, error) {
	if len(text) > longestBlockQuery {
		return nil, errLongQuery
	}
	for range pageTries {
		found, err := askPage(call.Context(), r.Searcher.SearchBlocks, text, cmttypes.BlockHeightKey, page, perPage, cmp.Or(order, "desc"))
		if err != nil {
			return nil, err
		}
		blocks, bytes := make([]*coretypes.ResultBlock, 0, len(found.Page)), 0
		for _, height := range found.Page {
			if block, meta := r.Blocks.LoadBlock(height), r.Blocks.LoadBlockMeta(height); block != nil && meta != nil {
				blocks = append(blocks, &coretypes.ResultBlock{BlockID: meta.BlockID, Block: block})
				if bytes += meta.BlockSize; bytes > mostPageBytes && len(blocks) > 1 {
					return nil, ErrPageTooLarge
				}
			}
		}
		if len(blocks) == len(found.Page) {
			return &coretypes.ResultBlockSearch{Blocks: blocks, TotalCount: found.Total}, nil
		}
	}
	return nil, errOvertaken
}

// pageTries is enough unless a page takes as long to read as a block to come.
const pageTries = 3

var errOvertaken = errors.New("blocks were pruned as the page was read: ask again, for fewer or later ones")

// askPage has CometBFT's defaults and errors.
func askPage[T any](
	ctx context.Context, search func(context.Context, Plan, Paging) (Found[T], error), text, heightKey string, page, perPage *int, order string,
) (found Found[T], _ error) {
	q, err := query.New(text)
	if err != nil {
		return found, err
	} else if order != "asc" && order != "desc" {
		return found, errors.New("expected order_by to be either `asc` or `desc` or empty")
	}
	number, size := *cmp.Or(page, new(1)), usualPage
	if perPage != nil && *perPage > 0 {
		size = min(*perPage, longestPage)
	}
	skip := (min(max(number, 1), math.MaxInt/size) - 1) * size
	if found, err = search(ctx, PlanOf(q, heightKey), Paging{Skip: skip, Size: size, NewestFirst: order == "desc"}); err != nil {
		return found, err
	}
	if pages := max(1, (found.Total+size-1)/size); number < 1 || number > pages {
		return found, fmt.Errorf("page should be within [1, %d] range, given %d", pages, number)
	}
	return found, nil
}
