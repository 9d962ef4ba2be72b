package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/cluster"
	"example.org/changeover/lab/rehearsal/faults"
	"example.org/changeover/lab/rehearsal/followedhub"
	"example.org/changeover/lab/rehearsal/governance"
	"example.org/changeover/lab/rehearsal/internal/jobs"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/steps"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/monitor"
	"example.org/changeover/lab/rehearsal/programs"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/lab/rehearsal/stake"
	"example.org/changeover/lab/rehearsal/uploads"
	"example.org/changeover/x/changeover/types"
)

// The conductor is the first host's. It takes the run through its stages, and decides when it is over.
// It touches no process: each host's share does that, on hearing of a stage.
type conductor struct {
	*site.Site
	cluster    *cluster.Cluster
	life       *jobs.Group
	steps      *steps.Steps
	binaries   programs.Binaries
	chains     *chains.Chains
	governance *governance.Governance
	followed   followedhub.Hub
	stake      *stake.Stake
	uploads    *uploads.Uploads
	monitor    *monitor.Monitor
	faults     *faults.Engine
	manifest   *manifest

	routeOver atomic.Bool // no handoff is still to come
}

// awaitFaults returns when no fault is left to undo, or is sure to come due.
func (c *conductor) awaitFaults(ctx context.Context) error {
	return waiting.Poll(ctx, 100*time.Millisecond, func() (bool, error) { return !c.faults.Outlook().Busy, nil })
}

// awaitCalm returns when the load has run for its time since the last fault
// began or ended. A fault that is still awaited keeps it waiting for as long as
// the changeover could bring it about.
func (c *conductor) awaitCalm(ctx context.Context) error {
	began := time.Now()
	return waiting.Poll(ctx, 100*time.Millisecond, func() (bool, error) {
		o := c.faults.Outlook()
		calm := min(time.Since(began), time.Since(o.LastChange))
		hopeful := o.Awaited > 0 && !c.routeOver.Load() && !c.stalled()
		return !o.Busy && !hopeful && calm >= c.Scenario.Load.After, nil
	})
}

func (c *conductor) conduct() error {
	if err := c.manifest.write(); err != nil {
		return err
	}
	limit := c.Scenario.Limit
	ctx, cancel := context.WithTimeoutCause(c.life.Context(), limit, fmt.Errorf("the run was not over within its limit of %s", limit))
	defer cancel()
	if err := c.play(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (c *conductor) play(ctx context.Context) error {
	c.life.Go(ctx, c.monitor.FollowSteps)
	if err := c.start(ctx); err != nil {
		return err
	}
	if err := c.startCarriers(); err != nil {
		return err
	}
	consumer, err := c.governance.ConsumerFor(ctx, 0)
	if err != nil {
		return err
	}

	if c.Scenario.Chain.App == scenario.Wasm { // so that the load has something to call, however short its time before the plan
		if err := c.uploads.Once(ctx); err != nil {
			return err
		}
	}

	watching, stop := context.WithCancel(ctx)
	defer stop()
	c.life.Go(watching, c.monitor.Follow)
	c.life.Go(watching, c.monitor.FollowHealth)
	c.life.Go(watching, c.monitor.ServePage)
	c.life.Go(watching, c.followed.Narrate)
	run, err := c.readRecord(ctx)
	if err != nil {
		return err
	}
	if err := c.survey(ctx, firstSurvey, run); err != nil {
		return err
	}
	c.life.Go(watching, c.spotCheck)
	if err := c.handOverUnderLoad(ctx, consumer); err != nil {
		return err
	}
	if err := c.awaitFaults(ctx); err != nil {
		return err
	}
	if run, err = c.drain(ctx); err != nil {
		return err
	}
	return errors.Join(c.survey(ctx, lastSurvey, run), c.faults.Err())
}

func (c *conductor) handOverUnderLoad(ctx context.Context, consumer string) error {
	if err := loadSigned.pass(ctx, c.cluster, time.Now()); err != nil {
		return err
	}
	status, err := c.chains.Await(ctx, func(*types.QueryStatusResponse) bool { return true })
	if err != nil {
		return err
	}
	c.Mark(record.Mark{Kind: record.LoadBegan})
	if err := loadBegun.state(ctx, c.cluster, status.Height); err != nil {
		return err
	}
	c.Narrator.Say("load begins: %g transactions a second", c.Scenario.Load.Rate)
	churning, stop := context.WithCancel(ctx)
	defer stop()
	c.life.Go(churning, c.stake.ChurnSteadily)
	if c.Scenario.Chain.App == scenario.Wasm {
		c.life.Go(churning, c.uploads.Continually)
	}

	began := time.Now()
	if err := wait.For(ctx, c.Scenario.Load.Before); err != nil {
		return err
	}
	if err := c.approveUnlessStalled(ctx, 0, consumer); err != nil {
		return err
	}
	onward, halt := context.WithCancel(ctx)
	halted := make(chan struct{})
	c.life.Go(ctx, func(ctx context.Context) error {
		defer close(halted)
		return c.followRoute(ctx, onward)
	})
	err = c.awaitOutcome(ctx)
	halt()
	if <-halted; err != nil {
		return err
	}
	if err := wait.For(ctx, c.Scenario.Load.Overload.Lasts()-time.Since(began)); err != nil {
		return err
	}
	if err := loadEnded.state(ctx, c.cluster, time.Now()); err != nil {
		return err
	}
	c.Mark(record.Mark{Kind: record.LoadEnded})
	c.Narrator.Say("load ends")
	return nil
}

// approveUnlessStalled gives up on a chain that faults have stopped before
// governance could vote. That is an outcome, and no failure of the run.
func (c *conductor) approveUnlessStalled(ctx context.Context, leg int, consumer string) error {
	errStalled := errors.New("the chain has stalled")
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	c.life.Go(ctx, func(ctx context.Context) error {
		defer giveUp(errStalled)
		return waiting.Poll(ctx, time.Second, func() (bool, error) { return c.stalledForGood(), nil })
	})
	if err := c.governance.ApprovePlan(ctx, leg, consumer); !errors.Is(context.Cause(ctx), errStalled) {
		return err
	}
	return nil
}

// awaitOutcome returns when the load has run for long enough after the last switch
// or, if none is expected, after the last fault.
func (c *conductor) awaitOutcome(ctx context.Context) error {
	if c.Scenario.Expect != scenario.Switched {
		return c.awaitCalm(ctx)
	}
	err := waiting.Poll(ctx, 50*time.Millisecond, func() (bool, error) {
		return c.routeOver.Load() || c.stalledForGood(), nil
	})
	if err != nil {
		return err
	}
	return wait.For(ctx, c.Scenario.Load.After)
}
