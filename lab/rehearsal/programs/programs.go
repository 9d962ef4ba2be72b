// Package programs says how each process of a rehearsal is run: its binary, arguments, environment and
// configuration. Package fleet runs them.
package programs

import (
	"fmt"
	"sync/atomic"

	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/machine"
	"example.org/changeover/lab/rehearsal/process"
)

// A Rival says how the chain's nodes are run, if they are not ours.
type Rival interface {
	Command(node *layout.Process) (path string, args []string, err error)
}

// Programs knows what some processes must be told that no scenario says, as the run comes to learn it.
type Programs struct {
	*site.Site
	binaries   Binaries
	rival      Rival   // may be nil
	freeMemory float64 // before anything started

	links         atomic.Pointer[[]chains.OpenedLink] // once they are open
	trusted       atomic.Pointer[TrustRoot]           // from the plan's approval
	signerSockets map[string]string                   // of the stock nodes that have an accomplice, by name
}

// New must be called before any process has started, since it shares out the memory that is free.
func New(at *site.Site, binaries Binaries, rival Rival) *Programs {
	free, known := machine.FreeMemory()
	if !known {
		free = at.Host.Has.MemoryBytes
	}
	return &Programs{Site: at, binaries: binaries, rival: rival, freeMemory: free}
}

// LearnLinks must come before the start of a relayer or a load client.
func (pr *Programs) LearnLinks(opened []chains.OpenedLink) { pr.links.Store(&opened) }

// link describes the link to a linked chain.
func (pr *Programs) link(i int) chains.OpenedLink { return (*pr.links.Load())[i] }

// Trust must come before the start of a node that joins.
func (pr *Programs) Trust(root TrustRoot) { pr.trusted.Store(&root) }

// Command writes the configuration of a process, and says how to run it now.
func (pr *Programs) Command(p *layout.Process) (process.Command, error) {
	command, err := pr.commandOf(p)
	if err == nil {
		command.Cores, err = pr.coresOf(p)
	}
	return command, err
}

func (pr *Programs) commandOf(p *layout.Process) (process.Command, error) {
	switch p.Role {
	case layout.OldNode, layout.NewNode, layout.Sentry, layout.FullNode:
		if pr.rival != nil {
			return pr.rivalCommand(p)
		}
		return pr.chainNodeCommand(p), nil
	case layout.HubNode:
		return pr.stockNodeCommand(p, pr.binaries.Hub), nil
	case layout.LinkNode:
		return pr.stockNodeCommand(p, pr.binaries.Link), nil
	case layout.Relayer:
		return pr.actorCommand(p, pr.relayerConfig(p))
	case layout.Courier:
		return pr.courierCommand(p)
	case layout.Gateway:
		return pr.actorCommand(p, pr.gatewayConfig(p))
	case layout.Load:
		return pr.actorCommand(p, pr.loadConfig(p))
	case layout.Observer:
		return pr.actorCommand(p, pr.observerConfig(p))
	case layout.Seed:
		return pr.actorCommand(p, pr.seedConfig(p))
	case layout.Stranger:
		command, err := pr.actorCommand(p, pr.strangerConfig(p))
		command.Env = []string{"GOMAXPROCS=1", "GOGC=150"}
		return command, err
	case layout.Watcher:
		return pr.actorCommand(p, pr.watcherConfig(p))
	default:
		return process.Command{}, fmt.Errorf("no such role: %q", p.Role)
	}
}
