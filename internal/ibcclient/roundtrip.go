package ibcclient

import (
	"context"
	"sync"
	"time"
)

// roundTripFor is how long one answer's time stands for the endpoint's distance, unless another is quicker.
const roundTripFor = time.Minute

// roundTrip is the least time that a query of an endpoint has lately taken.
type roundTrip struct {
	mu       sync.Mutex
	least    time.Duration
	measured time.Time
}

func (r *roundTrip) note(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if took <= r.least || time.Since(r.measured) > roundTripFor {
		r.least, r.measured = took, time.Now()
	}
}

// RoundTrip is the least time that a query has lately taken, of the endpoint that the context has requests go to first. It is zero if none has been answered.
func (c *Chain) RoundTrip(ctx context.Context) time.Duration {
	r := &c.toAsk(ctx)[0].roundTrip
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.least
}
