// Package turns decides who goes next: which client's transaction, and who has the application.
package turns

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// A Line has a few places, and gives each that comes free to the oldest request. So the rest of a batch does not go to
// the back, where an account with a thousand transactions waiting would get no more turns than one with two.
type Line struct {
	mu           sync.Mutex
	places, free int
	waiting      []*waiter // oldest first
}

type waiter struct {
	since  time.Time
	placed chan struct{}
}

// NewLine returns one with so many places.
func NewLine(places int) *Line { return &Line{places: places, free: places} }

// Enter waits for a place, for a request that arrived at some time. It returns ctx's error if that ends first.
// leave may be called more than once.
func (l *Line) Enter(ctx context.Context, since time.Time) (leave func(), err error) {
	if w := l.join(since); w != nil {
		select {
		case <-w.placed:
		case <-ctx.Done():
			if l.giveUp(w) {
				return func() {}, ctx.Err()
			}
		}
	}
	var left atomic.Bool
	return func() {
		if !left.Swap(true) {
			l.leave()
		}
	}, nil
}

// Len is how many have a place, or wait for one.
func (l *Line) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.places - l.free + len(l.waiting)
}

// join returns nil if there was a place.
func (l *Line) join(since time.Time) *waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free > 0 {
		l.free--
		return nil
	}
	w := &waiter{since, make(chan struct{})}
	at := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].since.After(since) })
	l.waiting = slices.Insert(l.waiting, at, w)
	return w
}

// giveUp returns false if the waiter has just been given a place.
func (l *Line) giveUp(w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := slices.Index(l.waiting, w)
	if at >= 0 {
		l.waiting = slices.Delete(l.waiting, at, at+1)
	}
	return at >= 0
}

// Narrow leaves so many places, until widen is called. Those who have one keep it.
func (l *Line) Narrow(places int) (widen func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	taken := max(0, l.places-places)
	l.places, l.free = l.places-taken, l.free-taken
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.places += taken
		l.give(taken)
	}
}

func (l *Line) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.give(1)
}

// give is called under the lock.
func (l *Line) give(places int) {
	for l.free += places; l.free > 0 && len(l.waiting) > 0; l.free-- {
		close(l.waiting[0].placed)
		l.waiting[0], l.waiting = nil, l.waiting[1:]
	}
}
