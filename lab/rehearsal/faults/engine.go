package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/lab/rehearsal/wire"
)

// Fleet is the processes that faults act on. Signalling one that isn't running does nothing.
type Fleet interface {
	Start(*layout.Process) error
	// Kill and Stop return when the process is gone.
	Kill(*layout.Process)
	Stop(*layout.Process)
	Pause(*layout.Process)
	Resume(*layout.Process)
	// TakeKey is the command that the operator of a stopped node runs on a new disk.
	TakeKey(*layout.Process) error

	Home(*layout.Process) string
	BehaviourPath(*layout.Process) string
}

// Governance is the chain's.
type Governance interface {
	// Cancel has it cancel the plan.
	Cancel(context.Context) error
	// Renew has it approve a leg's plan again, and cancel it in the same proposal unless that has been done.
	Renew(ctx context.Context, leg int, cancelled bool) error
}

// Config is what an engine needs.
type Config struct {
	Faults     []scenario.Fault
	Layout     *layout.Layout
	Host       string // whose processes the engine acts on
	First      bool   // that host also carries out the faults that are transactions
	Fleet      Fleet
	Governance Governance
	Wire       *wire.Network
	Facts      Facts
	// Crash makes a process die in its next commit, and returns when it is gone.
	Crash func(context.Context, *layout.Process) error
	// Churn moves a percentage of the hub's power between some of its validators.
	Churn func(ctx context.Context, percent float64, among []*layout.Process) error
	// Delegate bonds a fault's amount to the validators of some nodes.
	Delegate func(context.Context, scenario.Fault, []*layout.Process) error
	// Followed carries out a fault with one of [scenario.FollowVerbs]. Its undo is nil if there is nothing to undo.
	Followed func(context.Context, scenario.Fault, []*layout.Process) (undo func() error, _ error)
	// Departed is told, on every host, of the processes that a fault has taken away for good.
	Departed func(names []string) error
	// Report is told when a fault in which the host has a part begins, ends or fails. It may be called concurrently.
	Report func(record.Fault)
}

// Engine issues a scenario's faults as they come due, and undoes them. Each host has one.
type Engine struct {
	Config
	targets map[string]*target
	lookout *lookout
	made    time.Time

	mu         sync.Mutex
	states     []state // of each fault
	lastChange time.Time
	failures   error
}

type state struct {
	begun    bool
	underway bool     // still to be carried out or undone
	holds    []string // until it is undone
}

// New returns an engine that does nothing until it is run.
func New(cfg Config) *Engine {
	e := &Engine{Config: cfg, made: time.Now(), targets: map[string]*target{}, states: make([]state, len(cfg.Faults))}
	for _, p := range layout.On(cfg.Host, cfg.Layout.Processes) {
		e.targets[p.Name] = newTarget(p, cfg.Fleet)
	}
	e.lookout = newLookout(cfg.Layout)
	return e
}

// Launch starts a process for the first time, under whatever faults already
// hold it. One that they hold down starts when they are undone.
func (e *Engine) Launch(p *layout.Process) error { return e.targets[p.Name].launch() }

// Excuses reports whether a fault explains why a process has ended unasked, and
// if so does what its operator would. That is so only of a stock node: on damaged data, or cut off as it joins.
func (e *Engine) Excuses(name string) bool {
	t := e.targets[name]
	return t != nil && t.revive()
}

