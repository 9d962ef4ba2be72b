// Package rehearsal runs a changeover on real processes, sockets and disks.
//
// [Network.Run] plays a scenario from start to verdict. A test that needs to step in
// makes the same calls on a [Network] itself: Prepare, Start, StartCarriers,
// LaunchConsumer, ApprovePlan and Close.
//
// On many machines each has a Network, and runs its own share of the processes.
// The first also conducts: it makes those calls, and states each stage that they
// reach (stages.go). One machine is simply the first and only one.
package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/crash"
	"example.org/changeover/lab/rehearsal/exchange"
	"example.org/changeover/lab/rehearsal/faults"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/machine"
	"example.org/changeover/lab/rehearsal/process"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/lab/rehearsal/stranger"
	"example.org/changeover/lab/rehearsal/votelog"
	"example.org/changeover/lab/rehearsal/wire"
)

// Options say where a rehearsal finds and leaves things.
type Options struct {
	Out       string    // a folder that no rehearsal has used
	BinDir    string    // holds what "make build" makes
	DaemonDir string    // holds the binaries of the nodes, if BinDir's are not to be used
	Progress  io.Writer // for people to read; may be nil
	Profile   []string  // the processes of which to keep CPU profiles

	Rival Rival // nil for our own way of changing hands

	Hosts []layout.Host // none for this machine alone
	Host  string        // the name of this one
}

// Network is the chains of a scenario, and the processes around them.
type Network struct {
	Scenario scenario.Scenario
	Layout   *layout.Layout
	// Chain and Hub are reached through their public endpoints.
	Chain, Hub *ibcclient.Chain
	// HubLink and Links are open once Start has returned, on the first host.
	HubLink *Link
	Links   []*Link

	hosts     []layout.Host
	host      layout.Host
	returning bool // to a run that it was part of
	member    *exchange.Member
	board     *exchange.Board // nil but on the first host
	gauge     machine.Gauge
	roll      struct {
		sync.Mutex
		closed bool
	}

	out       string
	profiled  []string
	binaries  binaries
	rival     Rival
	narrator  *narrator
	log       *os.File // all that the narrator says
	ports     *machine.Lease
	wire      *wire.Network
	processes *process.Supervisor
	faults    *faults.Engine
	record    *record.Writer
	voteLogs  map[string]*votelog.Reader // of this host's nodes of the chain, by name

	trusted       atomic.Pointer[trustRoot] // from the plan's approval
	freeMemory    float64                   // before anything started
	signerSockets map[string]string         // of the stock nodes that have an accomplice, by name

	// The holders pass proposals on the chain, and move stake on the hub.
	holder, hubHolder *ibcclient.Account

	// Each of these ends with the one before it, if not sooner.
	contact     context.Context // ends if this host is interrupted, or has lost the first
	loseContact context.CancelCauseFunc
	life        context.Context // ends, with a cause, when the run cannot go on
	end         context.CancelCauseFunc
	playing     context.Context // ends when the run starts to wind down
	stopPlaying context.CancelFunc

	jobs  sync.WaitGroup
	steps sync.Map // of the set-up, under way
	tip   atomic.Pointer[tip]

	mu       sync.Mutex
	approved []string     // for each leg so far, the consumer that its plan names, if any
	opened   []openedLink // to the linked chains

	proposing sync.Mutex
	routeOver atomic.Bool // no handoff is still to come

	churns struct {
		sync.Mutex
		count int
	}
}

var errClosed = errors.New("the rehearsal is over")

// Prepare checks that the scenario can run here, claims its folder and ports, and
// waits for the other hosts. It starts no node. The network lives until ctx ends or Close is called.
func Prepare(ctx context.Context, s scenario.Scenario, options Options) (_ *Network, err error) {
	n := &Network{Scenario: s, narrator: newNarrator(options.Progress), wire: wire.New(), profiled: options.Profile, rival: options.Rival}
	n.contact, n.loseContact = context.WithCancelCause(ctx)
	n.life, n.end = context.WithCancelCause(n.contact)
	n.playing, n.stopPlaying = context.WithCancel(n.life)
	defer func() {
		if err != nil {
			n.Close()
		}
	}()

	if err := stranger.CheckNames(s.Strangers.Attacks); err != nil {
		return nil, err
	}
	if n.binaries, err = findBinaries(options, s); err != nil {
		return nil, err
	}
	var traps map[string]*crash.Trap
	if s.Uses(scenario.Crash) {
		if traps, err = findTraps(n.binaries); err != nil {
			return nil, err
		}
	}
	if n.out, err = filepath.Abs(options.Out); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(n.out, 0o750), n.layOut(options)); err != nil {
		return nil, err
	}
	if err := n.claimFolder(ctx); err != nil {
		return nil, err
	}
	// A returning machine's share is already on its disk.
	if need := n.Layout.Need(n.host.Name); !n.returning {
		if err := machine.CheckRoom(n.out, machine.Need{DiskBytes: need.DiskBytes, MemoryBytes: need.MemoryBytes}); err != nil {
			return nil, err
		}
	}
	for _, name := range n.profiled {
		if p := n.Layout.Process(name); p == nil || p.Profiler == "" {
			return nil, fmt.Errorf("there is no process %q that can be profiled", name)
		}
	}
	if free, known := machine.FreeMemory(); known {
		n.freeMemory = free
	} else {
		n.freeMemory = n.host.Has.MemoryBytes
	}

	if n.record, err = record.Create(record.Dir(n.out), "run-"+n.host.Name); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(record.Dir(n.out), "scenario.toml"), []byte(s.Source), 0o600); err != nil {
		return nil, err
	}
	if n.processes, err = process.NewSupervisor(n.path("logs"), n.exited); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(n.path("homes"), 0o700), os.MkdirAll(n.path(profilesFolder), 0o750)); err != nil {
		return nil, err
	}
	if n.log, err = os.OpenFile(n.path("logs", "run.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, err
	}
	n.narrator.log = n.log
	if err := n.joinExchange(); err != nil {
		return nil, err
	}
	if err := n.callTheRoll(); err != nil {
		return nil, err
	}
	if err := n.dial(); err != nil {
		return nil, err
	}
	if n.faults, err = n.newEngine(traps); err != nil {
		return nil, err
	}
	n.openVoteLogs()
	n.takePart()
	return n, nil
}

// Context ends when the network does. If a process has died, its cause says
// which, and shows the end of its log.
func (n *Network) Context() context.Context { return n.life }

// Close kills every process. It may be called more than once.
func (n *Network) Close() {
	n.stopRunning()
	n.loseContact(errClosed)
	if n.member != nil {
		n.member.Close()
	}
	if n.board != nil {
		n.board.Close()
	}
	if n.record != nil {
		_ = n.record.Close() // Run has closed it already, and seen the error
	}
	if n.log != nil {
		_ = n.log.Close()
	}
	if n.ports != nil {
		n.ports.Release()
	}
}

func (n *Network) stopRunning() {
	n.end(errClosed)
	if n.processes != nil {
		n.processes.Close()
	}
	n.jobs.Wait()
	n.wire.Close()
}

func (n *Network) path(parts ...string) string {
	return filepath.Join(append([]string{n.out}, parts...)...)
}

func (n *Network) mark(mark record.Mark) {
	n.record.Write(record.Entry{Chain: n.Layout.Chain.ID, Mark: &mark})
}

// background runs a job beside the main line. Its failure ends the run,
// unless ctx had ended first.
func (n *Network) background(ctx context.Context, job func(context.Context) error) {
	n.jobs.Go(func() {
		if err := job(ctx); err != nil && ctx.Err() == nil {
			n.end(err)
		}
	})
}
