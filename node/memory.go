package node

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"changeover/internal/wait"
)

// collectLessOften spends memory on time, unless the operator has chosen: at Go's
// default, a third of a node's CPU goes on marking the store's cache. It waits out the
// first block, until which stock IAVL has the whole of the genesis state in memory.
func (f *follower) collectLessOften(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	for f.app.progress().Height < f.genesis.InitialHeight {
		if !wait.Sleep(ctx, time.Second) {
			return
		}
	}
	debug.FreeOSMemory()
	debug.SetGCPercent(200)
	if f.config.Store == ChunkedStore {
		const forTheRest = 1 << 30
		asked := debug.SetMemoryLimit(-1) // GOMEMLIMIT is a ceiling, and no reason to use more
		debug.SetMemoryLimit(min(asked, forTheRest+5*f.config.storeOptions().MemoryBytes/2))
	}
}
