package mempool

import (
	"context"
	"sync"
	"time"
)

// waiting are the broadcasts whose transactions the backend holds, or a block that is yet to be vouched for. Each round looks at them all, and wakes only those that it has news for.
type waiting struct {
	mu      sync.Mutex
	round   uint64
	waiters []waiter
}

type waiter struct {
	*broadcast
	ctx context.Context
	// wake is called once, and must not wait. ran is set if a block that is vouched for has run the transaction.
	wake func(ran bool)
}

// current is to be read before whatever shows that a broadcast has to wait.
func (w *waiting) current() (round uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.round
}

// add reports false if that round has ended meanwhile, so that the caller must look again.
func (w *waiting) add(round uint64, next waiter) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if round == w.round {
		w.waiters = append(w.waiters, next)
	}
	return round == w.round
}

// endRound is for one goroutine at a time.
func (f *Front) endRound() {
	w := &f.waiting
	w.mu.Lock()
	all := w.waiters
	w.round, w.waiters = w.round+1, nil
	w.mu.Unlock()

	left, vouched, soon := all[:0], f.Tip.Vouched(), time.Now().Add(longestRound)
	for _, one := range all {
		if height := f.Blocks.ranAt(one.key); (height > vouched || height == 0 && f.Backend.Holds(one.key)) && one.mayWait(one.ctx, soon) {
			left = append(left, one)
		} else {
			one.wake(0 < height && height <= vouched)
		}
	}
	clear(all[len(left):])
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiters = append(left, w.waiters...)
}

// mayWait is true unless the client must be answered before some time, whatever becomes of its transaction.
func (b *broadcast) mayWait(ctx context.Context, until time.Time) bool {
	return ctx.Err() == nil && b.isSeated() && until.Sub(b.Since) < b.patience()
}

// awaitNews returns false if ctx ends first.
func (b *broadcast) awaitNews(ctx context.Context, round uint64) bool {
	woken := make(chan struct{})
	if !b.waiting.add(round, waiter{b, ctx, func(bool) { close(woken) }}) {
		return ctx.Err() == nil
	}
	select {
	case <-woken:
		return true
	case <-ctx.Done():
		return false
	}
}

// postpone reports whether a broadcast needs no goroutine until it is woken, as is so of nearly all.
func (b *broadcast) postpone(ctx context.Context, wake func(ran bool)) bool {
	round, waitsForBlock := b.waiting.current(), (b.Mode == Sync || b.Mode == Async) && !b.AnswersAtCheck && !isRelay(b.Tx)
	if b.refusal != nil || !waitsForBlock || !b.Backend.Holds(b.key) || !b.mayWait(ctx, time.Now().Add(longestRound)) || b.Blocks.ranAt(b.key) > 0 {
		return false
	}
	b.hasWaited = true
	return b.waiting.add(round, waiter{b, ctx, wake})
}
