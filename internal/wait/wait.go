// Package wait lets time pass, for as long as a context lasts, and wakes those who wait for news.
package wait

import (
	"context"
	"time"
)

// For returns after d, or as soon as ctx ends. If ctx has ended, it says why.
func For(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// Sleep is [For] for a loop that only asks whether to go on.
func Sleep(ctx context.Context, d time.Duration) bool { return For(ctx, d) == nil }

// UntilBeat is the time to the next multiple of a period. Loops that go by it wake together, and waking a process costs more than most of them do.
func UntilBeat(period time.Duration) time.Duration {
	return period - time.Duration(time.Now().UnixNano())%period
}

// Beat is [Sleep] until the next multiple of a period, for a loop that polls. It may return at once.
func Beat(ctx context.Context, period time.Duration) bool { return Sleep(ctx, UntilBeat(period)) }

// Ring wakes whoever waits on a channel with room for one token, now or when it next looks. It never blocks.
func Ring(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

// Later returns the later of two times.
func Later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
