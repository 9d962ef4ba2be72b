package consensus

import (
	"context"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

// pointlessPoll is how often a wait is looked at again.
const pointlessPoll = 10 * time.Millisecond

// timeout has the shape of CometBFT's own type, which has no name that we can use.
type timeout = struct {
	Duration time.Duration       `json:"duration"`
	Height   int64               `json:"height"`
	Round    int32               `json:"round"`
	Step     comet.RoundStepType `json:"step"`
}

// A timing gives a wait its length, and a way to tell when it has become pointless.
type timing func(timeout) (length time.Duration, pointless func() bool)

// ticker is CometBFT's, with each wait timed by us. Consensus ignores a second end of the same wait.
type ticker[T ~timeout] struct {
	comet.TimeoutTicker
	schedule func(T)
	timing   timing
	ends     chan T
	unwatch  context.CancelFunc
	// starting is called before consensus replays its log, and returns its height.
	starting func() int64
	height   atomic.Int64 // the latest that has begun
}

// retime is given two of stock's own methods, from which the compiler learns the type's name.
func retime[T ~timeout](stock comet.TimeoutTicker, schedule func(T), ends <-chan T, timing timing, starting func() int64, quit <-chan struct{}) *ticker[T] {
	t := &ticker[T]{TimeoutTicker: stock, schedule: schedule, timing: timing, starting: starting, ends: make(chan T, cap(ends)), unwatch: func() {}}
	go func() {
		for {
			select {
			case ended := <-ends:
				t.end(ended, quit)
			case <-quit:
				return
			}
		}
	}()
	return t
}

func (t *ticker[T]) Start() error {
	t.height.Store(t.starting())
	return t.TimeoutTicker.Start()
}

func (t *ticker[T]) Chan() <-chan T { return t.ends }

func (t *ticker[T]) end(ended T, unless <-chan struct{}) {
	select {
	case t.ends <- ended:
	case <-unless:
	}
}

// ScheduleTimeout is called by the goroutine that owns the round's state, with one exception. The goroutine that
// starts consensus sets the pause before a height that has begun already, while the other is at work. That is left as it is.
func (t *ticker[T]) ScheduleTimeout(wanted T) {
	changed := timeout(wanted)
	if changed.Step == comet.RoundStepNewHeight && t.height.Swap(changed.Height) >= changed.Height {
		t.schedule(wanted)
		return
	}
	length, pointless := t.timing(changed)
	changed.Duration = length
	t.schedule(T(changed))

	t.unwatch()
	ctx, unwatch := context.WithTimeout(context.Background(), changed.Duration)
	t.unwatch = unwatch
	go func() {
		for !pointless() {
			if !wait.Sleep(ctx, pointlessPoll) {
				return
			}
		}
		t.end(T(changed), ctx.Done())
	}()
}
