// Package fleet runs one machine's processes. It starts, pauses and ends them, and records what they
// cost and what they signed.
package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/lab/rehearsal/crash"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/machine"
	"example.org/changeover/lab/rehearsal/process"
	"example.org/changeover/lab/rehearsal/programs"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/lab/rehearsal/votelog"
	"example.org/changeover/operator/served"
)

// Fleet is this host's processes.
type Fleet struct {
	*site.Site
	programs   *programs.Programs
	supervisor *process.Supervisor
	traps      map[string]*crash.Trap     // by binary
	voteLogs   map[string]*votelog.Reader // of the nodes of the chain, by name
	gauge      machine.Gauge
}

// New starts nothing. It is given what to call when a process ends unasked.
func New(at *site.Site, programs *programs.Programs, traps map[string]*crash.Trap, exited func(name string, err error)) (*Fleet, error) {
	supervisor, err := process.NewSupervisor(at.Path("logs"), exited)
	if err != nil {
		return nil, err
	}
	f := &Fleet{Site: at, programs: programs, supervisor: supervisor, traps: traps}
	f.openVoteLogs()
	return f, nil
}

// Close kills every process. It may be called more than once.
func (f *Fleet) Close() { f.supervisor.Close() }

// stopGrace is how long a process may take to end once it has been asked to.
const stopGrace = 30 * time.Second

// Start starts a process, or starts it again. It does nothing to one
// that is running, or to a relayer that was dealt no link.
func (f *Fleet) Start(p *layout.Process) error {
	if f.supervisor.Running(p.Name) || p.Role == layout.Relayer && len(p.Links) == 0 {
		return nil
	}
	if err := os.MkdirAll(f.Home(p), 0o700); err != nil {
		return err
	}
	command, err := f.programs.Command(p)
	if err != nil {
		return fmt.Errorf("configuring %s: %w", p.Name, err)
	}
	command.Name = p.Name
	// Some programs leave files in the user's folders, whatever home they are given.
	command.Env = append(command.Env, "HOME="+f.Home(p), "TMPDIR="+f.Home(p), trace.Variable+"="+f.traceFile(p))
	return f.supervisor.Start(command)
}

// TakeKey runs the node's command of that name.
func (f *Fleet) TakeKey(p *layout.Process) error {
	node, err := f.programs.Command(p)
	if err != nil {
		return fmt.Errorf("configuring %s: %w", p.Name, err)
	}
	command := exec.Command(node.Path, "take-key", "--home", f.Home(p))
	command.Dir, command.Env = node.Dir, slices.Concat(served.Inherited(), node.Env, []string{"HOME=" + f.Home(p)})
	if said, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("take-key on %s: %w: %s", p.Name, err, said)
	}
	return nil
}

// Running reports whether a process exists, paused or not.
func (f *Fleet) Running(p *layout.Process) bool { return f.supervisor.Running(p.Name) }

// Kill ends a process at once, and returns when it is gone.
func (f *Fleet) Kill(p *layout.Process) {
	f.recordUsage(p)
	f.supervisor.Kill(p.Name)
	f.recordLastSigned(p)
}

// Stop shuts a process down, and returns when it is gone.
func (f *Fleet) Stop(p *layout.Process) {
	f.recordUsage(p)
	f.supervisor.Stop(p.Name, stopGrace)
}

// Pause freezes a process.
func (f *Fleet) Pause(p *layout.Process) {
	f.supervisor.Pause(p.Name)
	if p.Group.Style == scenario.Hermes {
		f.supervisor.SignalChildren(p.Name, syscall.SIGSTOP)
	}
}

// Resume undoes [Fleet.Pause].
func (f *Fleet) Resume(p *layout.Process) {
	f.supervisor.Resume(p.Name)
	if p.Group.Style == scenario.Hermes {
		f.supervisor.SignalChildren(p.Name, syscall.SIGCONT)
	}
}

// StopAll shuts down this host's processes that have one of the roles, all at once.
func (f *Fleet) StopAll(roles ...layout.Role) {
	var stopping sync.WaitGroup
	for _, p := range f.Own(f.Layout.Role(roles...)) {
		stopping.Go(func() { f.Stop(p) })
	}
	stopping.Wait()
}