// Run issues faults until ctx ends, which leaves them as they stand. Call it when the load begins, with the height then.
func (e *Engine) Run(ctx context.Context, height int64) {
	if len(e.Faults) == 0 {
		return
	}
	var running sync.WaitGroup
	defer running.Wait()
	e.lookout.begin(height)
	running.Go(func() { e.lookout.run(ctx, e.watched(), e.syncsFollowed()) })
	running.Go(func() { e.keepBackups(ctx) })
	heard := make([]chan sighting, len(e.Faults))
	for i := range heard {
		heard[i] = make(chan sighting, 1)
		running.Go(func() { e.hear(ctx, i, heard[i]) })
	}

	const precision = 20 * time.Millisecond // of triggers by the clock; a new height wakes us at once
	var clock <-chan time.Time              // only the first host goes by it
	if e.First {
		clock = time.Tick(precision)
	}
	for {
		for i, f := range e.Faults {
			if e.state(i).begun || len(heard[i]) == 0 && !e.sees(f) {
				continue
			}
			if len(heard[i]) == 0 {
				e.tell(ctx, i)
			}
			select {
			case seen := <-heard[i]:
				names, err := e.choose(i, seen)
				running.Go(func() { e.carryOut(ctx, i, seen.At, names, err) })
			case <-ctx.Done():
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-e.lookout.news:
		case <-clock:
		}
	}
}

// An Outlook says what is left of the faults.
type Outlook struct {
	// Busy is true while a fault is to be undone, or is sure to come due.
	Busy bool
	// Awaited counts the faults that have not come due.
	Awaited int
	// LastChange is when a fault last began or ended; zero if none has.
	LastChange time.Time
}

// Outlook is for deciding when the load and the run may end.
func (e *Engine) Outlook() Outlook {
	e.mu.Lock()
	defer e.mu.Unlock()
	o := Outlook{LastChange: e.lastChange}
	for i, s := range e.states {
		if !s.begun {
			o.Awaited++
		}
		o.Busy = o.Busy || s.underway || !s.begun && e.lookout.coming(e.Faults[i].Leg, e.Faults[i].At)
	}
	return o
}

// Err lists the faults that could not be carried out or have not come due.
// At the end of a run, either fails it.
func (e *Engine) Err() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	err := e.failures
	for i, s := range e.states {
		if !s.begun {
			err = errors.Join(err, fmt.Errorf("the fault %q never came due", e.Faults[i]))
		}
	}
	return err
}

// choose runs for one fault at a time, so that each sees whom the earlier ones hold.
func (e *Engine) choose(i int, seen sighting) (names []string, err error) {
	f := e.Faults[i]
	if f.Who.Group != "" {
		names, err = pick(f, seen.field(), e.Layout.Draws(fmt.Sprint("fault/", i)))
	}
	if f.Do == scenario.Leave {
		names = e.Layout.WithSentries(names)
	}
	s := state{begun: true, underway: true}
	if !f.Do.IsTransaction() {
		s.holds = names
	}
	e.setState(i, s)
	return names, err
}

func (e *Engine) carryOut(ctx context.Context, i int, sighted time.Time, names []string, err error) {
	f, began := e.Faults[i], time.Now()
	if sighted.Before(e.made) { // while this host was down
		if began = sighted; f.For > 0 && time.Since(began) > f.For {
			e.setState(i, state{begun: true})
			return
		}
	}
	var undo func() error
	if err == nil {
		e.report(record.Fault{Index: i, Nodes: names})
		undo, err = e.impose(ctx, i, names)
	}
	if err == nil && removesForGood(f) {
		err = e.Departed(names)
	}
	switch {
	case ctx.Err() != nil:
		return
	case err != nil:
	case undo != nil && f.For == 0:
		e.setState(i, state{begun: true, holds: names})
		return
	case undo != nil:
		if !wait.Sleep(ctx, f.For-time.Since(began)) {
			return
		}
		err = undo()
	}
	if err != nil {
		e.fail(i, names, err)
	} else {
		e.report(record.Fault{Index: i, Nodes: names, Ended: true, Flipped: e.flippedBy(i, names)})
	}
	e.setState(i, state{begun: true})
}

