package rehearsal

import (
	"context"
	"sync/atomic"
	"time"

	"example.org/changeover/lab/audit"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/relayer"
)

const (
	// glanceLimit is the longest that the record goes unread while transfers are seen to be under way. Some may never clear.
	glanceLimit = 30 * time.Second
	// While they are, a reading is followed by a rest this many times as long, since it takes cores from those who clear them.
	restsPerReading = 10
	// stallLimit is longer than any pause that the promises allow a chain with a quorum.
	stallLimit = 65 * time.Second
)

// drain waits until nothing more can be learnt: everything that still can has settled, or its time
// is up. It returns the record as it then was, since a large one takes long to read again.
func (c *conductor) drain(ctx context.Context) (*history.Run, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var lastPacketsSent atomic.Bool
	c.life.Go(ctx, func(ctx context.Context) error {
		defer lastPacketsSent.Store(true)
		return c.chains.SendLastPackets(ctx)
	})
	if err := c.awaitSleepers(ctx); err != nil {
		return nil, err
	}

	drainLimit := history.Drain(c.HubEpoch())
	c.Narrator.Say("draining, for at most %s", drainLimit)
	began := time.Now()
	restUntil := began
	if len(c.Hosts) > 1 {
		restUntil = began.Add(glanceLimit)
	}
	var settled *history.Run
	err := waiting.Poll(ctx, time.Second, func() (bool, error) {
		if time.Since(began) > drainLimit {
			return true, nil
		}
		// A stall holds up the last of the load here, but not on the linked chains.
		if !c.stalled() && (!lastPacketsSent.Load() || !c.cluster.LoadSaved()) {
			return false, nil
		}
		if time.Now().Before(restUntil) && !c.monitor.TransfersCleared(ctx) {
			return false, nil
		}
		reading := time.Now()
		run, err := c.readRecord(ctx)
		if err != nil {
			return false, err
		}
		restUntil = time.Now().Add(min(restsPerReading*time.Since(reading), glanceLimit))
		if outstanding := audit.Outstanding(run); len(outstanding) == 0 {
			settled = run
		} else if len(c.Hosts) > 1 {
			c.Narrator.Say("  not yet: %s", outstanding[0])
		}
		return settled != nil, nil
	})
	if err != nil {
		return nil, err
	}
	if settled == nil {
		c.Mark(record.Mark{Kind: record.DrainEnded})
		return c.readRecord(ctx)
	}
	c.Record.Write(record.Entry{At: settled.End(), Chain: c.Layout.Chain.ID, Mark: &record.Mark{Kind: record.DrainEnded}})
	return settled, nil
}

// awaitSleepers returns once the relayers that fall behind have woken. They
// count blocks from the handoff, so without one they must be told to.
func (c *conductor) awaitSleepers(ctx context.Context) error {
	behind := c.Scenario.Behind()
	if behind == 0 {
		return nil
	}
	c.Narrator.Say("waiting for relayers to fall %d blocks behind", behind)
	err := waiting.Poll(ctx, 200*time.Millisecond, func() (bool, error) {
		s := c.monitor.LastTip().Status
		return !site.Switched(s) || c.stalled() ||
			s.Height >= s.Changeover.HandoffHeight+behind && relayer.Rested(s.Changeover, behind, c.Scenario.Chain.BlockTime), nil
	})
	if err != nil {
		return err
	}
	return sleepersOverdue.pass(ctx, c.cluster, time.Now())
}

// stalled gives a chain its full time from the last change in the faults.
func (c *conductor) stalled() bool {
	return min(time.Since(c.monitor.LastTip().Advanced), time.Since(c.faults.Outlook().LastChange)) > stallLimit
}

func (c *conductor) stalledForGood() bool { return c.stalled() && !c.faults.Outlook().Busy }
