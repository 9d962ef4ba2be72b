// Package turns decides who goes next: which client's transaction, and who has the application.
package turns

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// A Line has a few places, and gives each that comes free to the oldest request. So the rest of a batch does not go to
// the back, where an account with a thousand transactions waiting would get no more turns than one with two.
type Line struct {
	mu           sync.Mutex
	places, free int
	waiting      []*waiter   // oldest first
	latest       time.Time   // when the request came that last took a place
	kept         *time.Timer // frees a place that is being kept; nil or spent if none is
}

type waiter struct {
	since  time.Time
	joined time.Time
	placed chan struct{}
}

func (w *waiter) await(ctx context.Context, deadline time.Time) (placed bool) {
	var late <-chan time.Time
	if !deadline.IsZero() {
		late = time.After(time.Until(deadline))
	}
	select {
	case <-w.placed:
		return true
	case <-ctx.Done():
	case <-late:
	}
	return false
}

// NewLine returns one with so many places.
func NewLine(places int) *Line { return &Line{places: places, free: places} }

// Enter waits for a place, for a request that arrived at some time. It returns ctx's error if that ends first.
// leave may be called more than once.
func (l *Line) Enter(ctx context.Context, since time.Time) (leave func(), err error) {
	leave, placed := l.EnterBy(ctx, since, time.Time{})
	if !placed {
		return leave, ctx.Err()
	}
	return leave, nil
}

// EnterBy also gives up at a deadline, unless that is zero. Unlike a context's, that costs nothing if there is a place.
func (l *Line) EnterBy(ctx context.Context, since, deadline time.Time) (leave func(), placed bool) {
	p := l.enter(ctx, since, deadline)
	if p == nil {
		return func() {}, false
	}
	return func() { p.leaveIn(0) }, true
}

// enter returns nil if it gives up.
func (l *Line) enter(ctx context.Context, since, deadline time.Time) *place {
	if w := l.join(since); w != nil && !w.await(ctx, deadline) && l.giveUp(w) {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest = since
	return &place{line: l}
}

type place struct {
	line *Line
	left sync.Once
}

// leaveIn gives the place to the first in line after a while, unless one that is no younger comes for it before.
func (p *place) leaveIn(while time.Duration) {
	p.left.Do(func() {
		l := p.line
		if while == 0 {
			l.leave()
			return
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.kept = time.AfterFunc(while, l.leave)
	})
}

// oldest is for a line with one place. It returns false if nobody has that.
func (l *Line) oldest() (since time.Time, _ bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if since = l.latest; len(l.waiting) > 0 && l.waiting[0].since.Before(since) {
		since = l.waiting[0].since
	}
	return since, l.free < l.places
}

func (l *Line) ahead(since time.Time) int {
	return sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].since.After(since) })
}

// Len is how many have a place, or wait for one.
func (l *Line) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.places - l.free + len(l.waiting)
}

// IsSlowerThan reports whether there is a crowd in line, and the one in its middle has been there for so long.
func (l *Line) IsSlowerThan(wait time.Duration) bool {
	const crowd = 32
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) >= crowd && time.Since(l.waiting[len(l.waiting)/2].joined) > wait
}

// join returns nil if there was a place.
func (l *Line) join(since time.Time) *waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free > 0 {
		l.free--
		return nil
	}
	if l.kept != nil && (len(l.waiting) == 0 || !since.After(l.waiting[0].since)) && l.kept.Stop() {
		return nil
	}
	w, at := &waiter{since, time.Now(), make(chan struct{})}, l.ahead(since)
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

func (l *Line) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.free++
		return
	}
	close(l.waiting[0].placed)
	l.waiting[0], l.waiting = nil, l.waiting[1:]
}
