package memory

import (
	"runtime/metrics"
	"sync/atomic"
)

// ForCaches is how many bytes the process's caches may have beyond their settings, since the machine can spare them for now.
// It is negative while the collector needs their room more.
var ForCaches atomic.Int64

// HugeHeap is the address of a heap that grows in huge pages, or 0.
type HugeHeap uintptr

// LiveHeap is what the last collection found in use.
func LiveHeap() int64 { return read("/gc/heap/live:bytes") }

// Held is what Go has of the system's memory, and so what its limit counts.
func Held() int64 {
	return read("/memory/classes/total:bytes") - read("/memory/classes/heap/released:bytes")
}

// Allocated is all that the process has taken from the heap since it started.
func Allocated() int64 { return read("/gc/heap/allocs:bytes") }

func read(metric string) int64 {
	samples := []metrics.Sample{{Name: metric}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
