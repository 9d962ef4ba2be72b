package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

func TestManyRoutesHoldNoMoreEventsThanOne(t *testing.T) {
	chain, err := ibcclient.Dial("alder-1", "127.0.0.1:1")
	require.NoError(t, err)
	options := Options{Memories: map[string]*Memory{chain.ID(): NewMemory()}}
	large := packet{ack: make([]byte, largestEvent)}
	learnt := map[eventKey]*eventCache{}
	for route := range 64 {
		cache := newEventCache(chain, options)
		for sequence := range uint64(50) {
			key := eventKey{end: fmt.Sprint("channel-", route), sequence: sequence}
			cache.learn(map[eventKey]packet{key: large})
			learnt[key] = cache
		}
	}
	held := 0
	for key, cache := range learnt {
		held += cache.entry(key).size()
	}
	require.Equal(t, cachedBytes, held)
}

// An endpoint may say that a message fails whenever it has its turn, and turns come round at a steady pace.
func TestRetriesKeepNoSteadyPace(t *testing.T) {
	m, key := NewMemory(), eventKey{}
	var waits []time.Duration
	for range 100 {
		m.forget(key)
		waits = append(waits, time.Until(m.entry(key).usableAt))
	}
	require.LessOrEqual(t, slices.Max(waits), longestDisgrace)
	require.Greater(t, slices.Max(waits[20:])-slices.Min(waits[20:]), longestDisgrace/4)
}
