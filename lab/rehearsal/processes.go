package rehearsal

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/process"
	"example.org/changeover/lab/rehearsal/scenario"
)

// stopGrace is how long a process may take to end once it has been asked to.
const stopGrace = 30 * time.Second

// Home is a process's own folder.
func (n *Network) Home(p *layout.Process) string { return n.path("homes", p.Name) }

// BehaviourPath is the file from which a process learns how to misbehave.
func (n *Network) BehaviourPath(p *layout.Process) string {
	return n.path("homes", p.Name, "behaviour.json")
}

// StartProcess starts a process, or starts it again. It does nothing to one
// that is running, or to a relayer that was dealt no link.
func (n *Network) StartProcess(p *layout.Process) error {
	if n.processes.Running(p.Name) || p.Role == layout.Relayer && len(p.Links) == 0 {
		return nil
	}
	if err := os.MkdirAll(n.Home(p), 0o700); err != nil {
		return err
	}
	command, err := n.command(p)
	if err != nil {
		return fmt.Errorf("configuring %s: %w", p.Name, err)
	}
	command.Name = p.Name
	// Some programs leave files in the user's folders, whatever home they are given.
	command.Env = append(command.Env, "HOME="+n.Home(p), "TMPDIR="+n.Home(p))
	return n.processes.Start(command)
}

// Running reports whether a process exists, paused or not.
func (n *Network) Running(p *layout.Process) bool { return n.processes.Running(p.Name) }

// KillProcess ends a process at once, and returns when it is gone.
func (n *Network) KillProcess(p *layout.Process) {
	n.recordUsage(p)
	n.processes.Kill(p.Name)
	n.recordLastSigned(p)
}

// StopProcess shuts a process down, and returns when it is gone.
func (n *Network) StopProcess(p *layout.Process) {
	n.recordUsage(p)
	n.processes.Stop(p.Name, stopGrace)
}

// PauseProcess freezes a process.
func (n *Network) PauseProcess(p *layout.Process) {
	n.processes.Pause(p.Name)
	if p.Group.Style == scenario.Hermes {
		n.processes.SignalChildren(p.Name, syscall.SIGSTOP)
	}
}

// ResumeProcess undoes PauseProcess.
func (n *Network) ResumeProcess(p *layout.Process) {
	n.processes.Resume(p.Name)
	if p.Group.Style == scenario.Hermes {
		n.processes.SignalChildren(p.Name, syscall.SIGCONT)
	}
}

// launch is the first start of those of some processes that are this host's, under whatever faults await them.
func (n *Network) launch(processes ...*layout.Process) error {
	for _, p := range n.own(processes) {
		if err := n.faults.Launch(p); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) stopAll(roles ...layout.Role) {
	var stopping sync.WaitGroup
	for _, p := range n.own(n.Layout.Role(roles...)) {
		stopping.Go(func() { n.StopProcess(p) })
	}
	stopping.Wait()
}

func (n *Network) command(p *layout.Process) (process.Command, error) {
	switch p.Role {
	case layout.OldNode, layout.NewNode, layout.Sentry:
		if n.rival != nil {
			return n.rivalCommand(p)
		}
		return n.chainNodeCommand(p), nil
	case layout.HubNode:
		return n.stockNodeCommand(p, n.binaries.hub), nil
	case layout.LinkNode:
		return n.stockNodeCommand(p, n.binaries.link), nil
	case layout.Relayer:
		return n.actorCommand(p, n.relayerConfig(p))
	case layout.Courier:
		return n.courierCommand(p)
	case layout.Gateway:
		return n.actorCommand(p, n.gatewayConfig(p))
	case layout.Load:
		return n.actorCommand(p, n.loadConfig(p))
	case layout.Observer:
		return n.actorCommand(p, n.observerConfig(p))
	case layout.Seed:
		return n.actorCommand(p, seedConfig(n, p))
	case layout.Stranger:
		command, err := n.actorCommand(p, strangerConfig(n, p))
		command.Env = []string{"GOMAXPROCS=1", "GOGC=150"}
		return command, err
	case layout.Watcher:
		return n.actorCommand(p, n.watcherConfig(p))
	default:
		return process.Command{}, fmt.Errorf("no such role: %q", p.Role)
	}
}

// nodeCommand gives a node few threads. CometBFT runs a timer every 100 µs,
// and each idle thread of the Go scheduler wakes for it.
func (n *Network) nodeCommand(p *layout.Process, binary string) process.Command {
	env := []string{"GOMAXPROCS=1"}
	if p.Chain == n.Layout.Chain.ID {
		env = []string{fmt.Sprint("GOMAXPROCS=", n.chainNodeThreads()), fmt.Sprint("GOMEMLIMIT=", n.memoryShare(p))}
	}
	args := []string{"start"}
	if p.Joins() {
		args = n.joinArgs(p)
	}
	return process.Command{
		Path: binary,
		Args: append(args, "--home", n.Home(p), "--log_no_color"),
		Env:  env,
	}
}

// chainNodeThreads leaves a node room for its bursts, where the machine has it. Go shares its threads equally, so with too
// few a block is executed in turns with the collector, a checkpoint and the RPC, while the machine's cores are idle.
func (n *Network) chainNodeThreads() int {
	const heavyLoad = 1000 // payments a second
	cores, most := int(n.host.Has.Cores), 4
	if n.Scenario.Load.Rate >= heavyLoad {
		most = min(max(most, cores), 8)
	}
	return min(max(2, 3*cores/len(n.own(n.Layout.Chain.Nodes))), most)
}

// exited ends the run when a process ends unasked. Only a load client may,
// a stock node whose data a fault has damaged, or a rival's node that is meant to.
func (n *Network) exited(name string, err error) {
	if err == nil && n.Layout.Process(name).Role == layout.Load || n.faults.Excuses(name) || n.rivalExcuses(name) {
		return
	}
	// A machine that is being shut down may end its nodes a moment before us. That is a loss, and no failure.
	if !n.first() && !wait.Sleep(n.life, time.Second) {
		return
	}
	how := "ended unasked"
	if err != nil {
		how = "died: " + err.Error()
	}
	n.end(fmt.Errorf("%s %s\n%s", name, how, n.processes.Tail(name)))
}
