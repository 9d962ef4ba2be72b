// Package process starts, signals and reaps the processes of a rehearsal, and
// sees to it that none outlives it.
package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.org/changeover/operator/served"
)

// Command says how to run a named process.
type Command struct {
	Name string
	Path string
	Args []string
	Env  []string // on top of the supervisor's own
	// Dir, if set, shuts the process in: it works there, and has of the supervisor's environment only what [Inherited] lists.
	Dir string
	// Cores, if any, are the only ones that it runs on. That needs taskset.
	Cores []uint64
}

// Supervisor owns a set of named processes. It is safe for concurrent use.
//
// They all live in one process group, led by a shell that waits on a pipe
// from us and then kills the group. The kernel closes that pipe however we
// end, so even SIGKILL leaves nothing behind.
type Supervisor struct {
	logDir   string
	onExit   func(name string, err error)
	reaper   *exec.Cmd
	lifeline io.Closer

	mu       sync.Mutex
	children map[string]*child // those running
	closed   bool
}

type child struct {
	program string
	process *os.Process
	started time.Time
	asked   bool // to end; guarded by Supervisor.mu
	ended   chan struct{}
}

// NewSupervisor keeps each process's output in logDir. It calls onExit when a
// process ends unasked, with nil if it ended well.
func NewSupervisor(logDir string, onExit func(name string, err error)) (*Supervisor, error) {
	if err := os.MkdirAll(logDir, 0o750); err != nil {
		return nil, err
	}
	// An orphaned group with a paused member is sent SIGHUP, which the reaper must survive.
	reaper := exec.Command("/bin/sh", "-c", `trap '' HUP INT TERM; read -r line; kill -s KILL 0`)
	reaper.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := reaper.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := reaper.Start(); err != nil {
		return nil, fmt.Errorf("starting the reaper: %w", err)
	}
	return &Supervisor{logDir: logDir, onExit: onExit, reaper: reaper, lifeline: lifeline, children: map[string]*child{}}, nil
}

// Start runs a command, unless a process of that name is running already.
func (s *Supervisor) Start(c Command) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return errors.New("the rehearsal is over")
	}
	if s.children[c.Name] != nil {
		return nil
	}
	log, err := os.OpenFile(s.LogPath(c.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := exec.Command(c.Path, c.Args...)
	if len(c.Cores) > 0 {
		list := strings.ReplaceAll(strings.Trim(fmt.Sprint(c.Cores), "[]"), " ", ",")
		cmd = exec.Command("taskset", append([]string{"-c", list, c.Path}, c.Args...)...)
	}
	cmd.Env = append(os.Environ(), c.Env...)
	if c.Dir != "" {
		cmd.Dir, cmd.Env = c.Dir, append(served.Inherited(), c.Env...)
	}
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: s.reaper.Process.Pid}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", c.Name, err)
	}
	started := &child{program: c.Path, process: cmd.Process, started: time.Now(), ended: make(chan struct{})}
	s.children[c.Name] = started
	go s.reap(c.Name, started, cmd)
	return nil
}

func (s *Supervisor) reap(name string, c *child, cmd *exec.Cmd) {
	defer close(c.ended)
	err := cmd.Wait()
	s.mu.Lock()
	delete(s.children, name)
	asked := c.asked || s.closed
	s.mu.Unlock()
	if !asked {
		s.onExit(name, err)
	}
}

// Kill ends a process at once, and returns when it is gone. Like the other
// signals, it does nothing to one that isn't running.
func (s *Supervisor) Kill(name string) {
	if c := s.askToEnd(name); c != nil {
		_ = c.process.Kill()
		<-c.ended
	}
}

// Stop asks a process to end, kills it if it hasn't within the grace period,
// and returns when it is gone.
func (s *Supervisor) Stop(name string, grace time.Duration) {
	c := s.askToEnd(name)
	if c == nil {
		return
	}
	_ = c.process.Signal(syscall.SIGTERM)
	_ = c.process.Signal(syscall.SIGCONT)
	select {
	case <-c.ended:
	case <-time.After(grace):
		_ = c.process.Kill()
		<-c.ended
	}
}

// Doom has arm prepare a process to end by itself, kills it if it has not when ctx ends, and returns when it is
// gone. Since a process may replace its own image, arm is called again and again. Only its last error counts.
func (s *Supervisor) Doom(ctx context.Context, name string, arm func(program string, pid int) error) (byItself bool, err error) {
	const rearmInterval = 50 * time.Millisecond
	c := s.askToEnd(name)
	for c != nil {
		err = arm(c.program, c.process.Pid)
		select {
		case <-c.ended:
			return true, nil
		case <-time.After(rearmInterval):
		case <-ctx.Done():
			_ = c.process.Kill()
			<-c.ended
			return false, err
		}
	}
	return false, nil
}

// Pause freezes a process.
func (s *Supervisor) Pause(name string) { s.signal(name, syscall.SIGSTOP) }

// Resume undoes Pause.
func (s *Supervisor) Resume(name string) { s.signal(name, syscall.SIGCONT) }

// Running reports whether a process exists, paused or not.
func (s *Supervisor) Running(name string) bool { return s.find(name) != nil }

// Wait returns when a process is gone.
func (s *Supervisor) Wait(ctx context.Context, name string) error {
	c := s.find(name)
	if c == nil {
		return nil
	}
	select {
	case <-c.ended:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Close kills every process, and returns when they are gone.
func (s *Supervisor) Close() {
	s.mu.Lock()
	again := s.closed
	s.closed = true
	children := slices.Collect(maps.Values(s.children))
	s.mu.Unlock()
	if again {
		return
	}
	_ = s.lifeline.Close()
	_ = s.reaper.Wait()
	for _, c := range children {
		_ = c.process.Kill() // in case somebody killed the reaper first
		<-c.ended
	}
}

// LogPath is the file that holds a process's output, over all its starts.
func (s *Supervisor) LogPath(name string) string { return filepath.Join(s.logDir, name+".log") }

func (s *Supervisor) find(name string) *child {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.children[name]
}

func (s *Supervisor) askToEnd(name string) *child {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.children[name]
	if c != nil {
		c.asked = true
	}
	return c
}

// signal can fail only if the process has just ended, which reap reports.
func (s *Supervisor) signal(name string, sig os.Signal) {
	if c := s.find(name); c != nil {
		_ = c.process.Signal(sig)
	}
}
