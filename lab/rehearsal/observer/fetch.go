package observer

import (
	"context"
	"log/slog"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	fetchTimeout  = 2 * time.Minute
	retryInterval = 20 * time.Millisecond
	// minPatience is the least that a node is given before the next is asked as well.
	// Patience doubles each time, in case it is the block that is large and not the node that is slow.
	minPatience = 500 * time.Millisecond
	// complainEvery is how many failures in a row make a line in the log.
	complainEvery = 500
)

// fetch asks the nodes that have reached a height, one after another, until one of them answers or
// ctx ends. It does not wait out a slow node before asking the next: blocks may be pruned within seconds.
func fetch[T any](ctx context.Context, c *chain, height int64, ask func(context.Context, *node) (T, error)) (answer T, from *node, ok bool) {
	type result struct {
		answer T
		from   *node
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	var untried []*node
	patience := max(minPatience, 2*c.BlockTime)
	for failures := 0; ctx.Err() == nil; {
		if len(untried) == 0 {
			if untried = c.holders(height); len(untried) == 0 {
				wait.Sleep(ctx, retryInterval)
				continue
			}
		}
		go func(n *node) {
			asking, cancel := context.WithTimeout(ctx, fetchTimeout)
			defer cancel()
			answer, err := ask(asking, n)
			select {
			case results <- result{answer, n, err}:
			case <-ctx.Done():
			}
		}(untried[0])
		untried = untried[1:]

		select {
		case r := <-results:
			if r.err == nil {
				return r.answer, r.from, true
			}
			if failures++; failures%complainEvery == 0 {
				slog.Warn("no node answers", "chain", c.ID, "height", height, "node", r.from.Name, "error", r.err)
			}
			if len(untried) == 0 {
				wait.Sleep(ctx, retryInterval)
			}
		case <-time.After(patience):
			patience = min(2*patience, fetchTimeout)
		case <-ctx.Done():
		}
	}
	return answer, nil, false
}
