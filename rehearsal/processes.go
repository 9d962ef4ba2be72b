package rehearsal

import (
	"fmt"
	"os"
	"sync"
	"time"

	"changeover/rehearsal/layout"
	"changeover/rehearsal/process"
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

// KillProcess ends a process at once, and returns when it is gone.
func (n *Network) KillProcess(p *layout.Process) {
	n.recordUsage(p)
	n.processes.Kill(p.Name)
}

// StopProcess shuts a process down, and returns when it is gone.
func (n *Network) StopProcess(p *layout.Process) {
	n.recordUsage(p)
	n.processes.Stop(p.Name, stopGrace)
}

// launch is the first start of some processes.
func (n *Network) launch(processes ...*layout.Process) error {
	for _, p := range processes {
		if err := n.StartProcess(p); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) stopAll(roles ...layout.Role) {
	var stopping sync.WaitGroup
	for _, p := range n.Layout.Role(roles...) {
		stopping.Go(func() { n.StopProcess(p) })
	}
	stopping.Wait()
}

func (n *Network) command(p *layout.Process) (process.Command, error) {
	switch p.Role {
	case layout.OldNode, layout.NewNode:
		return n.nodeCommand(p, n.binaries.chain), nil
	case layout.HubNode:
		return n.nodeCommand(p, n.binaries.hub), nil
	case layout.LinkNode:
		return n.nodeCommand(p, n.binaries.link), nil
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
	case layout.Watcher:
		return n.actorCommand(p, n.watcherConfig(p))
	default:
		return process.Command{}, fmt.Errorf("no such role: %q", p.Role)
	}
}

// nodeCommand gives a node few threads. CometBFT runs a timer every 100 µs,
// and each idle thread of the Go scheduler wakes for it.
func (n *Network) nodeCommand(p *layout.Process, binary string) process.Command {
	threads := 1
	if p.Chain == n.Layout.Chain.ID {
		threads = 2
	}
	return process.Command{
		Path: binary,
		Args: []string{"start", "--home", n.Home(p), "--log_no_color"},
		Env:  []string{fmt.Sprint("GOMAXPROCS=", threads)},
	}
}

// exited ends the run when a process ends unasked. Only a load client may.
func (n *Network) exited(name string, err error) {
	if err == nil && n.Layout.Process(name).Role == layout.Load {
		return
	}
	how := "ended unasked"
	if err != nil {
		how = "died: " + err.Error()
	}
	n.end(fmt.Errorf("%s %s\n%s", name, how, n.processes.Tail(name)))
}
