package fleet

import (
	"context"
	"fmt"
	"time"

	"example.org/changeover/lab/rehearsal/crash"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/programs"
)

// commitLimit is how long a crash waits for a commit before it is a plain kill.
const commitLimit = 10 * time.Second

// FindTraps is done before anything starts, so that a binary that cannot be crashed is bad input.
func FindTraps(b programs.Binaries) (map[string]*crash.Trap, error) {
	traps := map[string]*crash.Trap{}
	for _, daemon := range b.Daemons() {
		trap, err := crash.InCommit(daemon)
		if err != nil {
			return nil, fmt.Errorf("the scenario crashes a node in its commit: %w", err)
		}
		traps[daemon] = trap
	}
	return traps, nil
}

// Crash makes a process die in its next commit, and returns when the process is gone. A relayer or a courier never commits, so it is killed when the time is up.
func (f *Fleet) Crash(ctx context.Context, p *layout.Process) error {
	ctx, cancel := context.WithTimeout(ctx, commitLimit)
	defer cancel()
	byItself, err := f.supervisor.Doom(ctx, p.Name, func(program string, pid int) error {
		if trap := f.traps[program]; trap != nil {
			return trap.Set(pid)
		}
		return nil
	})
	if byItself {
		f.Narrator.Note("%s crashed in a commit, unless another fault killed it first", p.Name)
	}
	return err
}
