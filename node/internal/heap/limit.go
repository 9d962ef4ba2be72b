package heap

import (
	"context"
	"runtime/debug"

	"example.org/changeover/internal/standard/memory"
	"example.org/changeover/internal/wait"
)

// softLimit is below what the manual gives the process. Go counts none of the program's own pages, and passes its limit while it collects.
func softLimit(storeBytes int64) int64 {
	const forTheRest, program = 1400 << 20, 128 << 20
	process := forTheRest + 5*storeBytes/2
	return process - program - process/20
}

// limits bound Go's memory limit. The least is what the manual asks for. With a large state what is live can fill most of that,
// and collecting then takes a third of the CPU. So a node borrows more from a machine that has it to spare.
type limits struct{ least, most, machine int64 }

// newLimits takes the operator's GOMEMLIMIT for a ceiling, and no reason to use more.
func newLimits(least, machine, asked int64) limits {
	return limits{min(least, asked), min(max(least, machine*3/4), 5*least/2, asked), machine}
}

// allowed leaves a quarter of the machine to others. So what has been borrowed is given back if they need it.
func (l limits) allowed(held, available int64) int64 {
	return max(l.least, min(l.most, held+available-l.machine/4))
}

// due leaves as much room for garbage as a busy node's GOGC would.
func (l limits) due(live, allowed int64) int64 {
	return max(l.least, min(allowed, live+live*busyPercent/100+busyRoom))
}

// forCaches is for a state that is much larger than the store's own memory. Room for garbage comes first.
func (l limits) forCaches(allowed, storeBytes, stateBytes int64) int64 {
	return max(0, min((allowed-3*l.least/2)/4, stateBytes-2*storeBytes))
}

// follow lasts until ctx ends.
func (l limits) follow(ctx context.Context, storeBytes int64, stateBytes func() int64) {
	for set := l.least; l.most > l.least && wait.Sleep(ctx, sampleEvery); {
		allowed := l.allowed(memory.Held(), memory.Available())
		memory.ForCaches.Store(l.forCaches(allowed, storeBytes, stateBytes()))
		if due := l.due(memory.LiveHeap(), allowed); 32*max(due-set, set-due) > set { // each change stops the world
			set = due
			debug.SetMemoryLimit(set)
		}
	}
}
