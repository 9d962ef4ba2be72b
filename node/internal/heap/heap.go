// Package heap sets the garbage collector for a node's store.
package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/chunkdir"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/standard/memory"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
)

// largeHeap is of live objects, or of a state that load would soon bring into memory. In a smaller heap, huge pages would mostly waste memory.
const largeHeap = 400 << 20

// Tune lasts until ctx ends.
func Tune(ctx context.Context, h *home.Home, status func() nodestatus.Status) {
	go memory.MoveProgramToHugePages()
	if h.Settings.Store == home.ChunkedStore {
		least := softLimit(h.Settings.StoreMemoryBytes())
		bounds := newLimits(least, memory.Total(), debug.SetMemoryLimit(-1))
		debug.SetMemoryLimit(bounds.least)
		grow(ctx, h, bounds, status)
		return
	}
	// Until the first block, stock IAVL has the whole of the genesis state in memory.
	for wait.Sleep(ctx, time.Second) {
		if status().Height >= h.Genesis.InitialHeight {
			debug.FreeOSMemory()
			followLoad(ctx, new(atomic.Bool))
			return
		}
	}
}

// grow asks for huge pages once the heap is large, or is about to be. To ask under load would copy the heap, and give back its room for garbage.
//
// The first touch of a gigabyte can cost a virtual machine seconds. A node that fetches a large state had better pay that
// while it waits for the network than while it chases the tip. So until then it lets its garbage fill all that it may use.
func grow(ctx context.Context, h *home.Home, bounds limits, status func() nodestatus.Status) {
	var filling atomic.Bool
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { followLoad(ctx, &filling) })
	spare, storeBytes := memory.Total()/2, h.Settings.StoreMemoryBytes()
	stateBytes := func() int64 { return chunkdir.StoredBytes(h.Data.Path(datadir.Chunked)) }
	now := nodestatus.Status{Stage: nodestatus.Joining}
	growsEarly := func() bool {
		if now.Stage == nodestatus.Joining { // to which it never returns
			now = status()
		}
		return now.Stage == nodestatus.Joining && now.StateBytesTotal > storeBytes && bounds.least <= spare
	}
	for large := false; !large; {
		if !wait.Sleep(ctx, sampleEvery) {
			return
		}
		large = max(memory.LiveHeap(), stateBytes()) >= largeHeap || growsEarly()
	}
	debug.SetMemoryLimit(bounds.most) // or to map what lies beyond the limit would bring a collection at each step
	huge := memory.AskForHugePages(min(bounds.most, 3*spare/2))
	debug.SetMemoryLimit(bounds.least)
	following.Go(func() { bounds.follow(ctx, storeBytes, stateBytes) })
	following.Go(func() { touchAhead(ctx, huge) })
	if !growsEarly() {
		return
	}
	filling.Store(true)
	defer filling.Store(false)
	for wait.Sleep(ctx, time.Second) && !slices.Contains([]nodestatus.Stage{nodestatus.Uncounted, nodestatus.Ready}, status().Stage) {
		continue
	}
}

// touchAhead takes the first touch of fresh memory off the thread that executes a block. A payment on a standard node
// allocates 70 kB under the application's lock, and a virtual machine may take 2.5 µs for each that is fresh.
func touchAhead(ctx context.Context, huge memory.HugeHeap) {
	const samplesAhead = 3
	for before := memory.Allocated(); wait.Sleep(ctx, sampleEvery); {
		now := memory.Allocated()
		huge.TouchAhead(samplesAhead * (now - before))
		before = memory.Allocated()
	}
}

// Go records a stack for each 512 kB that is allocated. The SDK's stacks are deep, so that took 1.5% of a block's time.
func init() {
	const usual = 512 << 10
	if runtime.MemProfileRate == usual {
		runtime.MemProfileRate = 8 * usual
	}
}
