package process

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the timers of a crowded process may be. Go's runtime would otherwise wake every 70 µs while the process waits for a core.
const timerSlack = time.Millisecond

// startCrowded starts a process that interrupts no other when it wakes. It inherits that from
// the thread that starts it. If the kernel refuses, it runs as any other does.
func startCrowded(cmd *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if usual, err := unix.SchedGetAttr(0, 0); err == nil && usual.Policy == unix.SCHED_NORMAL {
		attr := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: usual.Nice}
		_ = unix.SchedSetAttr(0, &attr, 0)
		attr.Policy = usual.Policy
		defer func() { _ = unix.SchedSetAttr(0, &attr, 0) }()
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // the thread's default
	return cmd.Start()
}
