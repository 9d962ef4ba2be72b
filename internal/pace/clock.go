package pace

import (
	"context"
	"sync"
	"time"
)

// WithTimeout is [context.WithTimeout] by a clock that stands still while a call waits for its turn.
// It is for a caller that has no other server to go to, and would only join the queue again at its end.
func WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	c := &clock{left: limit, started: time.Now(), alarm: time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })}
	return context.WithValue(ctx, clockKey{}, c), func() {
		c.alarm.Stop()
		cancel(nil)
	}
}

type clockKey struct{}

type clock struct {
	alarm *time.Timer

	mu      sync.Mutex
	waiting int
	left    time.Duration // when it was last started
	started time.Time
}

func stopClock(ctx context.Context) (restart func()) {
	c, found := ctx.Value(clockKey{}).(*clock)
	if !found {
		return func() {}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting++; c.waiting == 1 {
		c.alarm.Stop()
		c.left -= time.Since(c.started)
	}
	return c.restart
}

func (c *clock) restart() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting--; c.waiting == 0 {
		c.started = time.Now()
		c.alarm.Reset(c.left)
	}
}
