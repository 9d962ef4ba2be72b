package pace

import (
	"sync"
	"time"
)

// A server that has come back so often, never this long apart, limits its callers.
const leastFlaps, flapGap = 3, 30 * time.Second

// flaps tells what a server means by status 503. One that is down says it once for all, and a limit says it between answers.
type flaps struct {
	mu                sync.Mutex
	refused, returned time.Time
	count             int
}

// unavailable notes a 503, and reports whether it is a limit's.
func (f *flaps) unavailable() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.refused = time.Now(); f.refused.Sub(f.returned) > flapGap {
		f.count = 0
	}
	return f.count >= leastFlaps
}

// answered counts only a call that was sent after the refusal, since a node that is stopping still answers earlier ones.
func (f *flaps) answered(sent time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.refused.After(f.returned) && !sent.Before(f.refused) {
		f.returned, f.count = time.Now(), f.count+1
	}
}
