package txindex

import (
	"context"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/rpc"
)

// indexPatience is time enough to execute and index a full block, on a node that is overloaded.
const indexPatience = 10 * time.Second

// nearBlocks is more than any chain can be ahead of a node that takes itself to be at the tip. A bound that is further off stands for none.
const nearBlocks = 1000

// admit lets a search go on once the index has every block that the client can have heard of from this node.
func (f *Finder) admit(ctx context.Context, sought Span) error {
	now := f.Tip.Now()
	if sought.Last > now.Vouched && !rpc.InProcess(ctx) {
		now = f.Tip.Fresh(ctx, rpc.Aside)
	}
	if err := now.Reaches(sought.Last); err != nil {
		return err
	}
	if rpc.InProcess(ctx) {
		// The caller may hold the application's lock, without which the last block gets no further. It has waited in SearchInProcess.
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

// SearchInProcess is for a search that comes back to the finder from within the process, where it cannot wait for a block.
// It waits first, so its caller must hold none of the application's locks.
func SearchInProcess[R any](ctx context.Context, f *Finder, text string, search func() (_ *R, found bool, _ error)) (*R, error) {
	behind, err := f.admitInProcess(ctx, text)
	if err != nil {
		return nil, err
	}
	reply, found, err := search()
	if behind.err != nil && (!behind.namesOne || err == nil && !found) {
		return nil, behind.err // the node may have reached the tip since, but nothing has waited for its last blocks
	}
	return reply, err
}

// refusal is why a search was not waited for. It does not hold against the one occurrence that a query names.
type refusal struct {
	err      error
	namesOne bool
}

// admitInProcess does not wait if no later block can change what is found, since a node that has halted for an upgrade never executes its last.
func (f *Finder) admitInProcess(ctx context.Context, text string) (behind refusal, _ error) {
	if len(text) > longestQuery {
		return behind, nil // the search says so
	}
	q, err := query.New(text)
	if err != nil {
		return behind, nil //nolint:nilerr // the search says what is wrong
	}
	hash, byHash, err := HashSought(q)
	if err == nil && byHash && f.Index != nil && f.lookUpCommitted(ctx, hash).Ran() {
		return behind, nil
	}
	p := PlanOf(q, cmttypes.TxHeightKey)
	found, err := named(f, p, func(p Plan) (Found[*abci.TxResult], error) { return f.Index.Txs(ctx, p, Paging{}) })
	if found.Total > 0 || err != nil {
		return refusal{err, true}, nil //nolint:nilerr // the archive may have it
	}
	if p.within.Last > f.Tip.Vouched() {
		if err := f.Tip.Fresh(ctx, rpc.Aside).Reaches(p.within.Last); err != nil {
			return refusal{err, byHash || p.NamesOne()}, nil
		}
	}
	return behind, f.awaitSought(ctx, p.within, f.lastSought(p.within))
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
