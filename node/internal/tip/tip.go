// Package tip is the node's one view of where the chain is. Parts read a [Snapshot], and hear of each commit.
package tip

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/node/internal/catchup"
)

// Block is one that the node has committed. Its times are known only if this process executed it.
type Block struct {
	Height int64
	Time   time.Time
	// Committed is by this machine's steady clock, which no skew affects.
	Committed time.Time
}

// Tip is safe for concurrent use.
type Tip struct {
	moving sync.Mutex
	last   atomic.Pointer[position]
	judge  atomic.Pointer[judge] // nil until CometBFT is built
	clock  catchup.Clock

	bystander atomic.Bool
}

// A position is how far the node itself has come. It is replaced, and never changed.
type position struct {
	Block
	agreed int64 // no block above it is vouched for
	signed int64 // the last that was vouched for by signatures on its outcome
	begun  int64 // the last block that the application was given, unless it refused that
	ended  int64 // the last that it has executed
	halted bool

	next, nextVouched chan struct{}
}

// New begins at the height of the state that the node has opened.
func New(height int64) *Tip {
	t := &Tip{}
	t.last.Store(&position{Block: Block{Height: height}, agreed: math.MaxInt64, next: make(chan struct{}), nextVouched: make(chan struct{})})
	return t
}

func (t *Tip) move(change func(*position)) {
	t.moving.Lock()
	defer t.moving.Unlock()
	old := t.last.Load()
	now := *old
	if change(&now); now.vouched() != old.vouched() {
		now.nextVouched = make(chan struct{})
		defer close(old.nextVouched)
	}
	if now.next != old.next {
		defer close(old.next)
	}
	t.last.Store(&now)
}

// Commit announces a block, once the application has committed it.
func (t *Tip) Commit(block Block) {
	t.move(func(p *position) { p.Block, p.next = block, make(chan struct{}) })
}

// Last is the last block that was committed. It costs less than [Tip.Now], and says nothing of the rest of the chain.
func (t *Tip) Last() Block { return t.last.Load().Block }

// Next is closed at the next commit. Call it before reading what that commit would change.
func (t *Tip) Next() <-chan struct{} { return t.last.Load().next }

// Await returns once the node has committed a height, or with ctx's error.
func (t *Tip) Await(ctx context.Context, height int64) error {
	for {
		last := t.last.Load()
		if last.Height >= height {
			return nil
		}
		select {
		case <-last.next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ValidatorsTime is the time by the validators' clocks, as far as the node knows.
func (t *Tip) ValidatorsTime() time.Time { return t.clock.Now() }
