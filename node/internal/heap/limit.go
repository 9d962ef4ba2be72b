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
type limits struct{ least, most, utmost, machine int64 }

// newLimits takes the operator's GOMEMLIMIT for a ceiling, and no reason to use more.
func newLimits(least, machine, asked int64) limits {
	within := func(bytes int64) int64 { return min(max(least, bytes), 5*least/2, asked) }
	return limits{min(least, asked), within(machine * 3 / 4), within(machine - slack(machine)), machine}
}

// slack is left to the kernel, to the cache of files and to others, however short of room the collector is.
func slack(machine int64) int64 {
	return max(machine/8, 1280<<20)
}

// allowed leaves a quarter of the machine to others. So what has been borrowed is given back if they need it.
func (l limits) allowed(held, available int64) int64 {
	return max(l.least, min(l.most, held+available-l.machine/4))
}

// due leaves as much room for garbage as a busy node's GOGC would.
func (l limits) due(live, allowed int64) int64 {
	return max(l.least, min(allowed, live+live*busyPercent/100+busyRoom))
}

// inNeed is the limit for a heap that is over half live. A collection's cost grows without bound as its room shrinks, and it shrinks
// just when the node is overloaded and has a backlog. So that may take from the quarter that is otherwise left to others.
func (l limits) inNeed(live, held, available int64) int64 {
	return min(2*live, l.utmost, held+available-slack(l.machine))
}

// owed is what the store is asked to give back, after a collection that found so much live. A miss of its cache costs
// less than the collections that it saves once two thirds of the limit are live. See journal/store-room-to-collect.md.
func owed(before, live, limit, storeBytes int64) int64 {
	return min(max(0, before+(live-limit*2/3)/2), storeBytes/2)
}

// forCaches is for a state that is much larger than the store's own memory. Room for garbage comes first.
func (l limits) forCaches(allowed, storeBytes, stateBytes int64) int64 {
	return max(0, min((allowed-3*l.least/2)/4, stateBytes-2*storeBytes))
}

// follow lasts until ctx ends.
func (l limits) follow(ctx context.Context, storeBytes int64, stateBytes func() int64) {
	var live, debt int64
	for set := l.least; wait.Sleep(ctx, sampleEvery); {
		held, available, before := memory.Held(), memory.Available(), live
		live = memory.LiveHeap()
		allowed := l.allowed(held, available)
		if due := max(l.due(live, allowed), l.inNeed(live, held, available)); 32*max(due-set, set-due) > set { // each change stops the world
			set = due
			debug.SetMemoryLimit(set)
		}
		if live != before { // so there has been a collection
			debt = owed(debt, live, set, storeBytes)
		}
		memory.ForCaches.Store(l.forCaches(allowed, storeBytes, stateBytes()) - debt)
	}
}
