// Package tip is the node's one view of where the chain is. Parts read a [Snapshot], and hear of each commit.
package tip

import (
	"context"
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
	last  atomic.Pointer[commit]
	judge atomic.Pointer[judge] // nil until CometBFT is built
	clock catchup.Clock
}

type commit struct {
	Block
	superseded chan struct{}
}

// New begins at the height of the state that the node has opened.
func New(height int64) *Tip {
	t := &Tip{}
	t.last.Store(&commit{Block{Height: height}, make(chan struct{})})
	return t
}

// Commit announces a block, once the application has committed it.
func (t *Tip) Commit(block Block) {
	close(t.last.Swap(&commit{block, make(chan struct{})}).superseded)
}

// Last is the last block that was committed. It costs less than [Tip.Now], and says nothing of the rest of the chain.
func (t *Tip) Last() Block { return t.last.Load().Block }

// Next is closed at the next commit. Call it before reading what that commit would change.
func (t *Tip) Next() <-chan struct{} { return t.last.Load().superseded }

// Await returns once the node has committed a height, or with ctx's error.
func (t *Tip) Await(ctx context.Context, height int64) error {
	for {
		last := t.last.Load()
		if last.Height >= height {
			return nil
		}
		select {
		case <-last.superseded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ValidatorsTime is the time by the validators' clocks, as far as the node knows.
func (t *Tip) ValidatorsTime() time.Time { return t.clock.Now() }
