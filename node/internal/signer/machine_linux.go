package signer

import (
	"time"

	"golang.org/x/sys/unix"
)

func thisMachine() Machine {
	const sharedMemory = "/dev/shm"
	m := Machine{Clock: func() (time.Time, time.Duration) {
		var up unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // or the machine seems to have just booted
		return time.Now().Round(0), time.Duration(up.Nano())
	}}
	var folder unix.Statfs_t
	if unix.Statfs(sharedMemory, &folder) == nil && folder.Type == unix.TMPFS_MAGIC {
		m.Memory = sharedMemory
	}
	return m
}
