package statesync

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAScrubWaitsForJoinersButNotForEver(t *testing.T) {
	for serving, want := range map[time.Duration]time.Duration{0: 0, 5 * time.Minute: 5 * time.Minute, time.Hour: 15 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			began, rests := time.Now(), 0
			served := func() int64 { return 1e6 * int64(min(time.Since(began), serving)/time.Second) }
			rest := behindJoiners(t.Context(), served, func() { rests++ })
			time.Sleep(10 * time.Second)
			asked := time.Now()
			rest()
			rest()
			require.Equal(t, want, time.Since(asked))
			require.Equal(t, 2, rests)
		})
	}
}
