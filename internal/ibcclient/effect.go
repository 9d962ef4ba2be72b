package ibcclient

import (
	"context"
	"errors"
	"sync"
	"time"
)

// Effect reads from a chain's newest state whether all that a transaction was to do has been done.
type Effect func(context.Context) bool

type effectKey struct{}

// WithEffect has an [Account] confirm each transaction under the context from state: its sequence is used, and its effect shows.
// The receipt then has no events, and its height may be a later one. To write a large transaction's events costs a stock node more than to run it.
func WithEffect(ctx context.Context, effect Effect) context.Context {
	return context.WithValue(ctx, effectKey{}, effect)
}

var errSequenceUnused = errors.New("its sequence has not been used")

// shortcut tells what became of a transaction without the index. If it returns neither a receipt nor an error, only the index can tell.
type shortcut func(context.Context) (*Receipt, error)

// byEffect is nil if the context has no effect, or wants one endpoint's word, which a shared reading is not.
func (a *Account) byEffect(ctx context.Context, sequence uint64) shortcut {
	effect, _ := ctx.Value(effectKey{}).(Effect)
	if _, chosen := a.chain.Chosen(ctx); effect == nil || chosen {
		return nil
	}
	return func(ctx context.Context) (*Receipt, error) {
		next, known := a.polledSequence(ctx)
		switch {
		case known && next <= sequence:
			return nil, errSequenceUnused
		case !known || !effect(ctx):
			return nil, nil
		}
		height, _ := a.chain.polledHeight(ctx) // it is only for the log
		return &Receipt{Height: height}, nil
	}
}

// sequencePoll is an account's sequence in the newest state, read once for all its transactions that wait.
type sequencePoll struct {
	sync.Mutex
	next     uint64
	known    bool
	answered time.Time
}

func (a *Account) polledSequence(ctx context.Context) (next uint64, known bool) {
	a.poll.Lock()
	defer a.poll.Unlock()
	if time.Since(a.poll.answered) >= pollInterval {
		info, err := a.info(ctx)
		if a.poll.known, a.poll.answered = err == nil, time.Now(); err == nil {
			a.poll.next = info.Sequence
		}
	}
	return a.poll.next, a.poll.known
}
