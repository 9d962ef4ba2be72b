package mempool

import (
	"context"
	"sync/atomic"
	"time"
)

// longestLag is how long clients that are waiting already give a node to catch up, as it soon does when a partition heals.
const longestLag = LongestWait

// lag is what becomes of broadcasts on a node that cannot keep up with the chain. Their answers would wait for blocks that it is
// ever later to execute, and their checks for the application, which those keep busy. See journal/bug-K5-few-cores.md.
type lag struct {
	lags func() bool
	// caughtUp is set once the node has been near the tip, and lagging while it lags.
	caughtUp, lagging atomic.Bool
	// holding ends the waits of the broadcasts that have begun.
	holding atomic.Pointer[context.Context]

	// Only [Front.Run] uses these. since is zero unless the node has lagged since it was last near the tip.
	release context.CancelFunc
	since   time.Time
}

func (f *Front) watchLag() {
	l, isNear := &f.lag, f.behind() == nil
	switch l.lagging.Store(!isNear && l.lags()); {
	case isNear:
		l.caughtUp.Store(true)
		l.since = time.Time{}
	case !l.lagging.Load():
	case l.since.IsZero():
		l.since = time.Now()
	case time.Since(l.since) >= longestLag:
		l.dismiss(f.parted)
	}
}

// dismiss has every broadcast that waits answered. Later ones wait until parted ends, or until the next call.
func (l *lag) dismiss(parted context.Context) {
	holding, release := context.WithCancel(parted)
	if l.holding.Store(&holding); l.release != nil {
		l.release()
	}
	l.release = release
}
