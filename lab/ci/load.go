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
		before := readUsage()
		for tick := time.Tick(time.Second); ; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			now := readUsage()
			crowded.Store(now.crowdedSince(before))
			before = now
		}
	}()
	return crowded.Load
}

// usage is how the cores have spent their seconds.
type usage struct{ user, nice, kernel, all float64 }

// crowdedSince shares the kernel's time between the two priorities, as they shared the rest.
func (u usage) crowdedSince(before usage) bool {
	user, nice := u.user-before.user, u.nice-before.nice
	return user > 0 && user+(u.kernel-before.kernel)*user/(user+nice) > crowdedAbove*(u.all-before.all)
}

func readUsage() (u usage) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return u
	}
	self, err := proc.Self()
	if err != nil {
		return u
	}
	status, _ := self.NewStatus()
	machine, _ := proc.Stat()
	for _, core := range status.CpusAllowedList {
		c := machine.CPU[int64(core)]
		kernel := c.System + c.IRQ + c.SoftIRQ + c.Steal
		u = usage{u.user + c.User, u.nice + c.Nice, u.kernel + kernel, u.all + c.User + c.Nice + kernel + c.Idle + c.Iowait}
	}
	return u
}
