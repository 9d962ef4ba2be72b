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
	// ofOne and ofAll, unless they are 0, bound what runs, however long it lasts.
	ofOne, ofAll int

	mu      sync.Mutex
	free    int
	running map[Client]int // also beyond its turn
	inAll   int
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
	return &Turns{longest: longest, free: atOnce, running: map[Client]int{}, waiting: map[Client][]*waiter{}, had: map[Client]time.Duration{}}
}

// AtMost is for work that takes memory for as long as it runs. It comes before any Await.
func (t *Turns) AtMost(ofOne, ofAll int) *Turns {
	t.ofOne, t.ofAll = ofOne, ofAll
	return t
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
	overdue := time.AfterFunc(t.longest, func() { t.change(func() { charge(); t.free++ }) })
	return sync.OnceFunc(func() {
		t.change(func() {
			if charge(); overdue.Stop() {
				t.free++
			}
			t.count(client, -1)
		})
	}), nil
}

func (t *Turns) count(client Client, change int) {
	t.inAll += change
	if t.running[client] += change; t.running[client] == 0 {
		delete(t.running, client)
	}
}

// withdraw passes the turn on, if it came just as the waiter gave up.
func (t *Turns) withdraw(w *waiter) {
	if i := slices.Index(t.waiting[w.client], w); i >= 0 {
		t.setLine(w.client, slices.Delete(t.waiting[w.client], i, i+1))
	} else {
		t.free++
		t.count(w.client, -1)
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
	for edit(); t.free > 0 && len(t.waiting) > 0 && (t.ofAll == 0 || t.inAll < t.ofAll); t.free-- {
		var w *waiter
		var least time.Duration
		for client, line := range t.waiting {
			if t.ofOne > 0 && t.running[client] >= t.ofOne {
				continue
			}
			if had := t.had[client]; w == nil || had < least || had == least && line[0].number < w.number {
				w, least = line[0], had
			}
		}
		if w == nil {
			return
		}
		t.count(w.client, 1)
		t.setLine(w.client, t.waiting[w.client][1:])
		t.level = max(t.level, least)
		maps.DeleteFunc(t.had, func(_ Client, had time.Duration) bool { return had <= t.level })
		close(w.called)
	}
}
