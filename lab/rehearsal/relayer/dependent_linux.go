package relayer

import (
	"os/exec"
	"runtime"
	"syscall"
)

// runAsDependent runs a command that dies with this process, even when a fault kills it outright.
func runAsDependent(command *exec.Cmd) error {
	runtime.LockOSThread() // the kernel ties the child to the thread that started it
	defer runtime.UnlockOSThread()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command.Run()
}
