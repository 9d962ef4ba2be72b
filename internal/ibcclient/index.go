package ibcclient

import (
	"context"
	"errors"

	abci "github.com/cometbft/cometbft/abci/types"
)

// ErrNotIndexed is an endpoint's answer that its index lacks something, as it does until a block has it.
var ErrNotIndexed = errors.New("not in the index")

// ErrNoIndex is of an endpoint at which no transaction can ever be looked up.
var ErrNoIndex = errors.New("has no transaction index")

// Index is one endpoint's index of events.
type Index struct{ endpoint *endpoint }

// Match is the events of a transaction or of a block that a search has found.
type Match struct {
	Height int64
	Events []abci.Event
}

// Search is [Call] for the endpoints' indexes. A search that fails when it finds nothing goes on to the next.
func Search[T any](ctx context.Context, c *Chain, search func(context.Context, Index) (T, error)) (T, error) {
	return callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (T, error) { return search(ctx, Index{e}) })
}

// Txs returns the first transactions that match, oldest first.
func (i Index) Txs(ctx context.Context, query string, most int) (matches []Match, _ error) {
	const longestPage = 100 // CometBFT's
	perPage := min(most, longestPage)
	for page := 1; len(matches) < most; page++ {
		var answer plainJSON[struct {
			Txs   []committedTx
			Total int `json:"total_count,string"`
		}]
		params := map[string]any{"query": query, "prove": false, "page": page, "per_page": perPage, "order_by": "asc"}
		if _, err := i.endpoint.plain.Call(ctx, "tx_search", params, &answer); err != nil {
			return nil, err
		}
		for _, tx := range answer.value.Txs {
			matches = append(matches, Match{tx.Height, tx.Result.Stock().Events})
		}
		if len(answer.value.Txs) < perPage || len(matches) >= answer.value.Total {
			break
		}
	}
	return matches, nil
}

// Blocks returns the first blocks whose own events match, oldest first.
func (i Index) Blocks(ctx context.Context, query string, most int) ([]Match, error) {
	var answer plainJSON[struct {
		Blocks []struct {
			Block struct {
				Header struct {
					Height int64 `json:"height,string"`
				}
			}
		}
	}]
	if _, err := i.endpoint.plain.Call(ctx, "block_search", map[string]any{"query": query, "page": 1, "per_page": most, "order_by": "asc"}, &answer); err != nil {
		return nil, err
	}
	var matches []Match
	for _, found := range answer.value.Blocks[:min(len(answer.value.Blocks), most)] {
		height := found.Block.Header.Height
		if height == 0 { // it has just been pruned
			continue
		}
		events, err := i.endpoint.ownEvents(ctx, height)
		if err != nil {
			return nil, err
		}
		matches = append(matches, Match{height, events})
	}
	return matches, nil
}
