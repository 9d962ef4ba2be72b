package rehearsal

import (
	"context"
	"sync/atomic"
	"time"

	"changeover/audit/record"
	"changeover/rehearsal/survey"
)

const (
	// drainLimit is how long links have to settle, from when all their relayers are awake.
	drainLimit = 120 * time.Second
	// stallLimit is longer than any pause that the promises allow a chain with a quorum.
	stallLimit = 65 * time.Second
)

// drain waits until nothing more can be learnt: everything that still can has
// settled, or its time is up.
func (n *Network) drain(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var lastPacketsSent atomic.Bool
	n.background(ctx, func(ctx context.Context) error {
		defer lastPacketsSent.Store(true)
		return n.sendLastPackets(ctx)
	})
	if err := n.awaitSleepers(ctx); err != nil {
		return err
	}

	n.narrator.say("draining, for at most %s", drainLimit)
	deadline := time.Now().Add(drainLimit)
	err := poll(ctx, time.Second, func() (bool, error) {
		if time.Now().After(deadline) {
			return true, nil
		}
		// A stall holds up the last of the load here, but not on the linked chains.
		if !n.stalled() && (!lastPacketsSent.Load() || !n.loadSaved()) {
			return false, nil
		}
		if err := n.awaitRecord(ctx); err != nil {
			return false, err
		}
		outstanding, err := survey.Outstanding(record.Dir(n.out))
		return len(outstanding) == 0, err
	})
	if err != nil {
		return err
	}
	n.mark(record.Mark{Kind: record.DrainEnded})
	return nil
}

// awaitSleepers returns once the relayers that fall behind have woken. They
// count blocks from the handoff, so without one they must be told to.
func (n *Network) awaitSleepers(ctx context.Context) error {
	behind := n.Scenario.Behind()
	if behind == 0 {
		return nil
	}
	n.narrator.say("waiting for relayers to fall %d blocks behind", behind)
	err := poll(ctx, 200*time.Millisecond, func() (bool, error) {
		s := n.lastTip().status
		return !switched(s) || n.stalled() || s.Height >= s.Changeover.HandoffHeight+behind, nil
	})
	if err != nil {
		return err
	}
	return sleepersOverdue.pass(ctx, n, time.Now())
}

// stalled gives a chain its full time from the last change in the faults.
func (n *Network) stalled() bool {
	return min(time.Since(n.lastTip().advanced), time.Since(n.faults.Outlook().LastChange)) > stallLimit
}

func (n *Network) stalledForGood() bool { return n.stalled() && !n.faults.Outlook().Busy }

// loadSaved relies on a load client's leaving once all that it offered is saved.
func (n *Network) loadSaved() bool {
	for _, said := range n.loadNotes() {
		if said.Loading {
			return false
		}
	}
	return true
}
