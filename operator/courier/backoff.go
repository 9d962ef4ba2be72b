package courier

import (
	"context"
	"errors"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/internal/wait"
)

const (
	stepTimeout  = 90 * time.Second
	firstRetry   = 100 * time.Millisecond
	slowestRetry = 3 * time.Second
	// mostRaces is how often a courier can lose to a rival in a row: once for each step from the
	// launch's proof to that of the newest set. A lost race looks like any other refusal.
	mostRaces = 6
)

// backoff counts a task's failures in a row.
type backoff int

// note counts the outcome of an attempt, and says whether it is worth reporting.
func (s *backoff) note(ctx context.Context, err error) bool {
	if errors.Is(err, relay.ErrPutOff) { // no attempt was made, so the last one stands
		return false
	}
	if err == nil {
		*s = 0
		return ctx.Err() == nil
	}
	*s++
	if riskOf(err).Cause == Refused {
		return ctx.Err() == nil && *s > mostRaces
	}
	return ctx.Err() == nil && *s > 1
}

// backOff does nothing after a success. After a failure it waits, longer each time, and after
// more than one it has other endpoints tried.
func (s backoff) backOff(ctx context.Context, turns *ibcclient.Turns) {
	if s == 0 {
		return
	}
	if s > 1 {
		turns.End()
	}
	wait.Sleep(ctx, min(firstRetry<<min(s-1, 10), slowestRetry))
}
