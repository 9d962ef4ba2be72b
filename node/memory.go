package node

import (
	"context"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"example.org/changeover/internal/memory"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/home"
)

// largeHeap is of live objects. In a smaller heap, huge pages would mostly waste memory.
const largeHeap = 400 << 20

// tuneMemory lasts until it has nothing more to set, or ctx ends.
func (n *node) tuneMemory(ctx context.Context) {
	if n.Settings.Store == home.ChunkedStore {
		const forTheRest = 1400 << 20
		asked := debug.SetMemoryLimit(-1) // GOMEMLIMIT is a ceiling, and no reason to use more
		limit := min(asked, forTheRest+5*n.Settings.StoreOptions().MemoryBytes/2)
		debug.SetMemoryLimit(limit)
		collectLessOften()
		n.growHeap(ctx, limit)
		return
	}
	// Until the first block, stock IAVL has the whole of the genesis state in memory.
	for wait.Sleep(ctx, time.Second) {
		if f := n.following.Load(); f != nil && f.tip.Last().Height >= n.Genesis.InitialHeight {
			debug.FreeOSMemory()
			collectLessOften()
			return
		}
	}
}

// growHeap asks for huge pages once the heap is large, or is about to be.
//
// The first touch of a gigabyte can cost a virtual machine seconds. A node that fetches a large state had better pay that
// while it waits for the network than while it chases the tip. So until then it lets its garbage fill all that it may use.
func (n *node) growHeap(ctx context.Context, limit int64) {
	spare := memory.Total() / 2
	growsEarly := func() bool {
		return n.following.Load() == nil && n.sync.Fetched().Total > n.Settings.StoreOptions().MemoryBytes && limit <= spare
	}
	for memory.LiveHeap() < largeHeap && !growsEarly() {
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
	memory.AskForHugePages(min(limit, spare))
	if !growsEarly() || os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(-1)
	defer collectLessOften()
	for wait.Sleep(ctx, time.Second) && !slices.Contains([]nodestatus.Stage{nodestatus.Uncounted, nodestatus.Ready}, n.status().Stage) {
		continue
	}
}

// collectLessOften spends memory on time, unless the operator has chosen: at Go's
// default, a third of a node's CPU goes on marking the store's cache.
func collectLessOften() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
}
