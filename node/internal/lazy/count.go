package lazy

import (
	"context"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/wait"
)

// A Count is of work that is under way. Unlike a [sync.WaitGroup], it may be entered while it is awaited. The zero value is ready for use.
type Count struct{ underway atomic.Int64 }

// Enter comes before a piece of work.
func (c *Count) Enter() { c.underway.Add(1) }

// Leave comes after it.
func (c *Count) Leave() { c.underway.Add(-1) }

// Await returns once it has seen none under way, or ctx has ended.
func (c *Count) Await(ctx context.Context) {
	for c.underway.Load() > 0 && wait.Sleep(ctx, 2*time.Millisecond) {
		continue
	}
}
