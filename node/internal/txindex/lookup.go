package txindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/lazy"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

// errNotFound is always given with the blocks that were searched.
var errNotFound = errors.New("not found")

// Lookup is what the node knows of one transaction.
type Lookup struct {
	Found *abci.TxResult
	// Missing says exactly what it means that none was found. It never claims that the transaction
	// did not happen, unless the node can know that.
	Missing error
	// Certain is set if the transaction is in no block, pruned or not, unless in the last few seconds'.
	Certain bool
	// Unindexed is set if it may have left the mempool for a block that cannot be searched yet.
	Unindexed bool
	// committedAt is the height of such a block, if one is known to have run it.
	committedAt int64
}

// Pending reports whether the node will know better soon.
func (l Lookup) Pending() bool {
	return l.Unindexed || errors.Is(l.Missing, tip.ErrCatchingUp)
}

// Ran reports whether a block has used the transaction's sequence for it.
func (l Lookup) Ran() bool { return l.Found != nil && !ChangedNothing(l.Found) }

// LookUp waits for no block. It is for a node that keeps an index.
func (f *Finder) LookUp(ctx context.Context, hash []byte) Lookup {
	// These come first, or they could be of a later moment than the search.
	var absentUpTo, ranAt int64
	if len(hash) == cmttypes.TxKeySize {
		absentUpTo, ranAt = f.Mempool.ValidAt(cmttypes.TxKey(hash)), f.Mempool.RanAt(cmttypes.TxKey(hash))
	}
	now := f.Tip.Now()
	_, behind := now.Latest()
	if behind == nil && now.Overdue {
		behind = fmt.Errorf("%w, or cut off, or the chain has stalled: no block has come since %d", tip.ErrCatchingUp, now.Height)
	}
	found, searched, err := f.Index.Tx(ctx, hash)
	// A chain that begins above height 1 began from an export, and the blocks before that are gone.
	indexed, vouched := searched.Last, f.Tip.Vouched()
	searched = Span{max(searched.First, f.InitialHeight), min(indexed, vouched)}
	unvouched := found != nil && found.Height > vouched
	if unvouched && !ChangedNothing(found) {
		ranAt = found.Height
	}
	if ranAt > searched.Last && (found == nil || unvouched || ChangedNothing(found)) { // its sender may have had code 0
		return Lookup{Missing: fmt.Errorf("%w: tx (%X) is in block %d, which this node does not serve yet", tip.ErrCatchingUp, hash, ranAt), Unindexed: true, committedAt: ranAt}
	}
	if found != nil && !unvouched && ChangedNothing(found) {
		if doubt := f.Mempool.Doubt(found, searched.First); doubt != nil {
			return Lookup{Missing: doubt}
		}
	}
	result := Lookup{Certain: behind == nil && err == nil && searched.First <= absentUpTo+1}
	switch {
	case found != nil && !unvouched:
		result.Found = found
	case behind != nil || err != nil:
		result.Missing = fmt.Errorf("tx (%X) is unknown here: %w", hash, cmp.Or(behind, err))
	case result.Certain:
		result.Unindexed = unvouched || indexed < now.Vouched
		result.Missing = fmt.Errorf("tx (%X) %w up to height %d", hash, errNotFound, searched.Last)
	default:
		result.Unindexed = unvouched || indexed < f.Tip.Last().Height
		gone := "earlier ones"
		if base := f.Blocks.Base(); 0 < base && base < searched.First {
			gone = "the results of earlier ones"
		}
		result.Missing = fmt.Errorf("tx (%X) %w in blocks %d to %d; %s are pruned", hash, errNotFound, searched.First, searched.Last, gone)
	}
	return result
}

// justBehind is how many blocks an index may lack and be waited for. One that is being made anew lacks more.
const justBehind = 16

// lookUpVouched finds whatever the node has given code 0. A broadcast is answered once its block is vouched for, which may be before the index has that.
func (f *Finder) lookUpVouched(ctx context.Context, hash []byte) Lookup {
	told, indexed := f.Tip.Vouched(), f.indexed()
	result := f.LookUp(ctx, hash)
	if result.Missing == nil || indexed >= told || told-indexed > justBehind {
		return result
	}
	if err := f.awaitHeight(ctx, f.indexed, told); err != nil {
		return Lookup{Missing: fmt.Errorf("tx (%X) is unknown here: %w", hash, err), Unindexed: true}
	}
	return f.LookUp(ctx, hash)
}

// lookUpCommitted also waits for a block that has run the transaction to be vouched for, if the call may wait. Its caller must hold none of the application's locks.
func (f *Finder) lookUpCommitted(ctx context.Context, hash []byte) Lookup {
	result := f.lookUpVouched(ctx, hash)
	if result.committedAt == 0 {
		return result
	}
	seat, leave := fair.TakeSeat(ctx)
	defer leave()
	waiting, cancel := lazy.Either(ctx, seat)
	defer cancel()
	if f.awaitHeight(waiting, f.searchable, result.committedAt) != nil {
		return result
	}
	return f.LookUp(ctx, hash)
}

// lookUpSurely is for wallets, which take an error for the payment's failure, and an empty search for its not being
// committed yet. A node that is behind, or whose next block is late, can give neither answer. So it waits until it can.
func (f *Finder) lookUpSurely(ctx context.Context, hash []byte) Lookup {
	if rpc.InProcess(ctx) { // it has waited in SearchInProcess
		return f.LookUp(ctx, hash)
	}
	seat, leave := fair.TakeSeat(ctx)
	defer leave()
	if seat.Err() != nil || fair.Crowded(ctx) {
		return f.lookUpSoon(ctx, hash)
	}
	shown := f.Blocks.Height()
	rpc.EndTurn(ctx)
	var result Lookup
	searchedAt := int64(-1)
	waiting, cancel := lazy.Either(ctx, seat)
	defer cancel()
	if f.await(waiting, rpc.LongestHold, func() bool {
		// A crowd may be waiting, so each does next to nothing until there is news.
		// A block that has only just come may be an old one, from a neighbour that is cut off too.
		searchable := f.searchable()
		sure := !f.Tip.Now().Late && f.Mempool.Restored() && searchable >= shown
		if sure || searchable != searchedAt {
			result, searchedAt = f.LookUp(ctx, hash), searchable
		}
		return result.Found != nil || sure && !result.Pending()
	}) {
		return result
	} else if seat.Err() != nil {
		return f.lookUpSoon(ctx, hash)
	}
	return f.LookUp(ctx, hash)
}

// lookUpSoon is for a call that cannot be held until another block comes. It waits only for the index to have those that are committed.
func (f *Finder) lookUpSoon(ctx context.Context, hash []byte) Lookup {
	committed := f.Tip.Last().Height
	if result := f.LookUp(ctx, hash); result.Found != nil || !result.Unindexed && (!result.Certain || f.searchable() >= committed) {
		return result
	}
	if err := f.awaitHeight(ctx, f.searchable, f.Tip.Last().Height); err != nil {
		return Lookup{Missing: fmt.Errorf("tx (%X) is unknown here: %w", hash, err)}
	}
	return f.LookUp(ctx, hash)
}
