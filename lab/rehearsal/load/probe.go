package load

import (
	"context"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/x/changeover/types"
)

const (
	probeInterval = time.Second
	// switchWindow is how long after L the probes go on.
	switchWindow = time.Minute
	// statusInterval is short, since with short blocks so is the time from arming to L.
	statusInterval = 100 * time.Millisecond
)

// window tells, from what the module says over time, when probes are wanted.
type window struct {
	handoff int64     // the last L seen committed
	ends    time.Time // of that handoff's switch window
	armed   bool
}

func (w *window) update(status *types.QueryStatusResponse, now time.Time) {
	phase, handoff := status.Changeover.Phase, status.Changeover.HandoffHeight
	w.armed = phase == types.PhaseArmed || phase == types.PhaseCommitted
	if (phase == types.PhaseCommitted || phase == types.PhaseSwitched) && status.Height >= handoff && handoff != w.handoff {
		w.handoff, w.ends = handoff, now.Add(switchWindow)
	}
}

func (w *window) open(now time.Time) bool { return w.armed || now.Before(w.ends) }

// probe sends a packet each way on each link every second, from arming to the end of the switch
// window, so that a link's recovery is timed by the link and not by when the load next uses it.
func (c *client) probe(offering, sending context.Context) {
	statuses := make(chan *types.QueryStatusResponse)
	go c.watchStatus(offering, statuses)
	var w window
	var next <-chan time.Time // nil while no probes are wanted
	for {
		select {
		case status := <-statuses:
			if w.update(status, time.Now()); next == nil && w.open(time.Now()) {
				next = time.After(0)
			}
		case now := <-next:
			if next = nil; w.open(now) {
				next = time.After(time.Until(now.Add(probeInterval)))
				c.offerProbes(sending, now)
			}
		case <-offering.Done():
			return
		}
	}
}

func (c *client) offerProbes(ctx context.Context, due time.Time) {
	for link := range c.cfg.Links {
		for _, inbound := range []bool{false, true} {
			probe := order{kind: record.Probe, link: link, inbound: inbound, amount: 1, timeout: c.cfg.MaxPacketTimeout}
			c.offer(ctx, prepared{order: probe}, due)
			if probe.v2 = c.cfg.Links[link].hasV2(); probe.v2 { // its clients are others, and must cross too
				c.offer(ctx, prepared{order: probe}, due)
			}
		}
	}
}

// watchStatus passes on the module's status after each block.
func (c *client) watchStatus(ctx context.Context, statuses chan<- *types.QueryStatusResponse) {
	for wait.Sleep(ctx, statusInterval) {
		_, moved := c.home.position()
		status := new(types.QueryStatusResponse)
		if c.home.endpoint.query(ctx, "/changeover.v1.Query/Status", &types.QueryStatusRequest{}, status) != nil {
			continue
		}
		select {
		case statuses <- status:
		case <-ctx.Done():
		}
		select {
		case <-moved:
		case <-ctx.Done():
		}
	}
}
