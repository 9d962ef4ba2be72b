package rehearsal

import (
	"context"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/crash"
	"example.org/changeover/lab/rehearsal/faults"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/process"
	"example.org/changeover/lab/rehearsal/rogue"
	"example.org/changeover/lab/rehearsal/scenario"
)

// rogueVerbs are those that a node can't suffer, but must commit.
var rogueVerbs = []scenario.Verb{scenario.Lie, scenario.Equivocate, scenario.Skew}

func (n *Network) newEngine(traps map[string]*crash.Trap) (*faults.Engine, error) {
	holder, err := newDelegator(n)
	return faults.New(faults.Config{
		Faults: n.Scenario.Faults, Layout: n.Layout, Host: n.host.Name, First: n.first(),
		Network: n, Wire: n.wire, Facts: n.member, Report: n.reportFault,
		Crash: crasher{n.processes, traps, n.narrator}.crash, Delegate: holder.delegate, Departed: departuresIn(n.out).announce,
	}), err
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
	if p.StockComet {
		return n.nodeCommand(p, n.binaries.stock)
	}
	if !n.mayStrike(p, rogueVerbs...) {
		return n.nodeCommand(p, n.binaries.chain)
	}
	command := n.nodeCommand(p, n.binaries.rogue)
	command.Env = append(command.Env, rogue.BehaviourVariable+"="+n.BehaviourPath(p))
	return command
}
