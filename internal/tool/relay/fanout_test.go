package relay

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const trip = 100 * time.Millisecond

// askMany makes so many requests, a batch at a time, of an endpoint that takes so long over each, one after another. Its clock is the test's own.
func askMany(t *testing.T, requests int, each time.Duration) (roundTrips int, longestQueue time.Duration) {
	synctest.Test(t, func(*testing.T) {
		var mu sync.Mutex
		began, free := time.Now(), time.Now()
		f := &fanOut{roundTrip: func() time.Duration { return trip }, least: parallelRequests}
		for range requests / defaultMaxBatch {
			f.each(defaultMaxBatch, func(int) {
				mu.Lock()
				queue := max(time.Until(free), 0) + each
				free, longestQueue = time.Now().Add(queue), max(longestQueue, queue)
				mu.Unlock()
				time.Sleep(queue + trip)
			})
		}
		roundTrips = int(time.Since(began) / trip)
	})
	return roundTrips, longestQueue
}

func TestABatchsProofsTakeTwoRoundTripsToADistantEndpoint(t *testing.T) {
	roundTrips, _ := askMany(t, 10_000, 0)
	require.LessOrEqual(t, roundTrips, 2*10_000/defaultMaxBatch+2)
}

func TestABusyEndpointIsNotSentMoreAtOnce(t *testing.T) {
	const each = 20 * time.Millisecond
	_, longestQueue := askMany(t, 10_000, each)
	require.LessOrEqual(t, longestQueue, parallelRequests*each+trip)
}
