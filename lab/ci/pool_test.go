package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func sleeper(name string, cores, seconds float64, needs ...*job) *job {
	return &job{key: key{suite: name}, cores: cores, rank: seconds, needs: needs}
}

// starts runs jobs that take as long as their ranks, and returns the seconds at which each began. The one named "bad" fails.
func starts(ctx context.Context, cores float64, crowded func() bool, jobs ...*job) map[string][]int {
	var mu sync.Mutex
	began, zero := map[string][]int{}, time.Now()
	p := &pool{cores: cores, crowded: crowded, finished: func(*job) {}, waiting: func([]*job) {}}
	p.execute = func(_ context.Context, j *job) (r result) {
		mu.Lock()
		began[j.suite] = append(began[j.suite], int(time.Since(zero).Seconds()))
		mu.Unlock()
		time.Sleep(time.Duration(j.rank) * time.Second)
		if j.suite == "bad" {
			r.err = errors.New("exit status 1")
		}
		return r
	}
	p.run(ctx, jobs)
	return began
}

func never() bool { return false }

func TestTheLongestGoFirstAndThePoolIsNeverOverdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, map[string][]int{"long": {0}, "middling": {0}, "wider than the pool": {30}, "short": {40}},
			starts(t.Context(), 2, never, sleeper("short", 1, 1), sleeper("wider than the pool", 6, 10), sleeper("middling", 1, 20), sleeper("long", 1, 30)))
	})
}

func TestAFailureIsNotRetriedAndStopsOnlyWhatNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		next := sleeper("next", 1, 1, sleeper("bad", 1, 5))
		last := sleeper("last", 1, 1, next)
		require.Equal(t, map[string][]int{"bad": {0}, "other": {5}}, starts(t.Context(), 1, never, last, sleeper("other", 1, 1)))
		require.EqualError(t, next.err, "it needs bad")
		require.Equal(t, blocked, last.state)
	})
}

func TestOnCrowdedCoresJobsRunOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calm := time.Now().Add(12 * time.Second)
		require.Equal(t, map[string][]int{"a": {0}, "b": {10}, "c": {12}},
			starts(t.Context(), 8, func() bool { return time.Now().Before(calm) }, sleeper("a", 1, 10), sleeper("b", 1, 9), sleeper("c", 1, 8)))
	})
}

func TestNothingStartsAfterAnInterruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		late := sleeper("late", 1, 1)
		require.Equal(t, map[string][]int{"early": {0}}, starts(ctx, 1, never, sleeper("early", 1, 5), late))
		require.ErrorIs(t, late.err, errInterrupted)
	})
}

func TestTheTableIsRenewedOnlyByWhatPassed(t *testing.T) {
	ran := func(folder, test string, ended state, seconds float64) *job {
		return &job{key: key{"unit", folder, test}, tests: []string{fmt.Sprint("Test", test)}, state: ended, result: result{cost: cost{seconds, 1}}}
	}
	old := costs{
		{"unit", "gone", ""}: {1, 1}, {"unit", "audit", ""}: {9, 9}, {"unit", "cmd", "Renamed"}: {50, 1},
		{"unit", "e2e", "Broken"}: {50, 1}, {"unit", "review", "Shortened"}: {50, 1}, {"unit", "bench", "NotRun"}: {50, 1},
	}
	require.Equal(t, costs{
		{"unit", "cmd", "New"}:    {60, 1},
		{"unit", "e2e", "Broken"}: {50, 1}, {"unit", "e2e", "Sound"}: {7, 1},
		{"unit", "review", ""}: {5, 2}, {"unit", "bench", "NotRun"}: {50, 1},
	}, old.renewed([]*job{
		ran("audit", "", passed, 100), ran("cmd", "New", passed, 60), ran("cmd", "Quick", passed, 1),
		ran("e2e", "Broken", failed, 1), ran("e2e", "Sound", passed, 7),
		ran("review", "Shortened", passed, 4), ran("review", "Quick", passed, 1),
	}, ".."))
}

func TestOnlyWorkAtFullPriorityCrowdsTheCores(t *testing.T) {
	require.True(t, usage{user: 6, kernel: 3, all: 10}.crowdedSince(usage{}))
	require.False(t, usage{user: 5, nice: 2, kernel: 3, all: 10}.crowdedSince(usage{}))
	require.False(t, usage{}.crowdedSince(usage{}))
	if runtime.GOOS == "linux" {
		require.Positive(t, readUsage().all)
	}
}
