package mempool

import (
	"context"
	"maps"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/fair"
)

const (
	// An address is turned away a thousand times a second, and may save up some seconds of that.
	refusalEvery, refusalsSaved = time.Millisecond, 5 * time.Second
	// reofferEvery is for what a backend turns away without having it wait.
	reofferEvery = 250 * time.Millisecond
)

// ration counts how often each address has been turned away.
//
// A client that sends again at once is refused its whole backlog, over and over. However little one refusal costs, that grows until
// it takes the node's cores, and so the backlog grows faster. See journal/a-bounded-queue.md.
type ration struct {
	mu    sync.Mutex
	spent map[fair.Client]time.Time // until when
	swept time.Time
}

// take reports whether an address may be refused so many times now.
func (r *ration) take(client fair.Client, refusals int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.spent == nil {
		r.spent = map[fair.Client]time.Time{}
	} else if now.Sub(r.swept) > refusalsSaved {
		maps.DeleteFunc(r.spent, func(_ fair.Client, until time.Time) bool { return until.Before(now) })
		r.swept = now
	}
	used := max(0, r.spent[client].Sub(now))
	if used < refusalsSaved {
		r.spent[client] = now.Add(used + time.Duration(refusals)*refusalEvery)
	}
	return used < refusalsSaved
}

// offer is [Backend.Admit]. For an address that has had its ration of refusals, it does what that would do anyway:
// it offers the transaction again. That costs nothing for the rest of its batch.
func (b *broadcast) offer(ctx context.Context, offer Offer) error {
	for first := true; ; first = false {
		err := b.Backend.Admit(ctx, offer)
		if !offer.Patient || !offer.KeepsItsPlace(err) || time.Since(b.Since)+LongestWait > b.patience() || b.refusals.take(b.From, 1+len(b.Rest)) {
			return err
		}
		if !first && !wait.Sleep(ctx, reofferEvery-time.Since(offer.Since)) || ctx.Err() != nil || b.stopping.Load() {
			return err
		}
		b.Renewed = time.Now()
		offer.Since = b.Renewed
	}
}
