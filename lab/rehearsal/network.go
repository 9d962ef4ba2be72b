// Package rehearsal runs a changeover on real processes, sockets and disks.
//
// [Network.Run] plays a scenario from start to verdict. A test that needs to step in calls Prepare,
// Start, StartCarriers and Close itself, and between them uses the network's parts: its fleet of
// processes, its chains, their governance and their stake.
//
// On many machines each has a Network, and runs its own share of the processes (share.go).
// The first also conducts (conductor.go): it states each stage that the run reaches (stages.go).
// One machine is simply the first and only one.
package rehearsal

import (
	"context"
	"errors"
	"io"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/cluster"
	"example.org/changeover/lab/rehearsal/fleet"
	"example.org/changeover/lab/rehearsal/governance"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/lab/rehearsal/stake"
)

// Options say where a rehearsal finds and leaves things.
type Options struct {
	Out        string    // a folder that no rehearsal has used
	BinDir     string    // holds what "make build" makes
	NodeBinDir string    // holds the binaries of the nodes, if BinDir's are not to be used
	Progress   io.Writer // for people to read; may be nil
	Profile    []string  // the processes of which to keep CPU profiles

	Daemon  string // a team's own binary, to run in the place of the example chain
	State   string // the home of a stopped node of that daemon's chain, from a copy of whose data to start
	Upgrade string // the software upgrade by which that daemon takes the data over, if it is of an earlier binary

	Rival Rival // nil for our own way of changing hands

	Hosts []layout.Host // none for this machine alone
	Host  string        // the name of this one
}

// Network is the chains of a scenario, and the processes around them.
type Network struct {
	Scenario   scenario.Scenario
	Layout     *layout.Layout
	Fleet      *fleet.Fleet
	Chains     *chains.Chains
	Governance *governance.Governance
	Stake      *stake.Stake

	site      *site.Site
	cluster   *cluster.Cluster
	share     *share
	conductor *conductor
}

// Context ends when the network does. If a process has died, its cause says
// which, and shows the end of its log.
func (n *Network) Context() context.Context { return n.cluster.Life().Context() }

// ChainBinary is the path of the program that the chain's nodes run.
func (n *Network) ChainBinary() string { return n.conductor.binaries.Chain }

// Start brings up every chain with its endpoint and the observer, opens the
// links, and writes endpoints.json. No relayer, courier or new node runs yet.
func (n *Network) Start(ctx context.Context) error {
	if err := n.conductor.start(ctx); err != nil {
		return err
	}
	n.share.programs.LearnLinks(n.Chains.OpenedLinks()) // so that a relayer can be started without the other carriers
	return nil
}

// StartCarriers starts the relayers, the couriers and the watchers.
func (n *Network) StartCarriers() error { return n.conductor.startCarriers() }

// Run plays this host's share of the scenario to its end, and stops every
// process. It leaves the first host a record even when it fails, and the record
// then says why. That host calls judge, and every host returns the verdict.
func (n *Network) Run(judge func() error) error {
	defer n.Close()
	if !n.site.First() {
		if err := errors.Join(n.cluster.AwaitEnd(), n.share.windDown()); err != nil {
			return err
		}
		return n.cluster.AwaitVerdict()
	}
	narrator := n.site.Narrator
	err := n.conductor.conduct()
	if err != nil {
		narrator.Say("the run has failed: %s", err)
		n.site.Mark(record.Mark{Kind: record.RunFailed, Note: err.Error()})
	}
	if err = errors.Join(err, n.share.windDown()); n.cluster.Interrupted() {
		return err // nobody is waiting for a verdict
	}
	narrator.Say("every process has stopped; auditing")
	if len(n.site.Hosts) > 1 {
		narrator.Say("the whole record is here: the other machines are no longer needed")
	}
	began := time.Now()
	err = errors.Join(err, judge())
	narrator.Note("the audit took %.1fs", time.Since(began).Seconds())
	n.cluster.ShareVerdict(err)
	return err
}

// Close kills every process. It may be called more than once.
func (n *Network) Close() {
	if n.share != nil {
		n.share.stopRunning()
	}
	n.cluster.Close()
	n.site.Close()
}
