package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/machine"
)

// patience is how long a run may go with no payment committed.
const patience = 2 * time.Minute

// A block is one that had some of the run's payments, as it was when the client had read it.
type block struct {
	height int64
	seen   time.Time
	total  int              // payments committed so far
	cpu    time.Duration    // that a validator has used so far
	cores  machine.CoreTime // of the validators and the load
	waits  []time.Duration  // of its own payments
}

// ledger follows the chain, and knows which payments are committed.
type ledger struct {
	txs [][]byte
	cpu func() time.Duration

	mu      sync.Mutex
	pending map[[32]byte]int // the index of each that is not committed
	due     []time.Time      // of those offered so far
	blocks  []block
}

func newLedger(txs [][]byte, cpu func() time.Duration) *ledger {
	l := &ledger{txs: txs, cpu: cpu, pending: make(map[[32]byte]int, len(txs))}
	for i, tx := range txs {
		l.pending[sha256.Sum256(tx)] = i
	}
	return l
}

// follow has one reader fetch every block and its results from each node, as an indexer would.
func (l *ledger) follow(ctx context.Context, nodes []rpc, fail func(error)) error {
	tip, err := nodes[0].tip(ctx)
	l.blocks = []block{{height: tip, seen: time.Now(), cpu: l.cpu(), cores: machine.ReadCoreTime()}}
	for _, node := range nodes {
		go func() {
			for height := tip + 1; node.await(ctx, height) == nil; height++ {
				if err := persist(ctx, func() error { return l.read(ctx, node, height) }); err != nil {
					fail(err)
				}
			}
		}()
	}
	return err
}

func (l *ledger) read(ctx context.Context, node rpc, height int64) error {
	txs, err := node.txsOf(ctx, height)
	if err != nil {
		return err
	}
	l.note(height, txs)
	return node.fetchResults(ctx, height)
}

func (l *ledger) note(height int64, txs [][]byte) {
	b := block{height: height, seen: time.Now(), cpu: l.cpu(), cores: machine.ReadCoreTime()}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, tx := range txs {
		hash := sha256.Sum256(tx)
		if i, ours := l.pending[hash]; ours {
			b.waits = append(b.waits, b.seen.Sub(l.due[i]))
			delete(l.pending, hash)
		}
	}
	if b.total = len(l.txs) - len(l.pending); len(b.waits) > 0 {
		l.blocks = append(l.blocks, b)
	}
}

// offered notes when the next payment fell due.
func (l *ledger) offered(due time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.due = append(l.due, due)
}

func (l *ledger) isCommitted(tx []byte) bool {
	hash := sha256.Sum256(tx)
	l.mu.Lock()
	defer l.mu.Unlock()
	_, pending := l.pending[hash]
	return !pending
}

func (l *ledger) history() []block {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.blocks)
}

func (l *ledger) last() block {
	blocks := l.history()
	return blocks[len(blocks)-1]
}

func (l *ledger) height() int64 { return l.last().height }

// rate is that of the last few blocks.
func (l *ledger) rate() float64 {
	blocks := l.history()
	if len(blocks) < 2 {
		return 1
	}
	return span(blocks[max(0, len(blocks)-5):]).rate()
}

// timeUntil guesses when a share of the payments will have been committed.
func (l *ledger) timeUntil(share float64) time.Duration {
	return time.Duration((share*float64(len(l.txs)) - float64(l.last().total)) / l.rate() * float64(time.Second))
}

// await returns when a share of the payments has been committed.
func (l *ledger) await(ctx context.Context, share float64) error {
	for {
		switch last := l.last(); {
		case float64(last.total) >= share*float64(len(l.txs)):
			return nil
		case time.Since(last.seen) > patience:
			return fmt.Errorf("%d of %d payments were committed, and then none for %s", last.total, len(l.txs), patience)
		case !wait.Sleep(ctx, pollEvery):
			return context.Cause(ctx)
		}
	}
}