// impose returns a nil undo for a fault that is over once it is done.
func (e *Engine) impose(ctx context.Context, i int, names []string) (undo func() error, err error) {
	f := e.Faults[i]
	infallible := func(undo func()) func() error { return func() error { undo(); return nil } }
	if !e.First && f.Do.IsTransaction() {
		return nil, nil
	}
	switch f.Do { // the rest act on each process
	case scenario.Cancel:
		if f.For > 0 {
			undo = func() error { return e.Governance.Renew(ctx, f.Leg, true) }
		}
		return undo, e.Governance.Cancel(ctx)
	case scenario.Replan:
		return nil, e.Governance.Renew(ctx, f.Leg, false)
	case scenario.Churn:
		return nil, e.Churn(ctx, f.Amount.Percent, e.processes(names))
	case scenario.Delegate:
		return nil, e.Delegate(ctx, f, e.processes(names))
	case scenario.OptOut, scenario.Unbond, scenario.ForkHub, scenario.HandOver:
		return e.Followed(ctx, f, e.processes(names))
	case scenario.Crash:
		return infallible(func() {}), e.each(names, func(t *target) error { return e.crash(ctx, i, t) })
	case scenario.Attack:
		_ = e.each(names, func(t *target) error { return t.enlist(names) }) // which cannot fail
	case scenario.Partition:
		note := func(change int) error {
			return e.each(names, func(t *target) error { t.notePartition(change); return nil })
		}
		heal := e.Wire.Partition(names...)
		return func() error { heal(); return note(-1) }, note(1)
	case scenario.Slow:
		return infallible(e.Wire.Delay(f.Amount.Duration, names...)), nil
	case scenario.Throttle:
		return infallible(e.Wire.Throttle(f.Amount.BytesPerSecond, names...)), nil
	}
	undo = func() error { return e.each(names, func(t *target) error { return t.release(i) }) }
	return undo, e.each(names, func(t *target) error { return t.hold(i, f, e.Layout.Draws(fmt.Sprint("fault/", i, "/", t.Name))) })
}

// crash also does its own undoing, since each process dies at a moment of its own, and is down for the fault's time from then.
func (e *Engine) crash(ctx context.Context, i int, t *target) error {
	f := e.Faults[i]
	if t.Chain == e.Layout.Chain.ID {
		e.lookout.letFinish(ctx, t.Process)
	}
	if err := errors.Join(e.Crash(ctx, t.Process), t.hold(i, f, nil)); err != nil || f.For == 0 {
		return err
	}
	if err := wait.For(ctx, f.For); err != nil {
		return err
	}
	return t.release(i)
}

func (e *Engine) processes(names []string) (processes []*layout.Process) {
	for _, name := range names {
		processes = append(processes, e.Layout.Process(name))
	}
	return processes
}

// each acts at once on all that are this host's: a fault is one instant, however many it strikes.
func (e *Engine) each(names []string, act func(*target) error) error {
	errs := make([]error, len(names))
	var acting sync.WaitGroup
	for i, name := range names {
		if e.targets[name] == nil {
			continue
		}
		acting.Go(func() {
			if err := act(e.targets[name]); err != nil {
				errs[i] = fmt.Errorf("%s: %w", name, err)
			}
		})
	}
	acting.Wait()
	return errors.Join(errs...)
}

// flippedBy lets the audit tell what a fault destroyed from what a node then threw away.
func (e *Engine) flippedBy(i int, names []string) map[string][]string {
	if e.Faults[i].Do != scenario.Corrupt {
		return nil
	}
	files := map[string][]string{}
	for _, name := range names {
		if t := e.targets[name]; t != nil {
			files[name] = t.flippedBy(i)
		}
	}
	return files
}

func (e *Engine) report(f record.Fault) {
	do := e.Faults[f.Index].Do
	hasPart := !do.IsTransaction() && slices.ContainsFunc(f.Nodes, func(name string) bool { return e.targets[name] != nil })
	if e.First || hasPart || f.Error != "" {
		e.Report(f)
	}
}

func (e *Engine) fail(i int, names []string, err error) {
	e.report(record.Fault{Index: i, Nodes: names, Error: err.Error()})
	e.mu.Lock()
	defer e.mu.Unlock()
	e.failures = errors.Join(e.failures, fmt.Errorf("the fault %q could not be carried out: %w", e.Faults[i], err))
}

func (e *Engine) state(i int) state {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.states[i]
}

func (e *Engine) setState(i int, s state) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.states[i], e.lastChange = s, time.Now()
}

func (e *Engine) held(name string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.ContainsFunc(e.states, func(s state) bool { return slices.Contains(s.holds, name) })
}
