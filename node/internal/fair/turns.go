package fair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// Turns lets a few pieces of work run at once. Of those that wait, the next is that of the client who has had
// the least time. A client who has been quiet saves none up: it starts level with the last one served.
type Turns struct {
	longest time.Duration

	mu      sync.Mutex
	free    int
	waiting map[Client][]*waiter // each in order of arrival
	arrived int
	level   time.Duration            // what the last one served had had
	had     map[Client]time.Duration // of those who are above the level
}

type waiter struct {
	client Client
	called chan struct{}
	number int // in order of arrival
}

// NewTurns lets so many run at once. One that outlasts the longest turn runs on without holding up the others.
func NewTurns(atOnce int, longest time.Duration) *Turns {
	return &Turns{longest: longest, free: atOnce, waiting: map[Client][]*waiter{}, had: map[Client]time.Duration{}}
}

// Await returns when it is the client's turn, or ctx has ended. The work must call end when it is done, and may again.
func (t *Turns) Await(ctx context.Context, client Client) (end func(), err error) {
	w := &waiter{client: client, called: make(chan struct{})}
	t.change(func() {
		t.arrived++
		w.number, t.waiting[client] = t.arrived, append(t.waiting[client], w)
	})
	select {
	case <-w.called:
	case <-ctx.Done():
		t.change(func() { t.withdraw(w) })
		return nil, ctx.Err()
	}

	charged := time.Now()
	charge := func() {
		t.had[client] = max(t.had[client], t.level) + time.Since(charged)
		charged = time.Now()
	}
	makeWay := sync.OnceFunc(func() { t.change(func() { charge(); t.free++ }) })
	overdue := time.AfterFunc(t.longest, makeWay)
	return sync.OnceFunc(func() {
		if overdue.Stop() {
			makeWay()
		} else {
			t.change(charge)
		}
	}), nil
}

// withdraw passes the turn on, if it came just as the waiter gave up.
func (t *Turns) withdraw(w *waiter) {
	if i := slices.Index(t.waiting[w.client], w); i >= 0 {
		t.setLine(w.client, slices.Delete(t.waiting[w.client], i, i+1))
	} else {
		t.free++
	}
}

func (t *Turns) setLine(client Client, line []*waiter) {
	if t.waiting[client] = line; len(line) == 0 {
		delete(t.waiting, client)
	}
}

// change calls whoever is next after an edit.
func (t *Turns) change(edit func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for edit(); t.free > 0 && len(t.waiting) > 0; t.free-- {
		var w *waiter
		var least time.Duration
		for client, line := range t.waiting {
			if had := t.had[client]; w == nil || had < least || had == least && line[0].number < w.number {
				w, least = line[0], had
			}
		}
		t.setLine(w.client, t.waiting[w.client][1:])
		t.level = max(t.level, least)
		maps.DeleteFunc(t.had, func(_ Client, had time.Duration) bool { return had <= t.level })
		close(w.called)
	}
}
