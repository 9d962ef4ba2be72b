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

// Ring wakes whoever waits on a channel with room for one token, now or when it next looks. It never blocks.
func Ring(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}
