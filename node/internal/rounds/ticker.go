package rounds

import (
	"cmp"
	"context"
	"sync"
	"time"

	cmtlog "github.com/cometbft/cometbft/libs/log"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

// timeout has the shape of CometBFT's own type, which has no name that we can use.
type timeout = struct {
	Duration time.Duration       `json:"duration"`
	Height   int64               `json:"height"`
	Round    int32               `json:"round"`
	Step     comet.RoundStepType `json:"step"`
}

// waiting is a timeout that consensus has asked for.
type waiting struct {
	timeout
	began time.Time
}

// ticker takes the place of CometBFT's. Like that one, it keeps only the latest wait. But it asks anew when that should end, whenever there is news.
type ticker[T ~timeout] struct {
	starting func()
	end      func(waiting) Ending
	news     chan struct{}
	ends     chan T
	stop     context.CancelFunc

	mu     sync.Mutex
	latest waiting
}

// newTicker is given a method of CometBFT's own ticker, from which the compiler learns the type's name.
func newTicker[T ~timeout](_ func(T), news chan struct{}, starting func(), end func(waiting) Ending) *ticker[T] {
	return &ticker[T]{starting: starting, end: end, news: news, ends: make(chan T), stop: func() {}}
}

func (t *ticker[T]) Start() error {
	t.starting()
	ctx, stop := context.WithCancel(context.Background())
	t.stop = stop
	go t.run(ctx)
	return nil
}

func (t *ticker[T]) Stop() error {
	t.stop()
	return nil
}

func (*ticker[T]) SetLogger(cmtlog.Logger) {}

func (t *ticker[T]) Chan() <-chan T { return t.ends }

func (t *ticker[T]) ScheduleTimeout(wanted T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if a, b := timeout(wanted), t.latest; cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Round, b.Round), cmp.Compare(a.Step, b.Step)) > 0 {
		t.latest = waiting{a, time.Now()}
		wait.Ring(t.news)
	}
}

func (t *ticker[T]) run(ctx context.Context) {
	var ended timeout
	var due <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.news:
		case <-due:
		}
		t.mu.Lock()
		w, asked := t.latest, time.Now()
		t.mu.Unlock()
		end := t.end(w)
		w.Step, due = end.Step, nil
		if end.Step == 0 || w.timeout == ended {
			continue
		}
		if end.At.After(asked) {
			due = time.After(time.Until(end.At))
			continue
		}
		select {
		case t.ends <- T(w.timeout):
			ended = w.timeout
		case <-ctx.Done():
		}
	}
}
