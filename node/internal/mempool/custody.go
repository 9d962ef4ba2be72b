package mempool

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"cosmossdk.io/log"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool/custody"
)

const (
	custodyBytes = 256 << 20
	// lazySync is how soon the log is synced if no answer waits for that.
	lazySync = time.Second
	// While a crowd of clients waits for receipts, syncs and requests are so far apart. Each costs far more than what is in it.
	gatherFor, crowd = 10 * time.Millisecond, 4
)

var errLetGo = errors.New("it is no longer valid")

// holdings is a [custody.Book] with its lock, its log, and those who wait for either.
type holdings struct {
	file *txFile // only write uses it
	// urgent wakes the writer, and wanting the seeker of receipts.
	urgent, wanting chan struct{}
	// clients is how many are waiting for a receipt.
	clients atomic.Int64

	mu   sync.Mutex // guards the entries too
	book *custody.Book
	// news is closed when its entry is saved, has a receipt, or leaves.
	news map[*custody.Entry]chan struct{}
}

func openHoldings(dir string, maxTxs int, now custody.Moment) (*holdings, error) {
	file, left, err := openTxFile(dir)
	book := custody.New(custody.Size{Txs: maxTxs, Bytes: custodyBytes})
	for _, r := range left {
		book.Restore(r.tx, r.stage, now)
	}
	return &holdings{file: file, urgent: make(chan struct{}, 1), wanting: make(chan struct{}, 1), book: book, news: map[*custody.Entry]chan struct{}{}}, err
}

func (h *holdings) locked(do func(*custody.Book)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do(h.book)
}

// change is for what may end an entry.
func (h *holdings) change(e *custody.Entry, do func(*custody.Book)) {
	h.locked(func(b *custody.Book) {
		if do(b); e.Stage() >= custody.Spent {
			h.wake(e)
		}
	})
}

// wake and newsOf are called under the lock.
func (h *holdings) wake(e *custody.Entry) {
	if news := h.news[e]; news != nil {
		close(news)
		delete(h.news, e)
	}
}

func (h *holdings) newsOf(e *custody.Entry) <-chan struct{} {
	news := h.news[e]
	if news == nil {
		news = make(chan struct{})
	}
	if e.Stage() < custody.Spent { // or else there will be none
		h.news[e] = news
	}
	return news
}

// ask is [custody.Book.Ask].
func (h *holdings) ask(tx cmttypes.Tx, key cmttypes.TxKey, stage custody.Stage, after []*custody.Entry, now custody.Moment) (e *custody.Entry) {
	if h.locked(func(b *custody.Book) { e = b.Ask(tx, key, stage, after, now) }); e != nil {
		wait.Ring(h.wanting)
		wait.Ring(h.urgent)
	}
	return e
}

// list returns the entries that fit, oldest first. fits is called under the lock.
func (h *holdings) list(fits func(*custody.Entry) bool) (entries []*custody.Entry) {
	h.locked(func(b *custody.Book) { entries = b.List(fits) })
	return entries
}

// find returns nil unless there is such an entry, and it fits.
func (h *holdings) find(key cmttypes.TxKey, fits func(*custody.Entry) bool) *custody.Entry {
	h.mu.Lock()
	defer h.mu.Unlock()
	if e := h.book.Get(key); e != nil && fits(e) {
		return e
	}
	return nil
}

func anyEntry(*custody.Entry) bool { return true }

func isPromised(e *custody.Entry) bool { return e.Stage().Promised() }

func (h *holdings) has(key cmttypes.TxKey) bool { return h.find(key, anyEntry) != nil }

func (h *holdings) owes(key cmttypes.TxKey) bool {
	return h.find(key, func(e *custody.Entry) bool { return isPromised(e) && refusalOf(e) == nil }) != nil
}

// isDropped is false of nil.
func (h *holdings) isDropped(e *custody.Entry) (dropped bool) {
	h.locked(func(*custody.Book) { dropped = e != nil && e.Stage() == custody.Dropped })
	return dropped
}

// refusalOf returns nil if a transaction will be offered to the backend again, and was not refused the last time.
func (h *holdings) refusalOf(key cmttypes.TxKey) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if e := h.book.Get(key); e != nil {
		return refusalOf(e)
	}
	return errLetGo
}

func refusalOf(e *custody.Entry) error {
	lasted, cause := e.Refusal()
	if errors.Is(cause, ErrSeen) && lasted <= custody.LongestRest { // which a backend may say until it hears of the block
		return nil
	}
	return cause
}

// unsafeAmong returns what to wait for next, of an entry and those before it, or nil if its client may have code 0.
func (h *holdings) unsafeAmong(last *custody.Entry, need custody.Receipt) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if awaited := last.Awaited(need); awaited != nil {
		return h.newsOf(awaited)
	}
	return nil
}

// awaitDurable is false if an entry leaves first, or ctx ends.
func (h *holdings) awaitDurable(ctx context.Context, e *custody.Entry) (durable bool) {
	for {
		var news <-chan struct{}
		h.locked(func(*custody.Book) {
			if durable = isPromised(e) && e.Durable(); isPromised(e) && !durable {
				news = h.newsOf(e)
			}
		})
		if news == nil {
			return durable
		}
		wait.Ring(h.urgent)
		select {
		case <-news:
		case <-ctx.Done():
			return false
		}
	}
}

// write syncs the log until ctx ends, and once more. All that comes during one sync shares the next.
func (h *holdings) write(ctx context.Context, logger log.Logger) {
	defer h.file.close()
	for failing := false; ; {
		last := ctx.Err() != nil
		err := h.sync()
		if err != nil && !failing {
			logger.Error("Cannot write the log of accepted transactions, so broadcasts wait for their blocks", "err", err)
		}
		if failing = err != nil; last {
			return
		}
		h.gather()
		urgent := h.urgent
		if failing {
			urgent = nil
		}
		select {
		case <-urgent:
		case <-time.After(lazySync):
		case <-ctx.Done():
		}
	}
}

// gather holds up no client that sends one transaction at a time to a quiet node.
func (h *holdings) gather() {
	if h.clients.Load() >= crowd {
		time.Sleep(gatherFor)
	}
}

func (h *holdings) sync() error {
	var unsaved []custody.Record
	var replaced cmttypes.Txs
	write := h.file.append
	h.locked(func(b *custody.Book) {
		whole := h.file.needsRewrite(b.Bytes())
		if unsaved, replaced = b.Unsaved(whole), b.Replaced(); whole {
			write, replaced = h.file.rewrite, nil
		}
	})
	records := make([]record, len(unsaved))
	for i, r := range unsaved {
		records[i] = record{r.Entry.Tx, r.Stage}
	}
	if err := write(records); err != nil {
		return err // and the next is a rewrite
	}
	if err := h.file.append(recordsOf(replaced, custody.Dropped)); err != nil { // by itself, or a torn write could keep neither of the two
		return err
	}
	h.locked(func(*custody.Book) {
		for _, r := range unsaved {
			r.Saved()
			h.wake(r.Entry)
		}
	})
	return nil
}
