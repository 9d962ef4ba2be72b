package relay

import (
	"context"
	"slices"
	"sync"

	"example.org/changeover/internal/ibcclient"
)

// delivery is one pass's messages on their way to To. In a backlog the next pass is planned meanwhile, or To would stand idle
// from its last block until both chains had been read again.
type delivery struct {
	msgs   []pendingMsg
	proven chan struct{} // From has nothing more to do for it
	done   chan struct{}
	outcome
}

// dispatch returns nil if there is nothing to send.
func (c *relayer) dispatch(ctx context.Context, plannedAt int64, msgs []pendingMsg) *delivery {
	if len(msgs) == 0 {
		return nil
	}
	d := &delivery{msgs: msgs, proven: make(chan struct{}), done: make(chan struct{})}
	proven := sync.OnceFunc(func() { close(d.proven) })
	go func() {
		defer close(d.done)
		defer proven()
		d.outcome = c.deliver(ctx, plannedAt, msgs, proven)
	}()
	return d
}

func (d *delivery) wait() outcome {
	if d == nil {
		return outcome{}
	}
	<-d.done
	return d.outcome
}

// mayOutlastPass is true of a backlog, for a relayer that has no vigil to tell of each outcome, and no context that ends with a pass or a turn.
func (c *relayer) mayOutlastPass(msgs []pendingMsg) bool {
	takesTurns := c.options.TakesTurns && ibcclient.Pairs(c.chains...) > 1
	return len(msgs) > 2*c.options.MaxBatch && c.window >= firstWindow && c.options.Patience == 0 && c.options.Begin == nil && !takesTurns
}

// besides leaves out of a lane's plan what the delivery has in hand. If order matters on the lane, that is all of it.
func (d *delivery) besides(l lane, planned []pendingMsg) []pendingMsg {
	if d == nil {
		return planned
	}
	inHand := map[owed]bool{}
	for _, m := range d.msgs {
		if m.lane.to == l.to {
			inHand[owed{m.kind, m.packet.sequence}] = true
		}
	}
	if len(inHand) > 0 && slices.ContainsFunc(planned, pendingMsg.followsOthers) {
		return nil
	}
	return slices.DeleteFunc(planned, func(m pendingMsg) bool { return inHand[owed{m.kind, m.packet.sequence}] })
}
