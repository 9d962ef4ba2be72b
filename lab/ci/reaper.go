package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// reaperName is the name under which this program runs itself as the parent of one job.
const reaperName = "ci-reaper"

// grace is how long an interrupted job has to end by itself, as make does once it has removed a half-written target.
const grace = 5 * time.Second

// underReaper returns a command that leaves no process behind, not even one that has left its group or session.
// It is ended when the lifeline is closed, which the kernel does however the runner ends.
func underReaper(command []string) (cmd *exec.Cmd, lifeline io.Closer, err error) {
	cmd = exec.Command("/proc/self/exe", command...)
	cmd.Args[0] = reaperName
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // out of reach of the terminal's Ctrl-C
	lifeline, err = cmd.StdinPipe()
	return cmd, lifeline, err
}

// reapIfAsked does not return in a process that underReaper started.
func reapIfAsked() {
	if os.Args[0] != reaperName {
		return
	}
	code, err := reap(os.Args[1:], os.Stdin)
	if err != nil {
		fmt.Fprintln(os.Stderr, "ci:", err)
	}
	os.Exit(code)
}

// reap runs a command, adopts its orphans, and kills them once it has ended.
func reap(command []string, lifeline io.Reader) (code int, err error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return 1, fmt.Errorf("adopting orphans: %w", err)
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that a script's "kill 0" spares this process
	if err := cmd.Start(); err != nil {
		return 1, err
	}
	go func() {
		_, _ = io.Copy(io.Discard, lifeline)
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM)
		time.Sleep(grace)
		_ = cmd.Process.Kill()
	}()

	var status syscall.WaitStatus
	for pid := 0; pid != cmd.Process.Pid; {
		if pid, err = syscall.Wait4(-1, &status, 0, nil); err != nil && !errors.Is(err, syscall.EINTR) {
			return 1, err
		}
	}
	if err := killOrphans(); err != nil {
		return 1, fmt.Errorf("ending what the job left running: %w", err)
	}
	if status.Signaled() {
		return 128 + int(status.Signal()), fmt.Errorf("the job ended by a signal: %s", status.Signal())
	}
	return status.ExitStatus(), nil
}

// killOrphans kills this process's children until it has none. Each that dies leaves it those of its own.
func killOrphans() error {
	for {
		pid, err := syscall.Wait4(-1, nil, syscall.WNOHANG, nil)
		if errors.Is(err, syscall.ECHILD) {
			return nil
		}
		if pid != 0 {
			continue
		}
		all, err := procfs.AllProcs()
		if err != nil {
			return err
		}
		for _, p := range all {
			// A child's id is not used again until it has been waited for.
			if stat, err := p.Stat(); err == nil && stat.PPID == os.Getpid() {
				if err := syscall.Kill(p.PID, syscall.SIGKILL); err != nil {
					return err
				}
				_, _ = syscall.Wait4(p.PID, nil, 0, nil)
			}
		}
	}
}
