package rehearsal

import (
	"context"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/governance"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/programs"
	"example.org/changeover/x/changeover/types"
)

// followRoute sees the first plan through, and has each later one approved when
// the load has run for its time since the last switch. It begins nothing new
// once onward has ended, but leaves no approval half done.
func (c *conductor) followRoute(ctx, onward context.Context) error {
	defer c.routeOver.Store(true)
	for leg := 1; c.awaitSwitch(onward, leg) && leg < len(c.Scenario.Plan.Route); leg++ {
		due := time.Now().Add(c.Scenario.Load.Before)
		var consumer string
		err := waiting.Persist(onward, func() (err error) { consumer, err = c.governance.ConsumerFor(onward, leg); return err })
		if !wait.Sleep(onward, time.Until(due)) || onward.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		if err := c.approveUnlessStalled(ctx, leg, consumer); err != nil {
			return err
		}
	}
	return nil
}

// awaitSwitch waits for the chain to have changed hands so many times. It
// reports false if ctx ends first, or the plan is cancelled for good.
func (c *conductor) awaitSwitch(ctx context.Context, handoffs int) (done bool) {
	_ = waiting.Poll(ctx, 50*time.Millisecond, func() (bool, error) {
		mayBeRenewed := c.faults.Outlook().Busy
		status := c.monitor.LastTip().Status
		if done = site.Switched(status) && int(status.Handoffs) == handoffs; done {
			c.Narrator.Say("the new set committed block %d", status.Changeover.HandoffHeight+1)
		}
		return done || status.Changeover.Phase == types.PhaseCancelled && !mayBeRenewed, nil
	})
	return done
}

// approved has the hosts start a leg's new nodes, unless an earlier approval of it did.
func (c *conductor) approved(ctx context.Context, a governance.Approval) error {
	if err := c.manifest.write(); err != nil || a.Renewed {
		return err
	}
	root := programs.TrustRoot{HubClient: c.chains.HubLink.B.ClientID, Height: a.Header.Height, Hash: a.Header.Hash()}
	return planApproved(a.Leg).pass(ctx, c.cluster, root)
}
