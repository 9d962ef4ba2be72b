package node

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"changeover/internal/wait"
)

// collectLessOften spends memory on time, unless the operator has chosen: at Go's
// default, a third of a node's CPU goes on marking IAVL's cache. It waits out the
// first block, until which the whole of the genesis state is in memory.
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
}
