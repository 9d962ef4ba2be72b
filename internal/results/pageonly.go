package results

import (
	"bytes"
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// TxSearch is CometBFT's route. It has the index give every match, and then answers with one page of them.
type TxSearch = func(_ *rpctypes.Context, query string, prove bool, page, perPage *int, orderBy string) (*coretypes.ResultTxSearch, error)

// undecoded has one search's results by height and index.
type undecoded map[[2]int64][]byte

type undecodedKey struct{}

// PageOnly has only the results of that page decoded, if the index uses [Decode].
func PageOnly(search TxSearch) TxSearch {
	return func(call *rpctypes.Context, query string, prove bool, page, perPage *int, orderBy string) (*coretypes.ResultTxSearch, error) {
		own, left := *call, undecoded{}
		if call.HTTPReq != nil {
			own.HTTPReq = call.HTTPReq.WithContext(context.WithValue(call.Context(), undecodedKey{}, left))
		}
		found, err := search(&own, query, prove, page, perPage, orderBy)
		for i := 0; err == nil && i < len(found.Txs); i++ {
			tx := found.Txs[i]
			err = tx.TxResult.Unmarshal(left[[2]int64{tx.Height, int64(tx.Index)}])
		}
		return found, err
	}
}

// AllDecoded undoes [PageOnly], for one who looks into every match.
func AllDecoded(ctx context.Context) context.Context {
	return context.WithValue(ctx, undecodedKey{}, undecoded(nil))
}

// Decode gives a match its result: at once, or under [PageOnly] if it is on the page.
func Decode(ctx context.Context, match *abci.TxResult, result []byte) error {
	if left, _ := ctx.Value(undecodedKey{}).(undecoded); left != nil {
		left[[2]int64{match.Height, int64(match.Index)}] = bytes.Clone(result)
		return nil
	}
	return match.Result.Unmarshal(result)
}
