// Package rehearsal runs a changeover on real processes, sockets and disks.
//
// [Network.Run] plays a scenario from start to verdict. A test that needs to step in
// makes the same calls on a [Network] itself: Prepare, Start, StartCarriers,
// LaunchConsumer, ApprovePlan and Close.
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
	"time"

	"changeover/audit/record"
	"changeover/internal/wait"
	"changeover/rehearsal/faults"
	"changeover/rehearsal/layout"
	"changeover/rehearsal/machine"
	"changeover/rehearsal/process"
	"changeover/rehearsal/scenario"
	"changeover/rehearsal/wire"
	"changeover/relay"
)

// Options say where a rehearsal finds and leaves things.
type Options struct {
	Out      string    // a folder that no rehearsal has used
	BinDir   string    // holds what "make build" makes
	Progress io.Writer // for people to read; may be nil
}

// Network is the chains of a scenario, and the processes around them.
type Network struct {
	Scenario scenario.Scenario
	Layout   *layout.Layout
	// Chain and Hub are reached through their public endpoints.
	Chain, Hub *relay.Chain
	// HubLink and Links are open once Start has returned.
	HubLink *Link
	Links   []*Link

	out       string
	binaries  binaries
	narrator  *narrator
	ports     *machine.Lease
	wire      *wire.Network
	processes *process.Supervisor
	faults    *faults.Engine
	record    *record.Writer
	genesis   map[string][]byte // by chain id

	nodeMemory    int64             // see memoryShare
	signerSockets map[string]string // of the stock nodes that have an accomplice, by name

	// The holders pass proposals on the chain, and move stake on the hub.
	holder, hubHolder *relay.Account

	life context.Context // ends, with a cause, when the run cannot go on
	end  context.CancelCauseFunc
	jobs sync.WaitGroup
	tip  atomic.Pointer[tip]

	mu       sync.Mutex
	consumer string // the one that the latest plan names

	churns struct {
		sync.Mutex
		count int
	}
}

var errClosed = errors.New("the rehearsal is over")

// Prepare checks that the scenario can run here, and claims its folder and
// ports. It starts no node. The network lives until ctx ends or Close is called.
func Prepare(ctx context.Context, s scenario.Scenario, options Options) (_ *Network, err error) {
	n := &Network{Scenario: s, narrator: newNarrator(options.Progress), wire: wire.New()}
	n.life, n.end = context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			n.Close()
		}
	}()

	if n.binaries, err = findBinaries(options.BinDir, s); err != nil {
		return nil, err
	}
	if n.out, err = claimFolder(options.Out); err != nil {
		return nil, err
	}
	host := layout.Host{Name: "local", Address: "127.0.0.1"}
	draft := layout.New(s, host)
	if err := machine.CheckRoom(n.out, estimate(s, draft)); err != nil {
		return nil, err
	}
	n.nodeMemory = memoryShare(s, draft)
	if n.ports, err = machine.LeasePorts(host.Address, draft.Ports(host.Name)); err != nil {
		return nil, err
	}
	host.FirstPort = n.ports.First
	n.Layout = layout.New(s, host)
	n.faults = n.newEngine()

	if n.record, err = record.Create(record.Dir(n.out), "run"); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(record.Dir(n.out), "scenario.toml"), []byte(s.Source), 0o600); err != nil {
		return nil, err
	}
	if n.processes, err = process.NewSupervisor(n.path("logs"), n.exited); err != nil {
		return nil, err
	}
	return n, n.dial()
}

// Context ends when the network does. If a process has died, its cause says
// which, and shows the end of its log.
func (n *Network) Context() context.Context { return n.life }

// Close kills every process. It may be called more than once.
func (n *Network) Close() {
	n.end(errClosed)
	if n.processes != nil {
		n.processes.Close()
	}
	n.jobs.Wait()
	n.wire.Close()
	if n.record != nil {
		_ = n.record.Close() // Run has closed it already, and seen the error
	}
	if n.ports != nil {
		n.ports.Release()
	}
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

// poll returns once done reports true or fails, or ctx ends.
func poll(ctx context.Context, every time.Duration, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if err := wait.For(ctx, every); err != nil {
			return err
		}
	}
}

// step gives one part of the set-up a deadline, so that a stuck run says so
// early, and shows the logs of the processes most likely to know why.
func (n *Network) step(ctx context.Context, what string, limit time.Duration, suspects []*layout.Process, do func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := do(limited)
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case limited.Err() != nil:
		err = fmt.Errorf("not done after %s: %w", limit, err)
	}
	for _, p := range suspects {
		err = fmt.Errorf("%w\n%s", err, n.processes.Tail(p.Name))
	}
	return fmt.Errorf("%s: %w", what, err)
}

// persist repeats a request for as long as faults, or a node that is catching
// up, keep it from a chain. A chain's refusal is an answer, and is returned.
func persist(ctx context.Context, request func() error) error {
	for {
		err := request()
		if _, refused := errors.AsType[*relay.Refusal](err); refused || err == nil {
			return err
		}
		if wait.For(ctx, 250*time.Millisecond) != nil {
			return err
		}
	}
}
