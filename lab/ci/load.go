package main

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// crowdedAbove is the share of the cores' time above which no further job starts.
const crowdedAbove = 0.8

// watchLoad returns a function that says whether this process's cores were crowded in the last second, by anyone.
// Work at a low priority does not count, since it gives way. Where there is no /proc, they never are.
func watchLoad(ctx context.Context) func() bool {
	var crowded atomic.Bool
	go func() {
		busyBefore, allBefore := cpuSeconds()
		for tick := time.Tick(time.Second); ; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			busy, all := cpuSeconds()
			crowded.Store(busy-busyBefore > crowdedAbove*(all-allBefore))
			busyBefore, allBefore = busy, all
		}
	}()
	return crowded.Load
}

func cpuSeconds() (busy, all float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	self, err := proc.Self()
	if err != nil {
		return 0, 0
	}
	status, _ := self.NewStatus()
	machine, _ := proc.Stat()
	for _, core := range status.CpusAllowedList {
		c := machine.CPU[int64(core)]
		used := c.User + c.System + c.IRQ + c.SoftIRQ + c.Steal
		busy, all = busy+used, all+used+c.Nice+c.Idle+c.Iowait
	}
	return busy, all
}
