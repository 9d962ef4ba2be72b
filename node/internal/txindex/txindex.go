// Package txindex finds transactions, and says which blocks it has searched.
//
// CometBFT's index says "not found" alike of a transaction that never happened, of one from before
// the node joined, and of one that it has yet to index. A wallet that believes it may pay twice.
package txindex

import (
	"context"
	"encoding/hex"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/types"
)

// ErrFilling means that what was sought may be in a block that the node holds and has yet to index.
var ErrFilling = fmt.Errorf("%w: the index is still being filled in", tip.ErrCatchingUp)

// Chain is what an index is made from.
type Chain struct {
	Blocks comet.Blocks
	States comet.StateStore
	// Executed returns the last block that the node has committed.
	Executed func() int64
}

// results returns nil if the node lacks them. One that discards results still has its last block's, until it executes the next.
func (c Chain) results(height int64) *abci.ResponseFinalizeBlock {
	results, _ := c.States.LoadFinalizeBlockResponse(height)
	if results == nil && height == c.Executed() {
		results, _ = c.States.LoadLastFinalizeBlockResponse(height)
	}
	return results
}

// Index is safe for concurrent use.
type Index interface {
	// Add is told of each block as it is committed. It waits for the disk only if the block could not be indexed later.
	Add(Block) error
	// Tx returns a transaction or nil, and the blocks that were searched.
	Tx(ctx context.Context, hash []byte) (*abci.TxResult, Span, error)
	// First returns the block from which every one is indexed. It may yet fall, while the index is filled in.
	First() int64
	// Last returns the last block that is indexed.
	Last() int64
	// Next is closed when Last may have changed. Call it before Last.
	Next() <-chan struct{}
	// Txs finds the transactions whose events match, in whatever blocks the index has. It holds only the page in memory, and ends with ctx.
	Txs(context.Context, Plan, Paging) (Found[*abci.TxResult], error)
	// Blocks does so for the heights of the blocks whose own events match.
	Blocks(context.Context, Plan, Paging) (Found[int64], error)
	// Lacks returns [ErrFilling] or a [PartialError] if a search reaches a block below First that the index does not have.
	// It returns an [ErrNoIndex] if the search is by a key that was left out.
	Lacks(Plan) error
	// Names reports whether any transaction that it has is indexed by a key.
	Names(tag string) bool
	// Run indexes what is missing, until ctx ends.
	Run(ctx context.Context, report func(error))
}

// HashSought returns the hash of the one transaction that a query asks for, if it does.
func HashSought(q *query.Query) (hash []byte, sought bool, err error) {
	for _, condition := range q.Syntax() {
		if condition.Tag == cmttypes.TxHashKey && condition.Arg != nil {
			hash, err = hex.DecodeString(condition.Arg.Value())
			return hash, true, err
		}
	}
	return nil, false, nil
}

// ChangedNothing reports whether a transaction failed in the ante handler, and did not use its sequence.
// One that got further has that handler's events, even if it then failed.
func ChangedNothing(tx *abci.TxResult) bool {
	return tx.Result.IsErr() && len(tx.Result.Events) == 0 && !types.UsedSequence(&tx.Result)
}

// Outranks compares two places of one transaction. A proposer may repeat it, or have it too early,
// but only one place can use its sequence. Among equals the first counts.
func Outranks(a, b *abci.TxResult) bool {
	if rank(a) != rank(b) {
		return rank(a) > rank(b)
	}
	return a.Height < b.Height || a.Height == b.Height && a.Index < b.Index
}

func rank(tx *abci.TxResult) int {
	switch result := tx.Result; {
	case result.IsOK():
		return 3
	case !ChangedNothing(tx):
		return 2
	case result.Codespace == sdkerrors.ErrWrongSequence.Codespace() && result.Code == sdkerrors.ErrWrongSequence.ABCICode():
		return 0
	default:
		return 1
	}
}
