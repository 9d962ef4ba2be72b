package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/cluster"
	"example.org/changeover/lab/rehearsal/crash"
	"example.org/changeover/lab/rehearsal/faults"
	"example.org/changeover/lab/rehearsal/fleet"
	"example.org/changeover/lab/rehearsal/followedhub"
	"example.org/changeover/lab/rehearsal/governance"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/steps"
	"example.org/changeover/lab/rehearsal/machine"
	"example.org/changeover/lab/rehearsal/monitor"
	"example.org/changeover/lab/rehearsal/programs"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/lab/rehearsal/stake"
	"example.org/changeover/lab/rehearsal/stranger"
	"example.org/changeover/lab/rehearsal/uploads"
	"example.org/changeover/lab/rehearsal/wire"
	"example.org/changeover/x/changeover/types"
)

// Prepare checks that the scenario can run here, claims its folder and ports, and
// waits for the other hosts. It starts no node. The network lives until ctx ends or Close is called.
func Prepare(ctx context.Context, s scenario.Scenario, options Options) (_ *Network, err error) {
	if err := stranger.CheckNames(s.Strangers.Attacks); err != nil {
		return nil, err
	}
	narrator := site.NewNarrator(options.Progress)
	if s, err = fitToDaemon(ctx, s, options, narrator); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil && s.Daemon != nil && s.Daemon.Fork != nil {
			_ = os.RemoveAll(s.Daemon.Fork.Dir) // it may be large, and is only a copy
		}
	}()
	binaries, err := programs.FindBinaries(s, options.BinDir, options.NodeBinDir)
	if err != nil {
		return nil, err
	}
	var traps map[string]*crash.Trap
	if s.Uses(scenario.Crash) {
		if traps, err = fleet.FindTraps(binaries); err != nil {
			return nil, err
		}
	}

	at := &site.Site{Scenario: s, Narrator: narrator}
	n := &Network{Scenario: s, site: at, cluster: cluster.New(ctx, at)}
	defer func() {
		if err != nil {
			n.Close()
		}
	}()
	if err := n.claimSite(ctx, options); err != nil {
		return nil, err
	}
	if err := n.cluster.Join(); err != nil {
		return nil, err
	}
	if err := n.assemble(options, binaries, traps); err != nil {
		return nil, err
	}
	n.cluster.SendNotes(n.Fleet.Note)
	n.share.takePart()
	return n, nil
}

// claimSite takes the ports and the folder, if this machine has room for its share.
func (n *Network) claimSite(ctx context.Context, options Options) (err error) {
	at := n.site
	if at.Out, err = filepath.Abs(options.Out); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(at.Out, 0o750), n.cluster.LayOut(options.Hosts, options.Host)); err != nil {
		return err
	}
	if err := n.cluster.ClaimFolder(ctx); err != nil {
		return err
	}
	// A returning machine's share is already on its disk.
	if need := at.Layout.Need(at.Host.Name); !at.Returning {
		if err := machine.CheckRoom(at.Out, machine.Need{DiskBytes: need.DiskBytes, MemoryBytes: need.MemoryBytes}); err != nil {
			return err
		}
	}
	for _, name := range options.Profile {
		if p := at.Layout.Process(name); name != fleet.Conductor && (p == nil || p.Profiler == "") {
			return fmt.Errorf("there is no process %q that can be profiled", name)
		}
	}
	return at.Open()
}

// assemble makes the parts, each from those before it, and starts none of them.
func (n *Network) assemble(options Options, binaries programs.Binaries, traps map[string]*crash.Trap) (err error) {
	at, life := n.site, n.cluster.Life()
	sh := &share{
		Site: at, cluster: n.cluster, life: life, programs: programs.New(at, binaries, options.Rival),
		wire: wire.New(), rival: options.Rival, profiled: options.Profile,
	}
	sh.playing, sh.stopPlaying = context.WithCancel(life.Context())
	sh.wire.Publish(at.WireFile(), life.End)
	n.share = sh
	if sh.fleet, err = fleet.New(at, sh.programs, traps, sh.exited); err != nil {
		return err
	}

	c := &conductor{Site: at, cluster: n.cluster, life: life, steps: steps.New(at, sh.fleet.LogTail), binaries: binaries}
	if c.chains, err = chains.New(at, c.steps); err != nil {
		return err
	}
	if c.stake, err = stake.New(at, c.chains); err != nil {
		return err
	}
	c.monitor = monitor.New(at, c.chains, n.cluster, c.steps)
	hooks := governance.Hooks{Approved: c.approved, LastSeen: func() *types.QueryStatusResponse { return c.monitor.LastTip().Status }}
	if options.Rival != nil {
		hooks.Instead = sh.rivalProposal
	}
	c.governance = governance.New(at, c.chains, c.steps, hooks)
	c.followed = followedhub.Hub{Site: at, Chains: c.chains, Governance: c.governance}
	if c.uploads, err = uploads.New(c.chains, c.governance); err != nil {
		return err
	}
	c.manifest = &manifest{Site: at, consumers: c.governance.Consumers, rival: options.Rival != nil}

	sh.faults = faults.New(faults.Config{
		Faults: at.Scenario.Faults, Layout: at.Layout, Host: at.Host.Name, First: at.First(),
		Fleet: sh.fleet, Crash: sh.fleet.Crash, Wire: sh.wire, Governance: c.governance, Churn: c.stake.Churn, Delegate: c.stake.Delegate,
		Followed: c.followed.Impose, Facts: n.cluster.Exchange, Report: sh.reportFault, Departed: at.AnnounceDeparture,
	})
	c.faults = sh.faults
	n.Layout, n.Fleet, n.Chains, n.Governance, n.Stake, n.conductor = at.Layout, sh.fleet, c.chains, c.governance, c.stake, c
	return nil
}
