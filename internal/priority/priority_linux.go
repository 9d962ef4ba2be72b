package priority

import (
	"runtime"
	"syscall"
)

// Lower makes the calling goroutine give way to other programs on the machine, such as the provider's
// validator. Only root could undo that, so the goroutine keeps its thread, and the two end together.
// For brief work, use [Run], which keeps such threads to use again.
func Lower() {
	const nice = 10
	runtime.LockOSThread()
	if onFirstThread() {
		runtime.UnlockOSThread() // the first thread cannot end, and stands for the process
		return
	}
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), nice) // it may be lower already
}

func onFirstThread() bool { return syscall.Gettid() == syscall.Getpid() }
