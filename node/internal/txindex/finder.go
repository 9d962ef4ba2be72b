package txindex

import (
	"context"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/tip"
)

// Mempool is what a lookup needs to know of the transactions that wait.
type Mempool interface {
	// Restored reports whether it has taken back all that it will of what an earlier process held.
	Restored() bool
	// ValidAt returns a height after which it found a transaction valid, so that no block up to there ran it; or 0.
	ValidAt(cmttypes.TxKey) int64
	// RanAt returns the height of a recent block that has run a transaction, or 0.
	RanAt(cmttypes.TxKey) int64
	// Doubt returns an error if a failure that changed nothing is not the last word on a transaction.
	Doubt(failed *abci.TxResult, firstSearched int64) error
}

// A Finder answers clients from an index. It gives nothing above the tip's vouched height, and says what it has not searched.
type Finder struct {
	// Index is nil if the node keeps none. Only the archive's packets can be searched for then.
	Index         Index
	Tip           *tip.Tip
	Blocks        comet.Blocks
	InitialHeight int64
	Mempool       Mempool
}

// Serve has /tx ask the finder. Searches go by [Routes].
func (f *Finder) Serve(env *rpccore.Environment) {
	if f.Index != nil {
		env.TxIndexer = txIndex{f: f}
	}
}

type txIndex struct {
	comet.TxIndexer // nil: only Get is called
	f               *Finder
}

// Get returns a transaction that it has at any time, since a committed one is final.
func (x txIndex) Get(hash []byte) (*abci.TxResult, error) {
	result := x.f.lookUpVouched(context.Background(), hash)
	return result.Found, result.Missing
}

// indexed is the last block that is. The archive has a block's packets once that is committed.
func (f *Finder) indexed() int64 {
	if f.Index == nil {
		return f.Tip.Last().Height
	}
	return f.Index.Last()
}

// searchable is the last block that may be searched.
func (f *Finder) searchable() int64 { return min(f.Tip.Vouched(), f.indexed()) }

// rejudge is how often a wait looks again without news, since a node's standing also changes with its peers and the clock.
const rejudge = 250 * time.Millisecond

// await calls done at once, and whenever the tip or the index moves, until that is true or time is up.
func (f *Finder) await(ctx context.Context, patience time.Duration, done func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		committed, vouched := f.Tip.Next(), f.Tip.NextVouched()
		var indexed <-chan struct{}
		if f.Index != nil {
			indexed = f.Index.Next()
		}
		if done() {
			return true
		}
		select {
		case <-committed:
		case <-vouched:
		case <-indexed:
		case <-time.After(rejudge):
		case <-ctx.Done():
			return false
		}
	}
}
