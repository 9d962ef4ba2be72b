package relay

import (
	"context"
	"slices"
)

// mostPlans ends a pass however long its backlog lasts, so that it is reported, and what it has passed over is tried again.
const mostPlans = 8

type msgSet map[msgID]bool

type msgID struct {
	lane lane
	owed
}

func (e pendingMsg) id() msgID { return msgID{e.lane, owed{e.kind, e.packet.sequence}} }

func (s msgSet) has(m pendingMsg) bool { return s[m.id()] }

func (s msgSet) add(msgs []pendingMsg) {
	for _, m := range msgs {
		s[m.id()] = true
	}
}

// mayPlanAhead waits until half of the last plan has gone, if that was a backlog's, and reports whether all is well so far.
// A relayer of last resort never does: it would take its own deliveries for a rival's.
func (d *delivery) mayPlanAhead(last []pendingMsg) bool {
	if d.options.Patience > 0 || !d.isBacklog(last) {
		return false
	}
	<-d.turns[max(0, len(d.turns)-1-len(last)/d.options.MaxBatch/2)].begun
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stalled != nil || d.all.lost > 0 || d.all.err != nil || d.lastTransit() >= expiryMargin {
		return false
	}
	if len(d.all.delivered) > 0 {
		d.adjustWindow(d.all)
	}
	return true
}

// isBacklog is false if any message depends on another, since only the end of a pass shows what became of that.
func (c *relayer) isBacklog(msgs []pendingMsg) bool {
	return len(msgs) > c.options.MaxBatch && !slices.ContainsFunc(msgs, pendingMsg.followsOthers)
}

// planAhead leaves any trouble, and all but more of a backlog, to the next pass.
func (c *relayer) planAhead(ctx context.Context, taken msgSet) (plannedAt int64, _ []pendingMsg) {
	header, err := c.From.Chain.Latest(ctx)
	if err != nil {
		return 0, nil
	}
	more, err := c.pendingMsgs(ctx, header, taken)
	if err != nil || !c.isBacklog(more) {
		return 0, nil
	}
	return header.Height, more
}
