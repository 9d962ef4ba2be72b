package ibcclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	mostDoublings = 4
	// passedOverAfter so many blocks, a transaction's delay is no halt's doing.
	passedOverAfter = 5
)

// lifetimes is what an account with a [AccountOptions.Lifetime] remembers of its transactions.
type lifetimes struct {
	signedAt atomic.Int64 // the height when the latest was
	// missed counts those in a row that were seen in no block. Each doubles the lifetime, since a queue may be longer than that.
	missed     atomic.Uint32
	passedOver atomic.Pointer[time.Time]
}

func (a *Account) setTimeout(ctx context.Context, tx *Tx) error {
	if a.options.Lifetime == 0 {
		return nil
	}
	height, err := a.chain.Height(ctx)
	if err != nil {
		return err
	}
	a.lifetimes.signedAt.Store(height)
	tx.TimeoutHeight = uint64(height) + a.options.Lifetime<<min(a.lifetimes.missed.Load(), mostDoublings)
	return nil
}

func (a *Account) noteFate(ctx context.Context, sentAt int64, fate error) {
	if fate == nil {
		a.lifetimes.missed.Store(0)
		a.lifetimes.passedOver.Store(nil)
	}
	if a.options.Lifetime == 0 || !errors.Is(fate, errInNoBlock) {
		return
	}
	// If the caller has given up, the transaction may not have had its time.
	if height, err := a.chain.Height(ctx); err == nil && height >= sentAt+passedOverAfter {
		a.lifetimes.missed.Add(1)
		a.lifetimes.passedOver.Store(new(time.Now()))
	}
}

// PassedOver reports whether blocks have left out a transaction so lately, and taken none since.
func (a *Account) PassedOver(within time.Duration) bool {
	at := a.lifetimes.passedOver.Load()
	return at != nil && time.Since(*at) < within
}
