package faults

import (
	"time"

	"example.org/changeover/lab/rehearsal/scenario"
	changeovertypes "example.org/changeover/x/changeover/types"
)

// A moment is when something was first seen, by the clock and by the chain.
type moment struct {
	at     time.Time
	height int64
}

// progress is what has been seen of one handoff of the route.
type progress struct {
	leg       int
	height    int64
	grewAt    time.Time
	events    map[scenario.Event]moment
	synced    []syncMark // rising
	published int64      // the L that is expected, for as long as the gate is armed
	certain   int64      // L, once the swap can't be undone
}

type syncMark struct {
	percent float64
	moment
}

func newProgress(leg int) *progress { return &progress{leg: leg, events: map[scenario.Event]moment{}} }

// saw notes an event, unless it has been seen before.
func (p *progress) saw(event scenario.Event, m moment) {
	if !p.happened(event) {
		p.events[event] = m
	}
}

func (p *progress) happened(event scenario.Event) bool {
	_, found := p.events[event]
	return found
}

func (p *progress) sawHeight(height int64, now time.Time) {
	if height > p.height {
		p.height, p.grewAt = height, now
	}
	if p.certain != 0 && p.height >= p.certain {
		p.saw(scenario.Handoff, moment{now, p.certain})
	}
}

func (p *progress) sawStatus(status *changeovertypes.QueryStatusResponse, now time.Time) {
	defer p.sawHeight(status.Height, now)
	c := status.Changeover
	if legOf(status) != p.leg {
		return
	}
	if c.Phase != changeovertypes.PhaseIdle {
		p.saw(scenario.Planned, moment{now, c.Planned.Height})
	}
	if p.certain == 0 {
		if p.published = c.HandoffHeight; c.Phase.Swapped() {
			p.certain = c.HandoffHeight
		}
	}
}

// legOf says which handoff of the route the latest plan is for.
func legOf(status *changeovertypes.QueryStatusResponse) int {
	if status.Changeover.Phase.Swapped() {
		return int(status.Handoffs) - 1
	}
	return int(status.Handoffs)
}

func (p *progress) sawSynced(percent float64, now time.Time) {
	if len(p.synced) == 0 || percent > p.synced[len(p.synced)-1].percent {
		p.synced = append(p.synced, syncMark{percent, moment{now, p.height}})
	}
}

// origin is the moment from which a trigger counts, if it is known yet.
func (p *progress) origin(t scenario.Trigger) (moment, bool) {
	switch {
	case t.Blocks == -1: // that block either swaps or withdraws the arming, and nothing says which before it is committed
		return moment{height: p.certain}, p.certain != 0
	case t.Blocks < 0:
		return moment{height: p.published}, p.published != 0
	case t.Event == scenario.Syncing:
		for _, mark := range p.synced {
			if mark.percent >= t.Percent {
				return mark.moment, true
			}
		}
		return moment{}, false
	}
	m, found := p.events[t.Event]
	return m, found
}

func (p *progress) due(t scenario.Trigger, now time.Time) bool {
	from, known := p.origin(t)
	return known && p.height >= from.height+t.Blocks && !now.Before(from.at.Add(t.Delay))
}

// stalledAfter is longer than any pause that the promises allow a chain with a quorum.
const stalledAfter = 70 * time.Second

// coming reports whether a trigger will come due if we only wait.
func (p *progress) coming(t scenario.Trigger, now time.Time) bool {
	_, known := p.origin(t)
	return known && (t.Blocks == 0 || now.Sub(p.grewAt) < stalledAfter)
}
