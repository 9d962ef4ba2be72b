package rehearsal

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"changeover/audit/record"
	"changeover/rehearsal/behaviour"
	"changeover/rehearsal/faults"
	"changeover/rehearsal/layout"
	"changeover/rehearsal/process"
	"changeover/rehearsal/rogue"
	"changeover/rehearsal/scenario"
)

// rogueVerbs are those that a node can't suffer, but must commit.
var rogueVerbs = []scenario.Verb{scenario.Lie, scenario.Equivocate, scenario.Skew}

func (n *Network) newEngine() *faults.Engine {
	return faults.New(faults.Config{
		Faults: n.Scenario.Faults, Layout: n.Layout, Host: n.host.Name, First: n.first(),
		Network: n, Wire: n.wire, Facts: n.member, Report: n.reportFault,
	})
}

func (n *Network) reportFault(report record.Fault) {
	n.record.Write(record.Entry{Chain: n.Layout.Chain.ID, Fault: &report})
	f, names := n.Scenario.Faults[report.Index], some(report.Nodes)
	switch {
	case report.Error != "":
		n.narrator.say("fault failed: %s: %s", f, report.Error)
	case report.Ended:
		n.narrator.say("fault ends: %s [%s]", f, names)
	default:
		n.narrator.say("fault begins: %s [%s]", f, names)
	}
}

// awaitFaults returns when no fault is left to undo, or is sure to come due.
func (n *Network) awaitFaults(ctx context.Context) error {
	return poll(ctx, 100*time.Millisecond, func() (bool, error) { return !n.faults.Outlook().Busy, nil })
}

// awaitCalm returns when the load has run for its time since the last fault
// began or ended. A fault that is still awaited keeps it waiting for as long as
// the changeover could bring it about.
func (n *Network) awaitCalm(ctx context.Context) error {
	began := time.Now()
	return poll(ctx, 100*time.Millisecond, func() (bool, error) {
		o := n.faults.Outlook()
		calm := min(time.Since(began), time.Since(o.LastChange))
		hopeful := o.Awaited > 0 && !n.routeOver.Load() && !n.stalled()
		return !o.Busy && !hopeful && calm >= n.Scenario.Load.After, nil
	})
}

func (n *Network) mayStrike(p *layout.Process, verbs ...scenario.Verb) bool {
	return faults.MayStrike(n.Scenario.Faults, p, verbs...)
}

// chainNodeCommand runs the product's own binary wherever the scenario allows.
func (n *Network) chainNodeCommand(p *layout.Process) process.Command {
	if !n.mayStrike(p, rogueVerbs...) {
		return n.nodeCommand(p, n.binaries.chain)
	}
	command := n.nodeCommand(p, n.binaries.rogue)
	command.Env = append(command.Env, rogue.BehaviourVariable+"="+n.BehaviourPath(p))
	return command
}

// stockNodeCommand has a node sign through its accomplice, if it has one.
func (n *Network) stockNodeCommand(p *layout.Process, binary string) process.Command {
	command := n.nodeCommand(p, binary)
	if socket := n.signerSockets[p.Name]; socket != "" {
		_ = os.Remove(socket) // a node that was killed has left it behind
		command.Args = append(command.Args, "--priv_validator_laddr", "unix://"+socket)
	}
	return command
}

// enlistAccomplices gives one to each of this host's stock nodes that may have to misbehave.
func (n *Network) enlistAccomplices() (err error) {
	n.signerSockets = map[string]string{}
	for _, p := range n.own(n.Layout.Role(layout.HubNode, layout.LinkNode)) {
		accomplice := rogue.Accomplice{ChainID: p.Chain, RPC: p.RPC, Behaviour: behaviour.Watch(n.BehaviourPath(p))}
		if n.mayStrike(p, scenario.Equivocate, scenario.Skew) {
			if n.signerSockets[p.Name], err = n.signFor(p, accomplice); err != nil {
				return err
			}
		}
		if p.Front != "" {
			if err := n.front(p, accomplice); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *Network) signFor(p *layout.Process, accomplice rogue.Accomplice) (socket string, err error) {
	dir, err := os.MkdirTemp("", "signer") // a socket's path must be short, and the run's folder may not be
	if err != nil {
		return "", err
	}
	socket = filepath.Join(dir, "socket")
	n.background(n.life, func(ctx context.Context) error {
		accomplice.Sign(ctx, socket, p.ConsensusKey(), filepath.Join(n.Home(p), "signer_state.json"))
		return os.RemoveAll(dir)
	})
	return socket, nil
}

func (n *Network) front(p *layout.Process, accomplice rogue.Accomplice) error {
	listener, err := new(net.ListenConfig).Listen(n.life, "tcp", p.Host.Bind(p.Front))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: accomplice.Front(), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(n.life, func() { _ = server.Close() })
	n.background(n.life, func(context.Context) error { return server.Serve(listener) })
	return nil
}
