package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/exchange"
	"example.org/changeover/lab/rehearsal/layout"
)

const (
	playOver   = "play over"
	verdictKey = "verdict"
	// meetingLimit keeps one stuck host from costing the run its report.
	meetingLimit = 2 * time.Minute
	// farewellLimit is how long the hosts wait for each other once there is a verdict.
	farewellLimit = 10 * time.Second

	tailsExtension = ".tails"
)

// awaitEnd is what a host other than the first does while it follows the stages.
func (n *Network) awaitEnd() error {
	n.narrator.say("%s runs %s; %s conducts, and gets the report", n.host.Name, some(names(n.own(n.Layout.Processes))), n.hosts[0].Name)
	err := n.member.Await(n.life, playOver, new(bool))
	if err != nil && n.contact.Err() == nil {
		n.member.Fail(err)
		_ = n.member.Await(n.contact, playOver, new(bool)) // the others must not see our nodes vanish before that
	}
	return err
}

// windDown stops every process, in step with the other hosts, and leaves the first with the whole record.
func (n *Network) windDown() error {
	if n.stopPlaying(); n.first() {
		_ = n.member.State(n.contact, playOver, true) // it fails only if we are interrupted
	}
	n.stopAll(layout.Stranger, layout.Watcher, layout.Load, layout.Relayer, layout.Courier)
	n.meet("clients stopped")
	n.stopAll(layout.Observer) // last, since it must see whatever the others did
	for _, p := range n.own(n.Layout.Processes) {
		n.recordUsage(p)
		n.recordLastSigned(p)
		n.recordPanics(p)
	}
	err := errors.Join(n.writeTails(), n.record.Close())
	if err != nil && !n.first() {
		n.member.Fail(err)
	}
	n.meet("record gathered")
	n.stopRunning()
	return err
}

// meet returns when every host has come this far, or is lost.
func (n *Network) meet(stage string) {
	if n.contact.Err() != nil {
		return
	}
	n.member.Reach(stage)
	if n.first() {
		ctx, cancel := context.WithTimeout(n.contact, meetingLimit)
		defer cancel()
		_ = n.gather(ctx, stage) // what a latecomer's record lacks, the audit will miss
		_ = n.member.State(n.contact, stage, true)
	}
	_ = n.member.Await(n.contact, stage, new(bool))
}

func (n *Network) recordPanics(p *layout.Process) {
	if first, count := n.processes.Panics(p.Name); count > 0 {
		n.record.Write(record.Entry{Chain: p.Chain, Node: p.Name, Panics: &record.Panics{Count: count, First: first}})
	}
}

// writeTails keeps the ends of this host's logs where the first host will get a copy. The whole of them would be too much.
func (n *Network) writeTails() error {
	if len(n.hosts) == 1 {
		return nil
	}
	var tails strings.Builder
	for _, p := range n.own(n.Layout.Processes) {
		size := int64(4 << 10)
		if p.Chain == n.Layout.Chain.ID || p.Role == layout.Courier || p.IsService() {
			size = 32 << 10
		}
		if text := n.processes.End(p.Name, size); text != "" {
			fmt.Fprintf(&tails, "==> %s <==\n%s\n", p.Name, text)
		}
	}
	return os.WriteFile(n.path("logs", n.host.Name+tailsExtension), []byte(tails.String()), 0o600)
}

// shareVerdict has every host end as the first does.
func (n *Network) shareVerdict(verdict error) {
	var why string
	if verdict != nil {
		why = verdict.Error()
	}
	ctx, cancel := context.WithTimeout(n.contact, farewellLimit)
	defer cancel()
	if n.member.State(ctx, verdictKey, why) == nil {
		n.member.Leave(farewellLimit)
		_ = n.gather(ctx, exchange.Left)
	}
}

func (n *Network) awaitVerdict() error {
	var why string
	if err := n.member.Await(n.contact, verdictKey, &why); err != nil {
		return err
	}
	n.member.Leave(farewellLimit)
	if why != "" {
		return fmt.Errorf("%s says: %s", n.hosts[0].Name, why)
	}
	n.narrator.say("PASSED; the report is on %s", n.hosts[0].Name)
	return nil
}
