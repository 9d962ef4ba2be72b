package rehearsal

import (
	"context"
	"fmt"
	"time"

	"example.org/changeover/lab/rehearsal/crash"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/process"
)

// commitLimit is how long a crash waits for a commit before it is a plain kill.
const commitLimit = 10 * time.Second

// crasher makes processes die in their next commit.
type crasher struct {
	processes *process.Supervisor
	traps     map[string]*crash.Trap // by binary
	narrator  *narrator
}

// findTraps is done before anything starts, so that a binary that cannot be crashed is bad input.
func findTraps(b binaries) (map[string]*crash.Trap, error) {
	traps := map[string]*crash.Trap{}
	for _, daemon := range []string{b.chain, b.rogue, b.stock, b.hub, b.link} {
		if daemon == "" {
			continue
		}
		trap, err := crash.InCommit(daemon)
		if err != nil {
			return nil, fmt.Errorf("the scenario crashes a node in its commit: %w", err)
		}
		traps[daemon] = trap
	}
	return traps, nil
}

// crash returns when the process is gone. A relayer or a courier never commits, so it is killed when the time is up.
func (c crasher) crash(ctx context.Context, p *layout.Process) error {
	ctx, cancel := context.WithTimeout(ctx, commitLimit)
	defer cancel()
	byItself, err := c.processes.Doom(ctx, p.Name, func(program string, pid int) error {
		if trap := c.traps[program]; trap != nil {
			return trap.Set(pid)
		}
		return nil
	})
	if byItself {
		c.narrator.note("%s crashed in a commit, unless another fault killed it first", p.Name)
	}
	return err
}
