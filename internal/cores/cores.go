// Package cores asks Linux how long the process waits for one.
package cores

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	threads     = "/proc/self/task"
	sampleEvery = 2 * time.Second
)

var waiting atomic.Uint64 // a float's bits

// Watch measures until ctx ends. A process needs only one.
func Watch(ctx context.Context) {
	for before := read(threads); wait.Sleep(ctx, sampleEvery); {
		now := read(threads)
		waiting.Store(math.Float64bits(now.waitingSince(before)))
		before = now
	}
}

// Waiting is how long the process's threads have lately been ready to run, for each second that they ran.
// It is 0 without [Watch], and where the system does not tell.
func Waiting() float64 { return math.Float64frombits(waiting.Load()) }

// times are in nanoseconds.
type times struct{ ran, waited int64 }

func read(dir string) (sum times) {
	entries, _ := os.ReadDir(dir)
	for _, thread := range entries {
		var t times
		text, _ := os.ReadFile(filepath.Join(dir, thread.Name(), "schedstat"))
		_, _ = fmt.Sscan(string(text), &t.ran, &t.waited)
		sum = times{sum.ran + t.ran, sum.waited + t.waited}
	}
	return sum
}

// waitingSince allows that a thread which has ended takes its times with it.
func (t times) waitingSince(before times) float64 {
	if t.ran <= before.ran || t.waited <= before.waited {
		return 0
	}
	return float64(t.waited-before.waited) / float64(t.ran-before.ran)
}
