package node

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"changeover/internal/hugepages"
	"changeover/internal/wait"
)

// tuneMemory lasts until it has nothing more to set, or ctx ends.
func (n *node) tuneMemory(ctx context.Context) {
	if n.config.Store == ChunkedStore {
		const forTheRest = 1400 << 20
		asked := debug.SetMemoryLimit(-1) // GOMEMLIMIT is a ceiling, and no reason to use more
		limit := min(asked, forTheRest+5*n.config.storeOptions().MemoryBytes/2)
		debug.SetMemoryLimit(limit)
		collectLessOften()
		hugepages.OnceLarge(ctx, limit)
		return
	}
	// Until the first block, stock IAVL has the whole of the genesis state in memory.
	for wait.Sleep(ctx, time.Second) {
		if f := n.following.Load(); f != nil && f.app.progress().Height >= n.genesis.InitialHeight {
			debug.FreeOSMemory()
			collectLessOften()
			return
		}
	}
}

// collectLessOften spends memory on time, unless the operator has chosen: at Go's
// default, a third of a node's CPU goes on marking the store's cache.
func collectLessOften() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
}
