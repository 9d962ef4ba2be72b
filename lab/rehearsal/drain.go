package rehearsal

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.org/changeover/lab/audit"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

const (
	// glanceLimit is how long the record goes unread while transfers are seen to be under way. Some may never clear.
	glanceLimit = 30 * time.Second
	// stallLimit is longer than any pause that the promises allow a chain with a quorum.
	stallLimit = 65 * time.Second
)

// drain waits until nothing more can be learnt: everything that still can has settled, or its time
// is up. It returns the record as it then was, since a large one takes long to read again.
func (n *Network) drain(ctx context.Context) (*history.Run, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var lastPacketsSent atomic.Bool
	n.background(ctx, func(ctx context.Context) error {
		defer lastPacketsSent.Store(true)
		return n.sendLastPackets(ctx)
	})
	if err := n.awaitSleepers(ctx); err != nil {
		return nil, err
	}

	drainLimit := history.Drain(n.hubEpoch())
	n.narrator.say("draining, for at most %s", drainLimit)
	began := time.Now()
	var settled *history.Run
	err := poll(ctx, time.Second, func() (bool, error) {
		if time.Since(began) > drainLimit {
			return true, nil
		}
		// A stall holds up the last of the load here, but not on the linked chains.
		if !n.stalled() && (!lastPacketsSent.Load() || !n.loadSaved()) {
			return false, nil
		}
		if len(n.hosts) > 1 && time.Since(began) < glanceLimit && !n.transfersCleared(ctx) {
			return false, nil
		}
		run, err := n.readRecord(ctx)
		if err != nil {
			return false, err
		}
		if outstanding := audit.Outstanding(run); len(outstanding) == 0 {
			settled = run
		} else if len(n.hosts) > 1 {
			n.narrator.say("  not yet: %s", outstanding[0])
		}
		return settled != nil, nil
	})
	if err != nil {
		return nil, err
	}
	if settled == nil {
		n.mark(record.Mark{Kind: record.DrainEnded})
		return n.readRecord(ctx)
	}
	n.record.Write(record.Entry{At: settled.End(), Chain: n.Layout.Chain.ID, Mark: &record.Mark{Kind: record.DrainEnded}})
	return settled, nil
}

// transfersCleared is a glance at the chains, to spare a reading of the record that could only say "not yet".
func (n *Network) transfersCleared(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	links := n.askLinks(ctx, make([]int64, len(n.allLinks())))
	return !slices.ContainsFunc(links, func(link linkHealth) bool { return link.uncleared > 0 })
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
