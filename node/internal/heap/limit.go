package heap

import (
	"context"
	"runtime/debug"

	"example.org/changeover/internal/memory"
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
	return limits{min(least, asked), min(max(least, machine/3), 5*least/2, asked), machine}
}

// due leaves as much room for garbage as a busy node's GOGC would. What it borrows leaves a quarter of the machine to others, and is given back if they need it.
func (l limits) due(live, held, available int64) int64 {
	wanted, spare := live+live*busyPercent/100+busyRoom, held+available-l.machine/4
	return max(l.least, min(l.most, wanted, spare))
}

// follow lasts until ctx ends.
func (l limits) follow(ctx context.Context) {
	for set := l.least; l.most > l.least && wait.Sleep(ctx, sampleEvery); {
		if due := l.due(memory.LiveHeap(), memory.Held(), memory.Available()); 32*max(due-set, set-due) > set { // each change stops the world
			set = due
			debug.SetMemoryLimit(set)
		}
	}
}
