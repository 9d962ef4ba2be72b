package relay

import (
	"sync"
	"time"
)

// turn is a batch's place in its pass. An account signs one transaction at a time, so batches must queue somewhere.
// If they queued for the account, the wait would look like the destination's slowness, and an urgent
// batch that had to be mended would go to the back.
type turn struct {
	begun <-chan struct{}
	ended <-chan struct{}
	end   func() // lets the next batch go ahead

	first time.Time // when the pass's first turn began
}

func firstTurn() turn {
	now := make(chan struct{})
	close(now)
	return turnFrom(now, time.Now())
}

func (t turn) next() turn { return turnFrom(t.ended, t.first) }

func turnFrom(begun <-chan struct{}, first time.Time) turn {
	ended := make(chan struct{})
	return turn{begun, ended, sync.OnceFunc(func() { close(ended) }), first}
}
