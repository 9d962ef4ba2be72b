// Package lazy has what a server does for each request, at no cost until somebody waits.
package lazy

import (
	"context"
	"sync"
	"time"
)

// Either returns a context like ctx, which also ends soon after the other has.
func Either(ctx, other context.Context) (context.Context, context.CancelFunc) {
	l := &lazyContext{parent: ctx, other: other}
	return l, l.cancel
}

// Until is [context.WithDeadline] for work that seldom waits.
func Until(ctx context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	l := &lazyContext{parent: ctx, other: context.Background(), deadline: deadline}
	return l, l.cancel
}

// A lazyContext has no channel, timer or place in another's list until somebody waits for it. Most requests never do.
type lazyContext struct {
	parent, other context.Context
	deadline      time.Time // zero if it has none of its own

	mu       sync.Mutex
	canceled bool
	started  context.Context // nil until then
	end      context.CancelFunc
	forget   func() bool
}

func (l *lazyContext) Deadline() (time.Time, bool) {
	if inherited, has := l.parent.Deadline(); l.deadline.IsZero() || has && inherited.Before(l.deadline) {
		return inherited, has
	}
	return l.deadline, true
}

func (l *lazyContext) Done() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.start().Done()
}

func (l *lazyContext) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.started == nil && !l.hasEnded() {
		return nil
	}
	return l.start().Err()
}

func (l *lazyContext) hasEnded() bool {
	return l.canceled || l.parent.Err() != nil || l.other.Err() != nil || !l.deadline.IsZero() && time.Until(l.deadline) <= 0
}

func (l *lazyContext) Value(key any) any {
	l.mu.Lock()
	from := l.parent
	if l.started != nil {
		from = l.started // by which a child finds it, and needs no goroutine to watch it
	}
	l.mu.Unlock()
	return from.Value(key)
}

func (l *lazyContext) start() context.Context {
	if l.started != nil {
		return l.started
	}
	if l.deadline.IsZero() {
		l.started, l.end = context.WithCancel(l.parent)
	} else {
		l.started, l.end = context.WithDeadline(l.parent, l.deadline)
	}
	if l.forget = context.AfterFunc(l.other, l.end); l.canceled || l.other.Err() != nil {
		l.forget()
		l.end()
	}
	return l.started
}

func (l *lazyContext) cancel() {
	l.mu.Lock()
	l.canceled = true
	end, forget := l.end, l.forget
	l.mu.Unlock()
	if end != nil {
		forget()
		end()
	}
}
