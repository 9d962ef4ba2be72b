package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"changeover/audit/record"
	"changeover/internal/wait"
	"changeover/rehearsal/layout"
	"changeover/rehearsal/scenario"
	"changeover/x/changeover/types"
)

// Run plays the scenario to its end, and stops every process. It leaves a
// record to audit even when it fails, and the record then says why.
func (n *Network) Run() error {
	defer n.Close()
	limit := n.Scenario.Limit
	ctx, cancel := context.WithTimeoutCause(n.life, limit, fmt.Errorf("the run was not over within its limit of %s", limit))
	defer cancel()

	err := n.play(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		n.mark(record.Mark{Kind: record.RunFailed, Note: err.Error()})
	}
	n.stopAll(layout.Watcher, layout.Load, layout.Relayer, layout.Courier)
	n.stopAll(layout.Observer) // last, since it must see whatever the others did
	for _, node := range n.Layout.Chain.Nodes {
		n.recordUsage(node)
		n.recordSigned(node)
	}
	return errors.Join(err, n.record.Close())
}

func (n *Network) play(ctx context.Context) error {
	if err := n.Start(ctx); err != nil {
		return err
	}
	if err := n.StartCarriers(); err != nil {
		return err
	}
	if err := n.launch(n.Layout.Role(layout.Watcher)...); err != nil {
		return err
	}
	consumer, err := n.LaunchConsumer(ctx, n.NewSet())
	if err != nil {
		return err
	}

	watching, stop := context.WithCancel(ctx)
	defer stop()
	n.background(watching, n.follow)
	n.background(watching, n.sampleUsage)
	if err := n.survey(ctx); err != nil {
		return err
	}
	n.background(watching, n.spotCheck)
	n.jobs.Go(func() { n.faults.Run(watching) })
	if err := n.handOverUnderLoad(ctx, consumer); err != nil {
		return err
	}
	if err := n.awaitFaults(ctx); err != nil {
		return err
	}
	if err := n.drain(ctx); err != nil {
		return err
	}
	return errors.Join(n.survey(ctx), n.faults.Err())
}

func (n *Network) handOverUnderLoad(ctx context.Context, consumer string) error {
	n.mark(record.Mark{Kind: record.LoadBegan})
	if err := n.launch(n.Layout.Role(layout.Load)...); err != nil {
		return err
	}
	n.narrator.say("load begins: %g transactions a second", n.Scenario.Load.Rate)
	churning, stop := context.WithCancel(ctx)
	defer stop()
	n.background(churning, n.churnSteadily)

	if err := wait.For(ctx, n.Scenario.Load.Before); err != nil {
		return err
	}
	if err := n.approveUnlessStalled(ctx, consumer); err != nil {
		return err
	}
	if err := n.awaitOutcome(ctx); err != nil {
		return err
	}
	if err := os.WriteFile(n.loadStopFile(), nil, 0o600); err != nil {
		return err
	}
	n.mark(record.Mark{Kind: record.LoadEnded})
	n.narrator.say("load ends")
	return nil
}

// approveUnlessStalled gives up on a chain that faults have stopped before
// governance could vote. That is an outcome, and no failure of the run.
func (n *Network) approveUnlessStalled(ctx context.Context, consumer string) error {
	errStalled := errors.New("the chain has stalled")
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	n.background(ctx, func(ctx context.Context) error {
		defer giveUp(errStalled)
		return poll(ctx, time.Second, func() (bool, error) { return n.stalledForGood(), nil })
	})
	if err := n.ApprovePlan(ctx, consumer); !errors.Is(context.Cause(ctx), errStalled) {
		return err
	}
	return nil
}

// awaitOutcome returns when the load has run for long enough after the switch
// or, if none is expected, after the last fault.
func (n *Network) awaitOutcome(ctx context.Context) error {
	if n.Scenario.Expect != scenario.Switched {
		return n.awaitCalm(ctx)
	}
	err := poll(ctx, 50*time.Millisecond, func() (bool, error) {
		return over(n.lastTip().status) || n.stalledForGood(), nil
	})
	if err != nil {
		return err
	}
	if status := n.lastTip().status; switched(status) {
		n.narrator.say("the new set committed block %d", status.Changeover.HandoffHeight+1)
	}
	return wait.For(ctx, n.Scenario.Load.After)
}

// over reports whether the changeover has ended, one way or the other.
func over(s *types.QueryStatusResponse) bool {
	return switched(s) || s.Changeover.Phase == types.PhaseCancelled
}

// switched reports whether the new set has committed a block.
func switched(s *types.QueryStatusResponse) bool {
	return s.Changeover.Phase == types.PhaseSwitched || s.Changeover.Phase == types.PhaseSettled
}
