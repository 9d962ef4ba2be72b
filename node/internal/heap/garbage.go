package heap

import (
	"context"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/standard/memory"
	"example.org/changeover/internal/wait"
)

const (
	// A collection costs in proportion to what is live, and so does the room that a percentage leaves. So if the percentage
	// follows the rate of allocation, collecting takes a steady share of a core. It is about a seventieth at this many bytes a second for each percent.
	ratePerPercent = 120e3
	// At Go's default of 100, a third of a busy node's CPU goes on marking the store's cache.
	idlePercent, busyPercent = 80, 200
	// busyRoom is what a busy node has besides, which counts while its heap is small.
	busyRoom = 256 << 20

	sampleEvery = 500 * time.Millisecond
	// fading is how much of the rate is left after a sample with no allocation.
	fading = 0.9
)

// followLoad leaves room for garbage as the node makes it, until ctx ends, unless the operator has chosen.
// While filling is set, only the memory limit brings a collection.
func followLoad(ctx context.Context, filling *atomic.Bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	set, rate := 100, 100*ratePerPercent
	debug.SetGCPercent(set)
	for before, then := memory.Allocated(), time.Now(); wait.Sleep(ctx, sampleEvery); before, then = memory.Allocated(), time.Now() {
		rate = fading*rate + (1-fading)*float64(memory.Allocated()-before)/time.Since(then).Seconds()
		due := percent(rate, memory.LiveHeap())
		if filling.Load() {
			due = -1
		}
		if 8*max(due-set, set-due) > max(0, set) { // each change stops the world
			set = due
			debug.SetGCPercent(set)
		}
	}
}

func percent(rate float64, live int64) int {
	return int(min(max(idlePercent, rate/ratePerPercent), busyPercent+100*busyRoom/float64(max(1, live))))
}
