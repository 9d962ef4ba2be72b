package mempool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/rpc"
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

// headway is when a request last got in, in Unix nanoseconds, by the second in which it was first sent.
type headway [256]atomic.Int64

func (h *headway) of(rank time.Time) *atomic.Int64 { return &h[uint8(rank.Unix())] }

// hasReached reports whether requests of some age, or a little older, are getting in just now.
func (h *headway) hasReached(rank time.Time) bool {
	const lately = 2 * time.Second
	return time.Since(time.Unix(0, max(h.of(rank).Load(), h.of(rank.Add(-time.Second)).Load()))) < lately
}

// untilTooLate ends a request's wait for a backend's checks, which have no bound of their own, in time for its answer.
func untilTooLate(ctx context.Context, since time.Time) (context.Context, context.CancelFunc) {
	return wait.Until(ctx, since.Add(rpc.LongestHold-verdictPatience))
}

var errNoTurn = fmt.Errorf("%w: too many transactions wait to be checked", ErrFull)

// offer is [Backend.Admit], again and again for as long as a refusal would do harm. That costs nothing for the rest of the batch.
func (b *broadcast) offer(ctx context.Context) error {
	if b.Place == nil {
		b.Place = new(Place)
	}
	offer := Offer{Tx: b.Tx, Key: b.key, From: b.From, Patient: b.Patient, Rest: b.Rest, FullBatch: b.FullBatch, Place: b.Place}
	offer.StepAside = b.stepAside
	lastOffer := b.Since.Add(b.patience() - LongestWait)
	for first := true; ; first = false {
		offer.Since = cmp.Or(b.Renewed, b.Since)
		err := b.Backend.Admit(ctx, offer)
		if err == nil {
			b.headway.of(b.Place.Rank).Store(time.Now().UnixNano())
		} else if errors.Is(err, context.DeadlineExceeded) {
			return errNoTurn
		}
		if !offer.Patient || !offer.KeepsItsPlace(err) || !b.staysInLine(offer.Since, lastOffer) {
			return err
		}
		if !first && !wait.Sleep(ctx, reofferEvery-time.Since(offer.Since)) || ctx.Err() != nil || b.stopping.Load() {
			return err
		}
		if b.Renewed = time.Now(); b.Renewed.After(lastOffer) {
			b.Renewed = lastOffer
		}
	}
}

// staysInLine is true for an address that has had its ration, and for a request that runs out of time at the front of the queue.
// All behind that would wait for its return, and run out of time in their turn, so that a busy account's queue would never shorten.
func (b *broadcast) staysInLine(offered, lastOffer time.Time) bool {
	if time.Since(offered) >= LongestWait && offered.Before(lastOffer) && b.headway.hasReached(b.Place.Rank) {
		return true
	}
	return time.Now().Before(lastOffer) && !b.refusals.take(b.From, 1+len(b.Rest))
}
