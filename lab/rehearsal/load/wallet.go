package load

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
)

const maxBackoff = time.Second

// wallet gets one account's payments into blocks, in order, without waiting for one block before
// sending the next payment.
//
// A stock node accepts a payment only if it has the one before, in its state or in its mempool, and
// gossip is not sure to have brought that. So a wallet stays with one node while it has payments
// pending. When it has to move, it goes to a node that has executed all that is saved, and offers
// it the payments again, from the oldest. Behind a gateway that drains, it offers a node that takes any order only those that failed.
//
// It has a goroutine only while it has payments, and waits for no other wallet.
type wallet struct {
	chain  *chain
	open   func(context.Context) (*signer, error)
	wake   chan struct{}
	stream stream // only the goroutine uses it

	mu       sync.Mutex
	signer   *signer // nil until opened
	unsigned []intent
	signed   []*payment // not yet taken over by the goroutine
	running  bool
}

func newWallet(c *chain, open func(context.Context) (*signer, error)) *wallet {
	wake := make(chan struct{}, 1)
	return &wallet{chain: c, open: open, wake: wake, stream: stream{chain: c, wake: wake}}
}

// offer never waits for the network, so that a payment is on record from when it is due.
func (w *wallet) offer(ctx context.Context, running *sync.WaitGroup, i intent) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unsigned = append(w.unsigned, i)
	w.signAll()
	if w.running {
		wait.Ring(w.wake)
		return
	}
	w.running = true
	running.Go(func() { w.run(ctx) })
}

func (w *wallet) signAll() {
	if w.signer == nil {
		return
	}
	for _, i := range w.unsigned {
		tx, err := w.signer.next(i)
		if err != nil {
			slog.Error("cannot sign a payment", "chain", w.chain.ID, "error", err)
			continue
		}
		w.chain.await(tx)
		w.signed = append(w.signed, tx.payment)
	}
	w.unsigned = nil
}

func (w *wallet) run(ctx context.Context) {
	if !w.ensureOpen(ctx) {
		return
	}
	for backoff := retryInterval; ; {
		seen, moved := w.chain.position()
		w.stream.dropSaved()
		if ctx.Err() != nil || !w.handOver() {
			return
		}
		wake := w.wake
		var retry <-chan time.Time // only a block can make a payment that is held overdue
		if w.stream.push(seen) {
			backoff = retryInterval
		} else {
			wake, retry, backoff = nil, time.After(backoff), min(2*backoff, maxBackoff)
		}
		select {
		case <-wake:
		case <-moved: // as it does when ctx ends
		case <-retry:
		}
		if retry != nil {
			w.stream.hindered = time.Now()
		}
	}
}

// ensureOpen reports false if ctx ends first.
func (w *wallet) ensureOpen(ctx context.Context) bool {
	for w.signer == nil { // only this goroutine sets it
		signer, err := w.open(ctx)
		w.stream.hindered = time.Now()
		if err != nil {
			slog.Warn("cannot open a wallet", "chain", w.chain.ID, "error", err)
			if !wait.Sleep(ctx, maxBackoff) {
				return false
			}
			continue
		}
		w.mu.Lock()
		w.signer = signer
		w.signAll()
		w.mu.Unlock()
	}
	return true
}

// handOver adds new payments to the stream. If that leaves it empty, the goroutine must end.
func (w *wallet) handOver() bool {
	s := &w.stream
	w.mu.Lock()
	defer w.mu.Unlock()
	s.pending, w.signed = append(s.pending, w.signed...), nil
	if w.running = len(s.pending) > 0; !w.running {
		s.pending, s.flights = nil, nil // lets go of the saved ones
	}
	return w.running
}
