package hugepages

import (
	"bytes"
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"changeover/internal/wait"
)

const (
	// large is of live objects. In a smaller heap, huge pages would mostly waste memory.
	large = 400 << 20
	// step is small, because Go clears the whole of an allocation if any of it was in use before.
	step = 32 << 20
)

// OnceLarge waits for the heap to be large, and then asks that it grow in huge pages, up to limit bytes.
// It does nothing unless the system gives them on request: otherwise it gives them unasked, or not at all.
func OnceLarge(ctx context.Context, limit int64) {
	policy, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	var machine unix.Sysinfo_t
	if !bytes.Contains(policy, []byte("[madvise]")) || unix.Sysinfo(&machine) != nil {
		return
	}
	limit = min(limit, int64(machine.Totalram)*int64(machine.Unit)/2)
	for wait.Sleep(ctx, 100*time.Millisecond) {
		if read("/gc/heap/live:bytes") > large {
			advise(limit - read("/memory/classes/total:bytes") + read("/memory/classes/heap/released:bytes"))
			debug.FreeOSMemory()
			return
		}
	}
}

func read(metric string) int64 {
	samples := []metrics.Sample{{Name: metric}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// advise has Go map the next bytes of its heap now, since advice holds only for what is mapped.
// They are never touched, so they take no memory, and Go uses the same addresses again.
func advise(bytes int64) {
	var held [][]byte
	for ; bytes >= step; bytes -= step {
		room := make([]byte, step)
		_ = unix.Madvise(room, unix.MADV_HUGEPAGE) // it is only advice
		held = append(held, room)
	}
	runtime.KeepAlive(held)
}
