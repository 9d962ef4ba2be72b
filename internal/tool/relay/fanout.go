package relay

import (
	"context"
	"sync"
	"time"

	"example.org/changeover/internal/ibcclient"
)

const (
	// parallelRequests is how many go at once to an endpoint that is near, or busy.
	parallelRequests = 32
	// mostRequests make 1,280 a second at a round trip of 100 ms, which is twice what a stock chain can run of the messages that they serve.
	mostRequests = 128
)

// fanOut makes many requests of one chain: each message takes a proof, and each packet may take a search.
//
// It sends more at once while answers come within two round trips, and fewer otherwise. So distance does not set the pace,
// and beyond the least, the endpoint's other clients find no more than a round trip's work ahead of them.
// It is not safe for concurrent use.
type fanOut struct {
	roundTrip func() time.Duration
	least     int
	extra     int
}

func newFanOut(ctx context.Context, chain *ibcclient.Chain, least int) *fanOut {
	return &fanOut{roundTrip: func() time.Duration { return chain.RoundTrip(ctx) }, least: least}
}

// each calls request with each number below n.
func (f *fanOut) each(n int, request func(i int)) {
	took := make(chan time.Duration, mostRequests)
	for next, waiting := 0, 0; next < n || waiting > 0; waiting-- {
		for ; next < n && waiting < f.least+f.extra; next, waiting = next+1, waiting+1 {
			go func(i int) {
				began := time.Now()
				request(i)
				took <- time.Since(began)
			}(next)
		}
		switch answer, trip := <-took, f.roundTrip(); {
		case answer > 2*trip:
			f.extra = max(f.extra-1, 0)
		case answer > trip/2: // or else there was nothing to ask
			f.extra = min(f.extra+1, mostRequests-f.least)
		}
	}
}

// inParallel calls work with each number below n, a few at a time.
func inParallel(n int, work func(i int)) {
	(&fanOut{roundTrip: func() time.Duration { return 0 }, least: parallelRequests}).each(n, work)
}

// together returns once all have.
func together(work ...func()) {
	var group sync.WaitGroup
	for _, each := range work {
		group.Go(each)
	}
	group.Wait()
}
