package ibcclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	mostDoublings = 4
	// passedOverAfter so many blocks, a transaction's delay is no halt's doing.
	passedOverAfter = 5
	timedBlocks     = 10
	// A block time above slowBlock is not remembered, since it may be a halt's or a liar's.
	quickBlock, slowBlock = 100 * time.Millisecond, time.Second
)

// lifetimes is what an account with a [AccountOptions.Lifetime] remembers of its transactions.
type lifetimes struct {
	signedAt atomic.Int64 // the height when the latest was
	// missed counts those in a row that were seen in no block. Each doubles the lifetime, since a queue may be longer than that.
	missed     atomic.Uint32
	passedOver atomic.Pointer[time.Time]
	blockTime  atomic.Int64 // as last measured

	tip atomic.Int64 // the newest header's height when the latest was signed
	// awaitedAt has those tips of the transactions that were seen in no block, until one is. Its callers try again,
	// so in a halt each try would add a copy of the work to the mempool, and the next block would charge for them all.
	awaitedAt sync.Map
}

func (a *Account) setTimeout(ctx context.Context, tx *Tx) error {
	if a.options.Lifetime == 0 {
		return nil
	}
	header, err := a.chain.Latest(ctx)
	if err != nil {
		return err
	}
	if _, waiting := a.lifetimes.awaitedAt.Load(header.Height); waiting {
		return fmt.Errorf("%s: an earlier transaction still waits for a block after %d", a.chain.id, header.Height)
	}
	a.lifetimes.tip.Store(header.Height)
	height := header.Height + a.blocksSince(ctx, header)
	a.lifetimes.signedAt.Store(height)
	tx.TimeoutHeight = uint64(height) + a.options.Lifetime<<min(a.lifetimes.missed.Load(), mostDoublings)
	return nil
}

// blocksSince reckons from a header's age how far the chain is ahead of the endpoint that gave it as its newest.
// If it cannot time the blocks it takes them to be quick, since a lifetime that is too long only delays a remedy.
func (a *Account) blocksSince(ctx context.Context, header *cmttypes.Header) int64 {
	age := time.Since(header.Time)
	if age/timedBlocks <= time.Duration(a.lifetimes.blockTime.Load()) {
		return 0
	}
	earlier, err := Call(ctx, a.chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultHeader, error) {
		return rpc.Header(ctx, new(header.Height-timedBlocks))
	})
	each := cmp.Or(time.Duration(a.lifetimes.blockTime.Load()), quickBlock)
	if err == nil {
		each = max(time.Millisecond, header.Time.Sub(earlier.Header.Time)/timedBlocks)
	}
	a.lifetimes.blockTime.Store(int64(min(each, slowBlock)))
	return int64(age / each)
}

func (a *Account) noteFate(ctx context.Context, tip, sentAt int64, sequence uint64, fate error) {
	if fate == nil {
		a.lifetimes.missed.Store(0)
		a.lifetimes.passedOver.Store(nil)
		a.lifetimes.awaitedAt.Clear()
	}
	if a.options.Lifetime == 0 || !errors.Is(fate, errInNoBlock) {
		return
	}
	a.lifetimes.awaitedAt.Store(tip, true)
	// If the caller has given up, the transaction may not have had its time.
	if a.isUnusedAt(ctx, sequence, sentAt+passedOverAfter) {
		a.lifetimes.missed.Add(1)
		a.lifetimes.passedOver.Store(new(time.Now()))
	}
}

// isUnusedAt reports whether an endpoint that has reached a height says that a sequence is unused, and none says otherwise.
// That no index shows a transaction proves nothing: the endpoints that have one may all be stuck.
func (a *Account) isUnusedAt(ctx context.Context, sequence uint64, height int64) (unused bool) {
	for _, endpoint := range a.chain.Prompt() {
		ctx := a.chain.Only(ctx, endpoint)
		if _, err := a.chain.LatestFrom(ctx, height); err != nil {
			continue
		}
		info, err := a.info(ctx)
		if err == nil && info.Sequence > sequence {
			return false
		}
		unused = unused || err == nil
	}
	return unused
}

// PassedOver reports whether blocks have left out a transaction so lately, and taken none since.
func (a *Account) PassedOver(within time.Duration) bool {
	at := a.lifetimes.passedOver.Load()
	return at != nil && time.Since(*at) < within
}
