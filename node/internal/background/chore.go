package background

import (
	"context"
	"time"

	"example.org/changeover/internal/wait"
)

// Chore runs work that nobody waits for, such as a scrub, which calls rest after every few milliseconds.
// It gets a twelfth of the cores, and at most a third of one. While a block runs, it gets next to nothing.
func Chore(ctx context.Context, work func(rest func())) {
	const longestRest = 100 * time.Millisecond // a slow disk has left the cores idle already
	turn := Turn{Client: chores}
	defer turn.End()
	rests, began := max(2, 12/cores.count-1), time.Now()
	work(func() {
		turn.End()
		ended := time.Now()
		wait.Sleep(ctx, min(time.Duration(rests)*ended.Sub(began), longestRest))
		for cores.blocks.Load() > 0 && time.Since(ended) < longestRest && wait.Sleep(ctx, slice) {
			continue
		}
		_ = turn.Take(ctx) // the work sees for itself that ctx has ended
		began = time.Now()
	})
}
