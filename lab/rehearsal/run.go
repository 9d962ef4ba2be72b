package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/x/changeover/types"
)

// Run plays this host's share of the scenario to its end, and stops every
// process. It leaves the first host a record even when it fails, and the record
// then says why. That host calls judge, and every host returns the verdict.
func (n *Network) Run(judge func() error) error {
	defer n.Close()
	if !n.first() {
		if err := errors.Join(n.awaitEnd(), n.windDown()); err != nil {
			return err
		}
		return n.awaitVerdict()
	}
	err := n.conduct()
	if err != nil {
		n.narrator.say("the run has failed: %s", err)
		n.mark(record.Mark{Kind: record.RunFailed, Note: err.Error()})
	}
	if err = errors.Join(err, n.windDown()); n.contact.Err() != nil {
		return err // interrupted: nobody is waiting for a verdict
	}
	n.narrator.say("every process has stopped; auditing")
	if len(n.hosts) > 1 {
		n.narrator.say("the whole record is here: the other machines are no longer needed")
	}
	began := time.Now()
	err = errors.Join(err, judge())
	n.narrator.note("the audit took %.1fs", time.Since(began).Seconds())
	n.shareVerdict(err)
	return err
}

func (n *Network) conduct() error {
	if err := n.writeManifest(); err != nil {
		return err
	}
	limit := n.Scenario.Limit
	ctx, cancel := context.WithTimeoutCause(n.life, limit, fmt.Errorf("the run was not over within its limit of %s", limit))
	defer cancel()
	if err := n.play(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (n *Network) play(ctx context.Context) error {
	n.background(ctx, n.followSteps)
	if err := n.Start(ctx); err != nil {
		return err
	}
	if err := n.StartCarriers(); err != nil {
		return err
	}
	consumer, err := n.consumerFor(ctx, 0)
	if err != nil {
		return err
	}

	watching, stop := context.WithCancel(ctx)
	defer stop()
	n.background(watching, n.follow)
	n.background(watching, n.followHealth)
	n.background(watching, n.servePage)
	run, err := n.readRecord(ctx)
	if err != nil {
		return err
	}
	if err := n.survey(ctx, firstSurvey, run); err != nil {
		return err
	}
	n.background(watching, n.spotCheck)
	if err := n.handOverUnderLoad(ctx, consumer); err != nil {
		return err
	}
	if err := n.awaitFaults(ctx); err != nil {
		return err
	}
	if run, err = n.drain(ctx); err != nil {
		return err
	}
	return errors.Join(n.survey(ctx, lastSurvey, run), n.faults.Err())
}

func (n *Network) handOverUnderLoad(ctx context.Context, consumer string) error {
	status, err := n.Await(ctx, func(*types.QueryStatusResponse) bool { return true })
	if err != nil {
		return err
	}
	n.mark(record.Mark{Kind: record.LoadBegan})
	if err := loadBegun.state(ctx, n, status.Height); err != nil {
		return err
	}
	n.narrator.say("load begins: %g transactions a second", n.Scenario.Load.Rate)
	churning, stop := context.WithCancel(ctx)
	defer stop()
	n.background(churning, n.churnSteadily)

	if err := wait.For(ctx, n.Scenario.Load.Before); err != nil {
		return err
	}
	if err := n.approveUnlessStalled(ctx, 0, consumer); err != nil {
		return err
	}
	onward, halt := context.WithCancel(ctx)
	halted := make(chan struct{})
	n.background(ctx, func(ctx context.Context) error {
		defer close(halted)
		return n.followRoute(ctx, onward)
	})
	err = n.awaitOutcome(ctx)
	halt()
	if <-halted; err != nil {
		return err
	}
	if err := loadEnded.state(ctx, n, time.Now()); err != nil {
		return err
	}
	n.mark(record.Mark{Kind: record.LoadEnded})
	n.narrator.say("load ends")
	return nil
}

// approveUnlessStalled gives up on a chain that faults have stopped before
// governance could vote. That is an outcome, and no failure of the run.
func (n *Network) approveUnlessStalled(ctx context.Context, leg int, consumer string) error {
	errStalled := errors.New("the chain has stalled")
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	n.background(ctx, func(ctx context.Context) error {
		defer giveUp(errStalled)
		return poll(ctx, time.Second, func() (bool, error) { return n.stalledForGood(), nil })
	})
	if err := n.ApprovePlan(ctx, leg, consumer); !errors.Is(context.Cause(ctx), errStalled) {
		return err
	}
	return nil
}

// awaitOutcome returns when the load has run for long enough after the last switch
// or, if none is expected, after the last fault.
func (n *Network) awaitOutcome(ctx context.Context) error {
	if n.Scenario.Expect != scenario.Switched {
		return n.awaitCalm(ctx)
	}
	err := poll(ctx, 50*time.Millisecond, func() (bool, error) {
		return n.routeOver.Load() || n.stalledForGood(), nil
	})
	if err != nil {
		return err
	}
	return wait.For(ctx, n.Scenario.Load.After)
}

// switched reports whether the new set has committed a block.
func switched(s *types.QueryStatusResponse) bool {
	return s.Changeover.Phase == types.PhaseSwitched || s.Changeover.Phase == types.PhaseSettled
}
