package relay

import (
	"context"
	"maps"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	// pipelineDepth is the most passes that one direction has under way.
	pipelineDepth = 3
	pipelinePoll  = 50 * time.Millisecond
)

// pipeline lets one direction's passes overlap. A pass from a distant chain takes several of To's blocks, so one at a time would put all their
// packets into one block. A stock node runs that under the lock that its wallets wait for. See journal/asking-less-of-linked-chains.md.
type pipeline struct {
	every time.Duration

	mu       sync.Mutex
	underWay int
	begun    time.Time // the newest pass
	backlog  bool      // the last plan was more than all passes' first transactions hold, so a further pass would only read it all again
	// claims are the messages that passes have taken, and when each pass ended: zero, while it has them in hand.
	claims map[claim]time.Time
}

// claim names a message or, since its messages must keep their order, a whole ordered lane.
type claim struct {
	end string
	owed
}

func claimOf(m pendingMsg) claim {
	if m.lane.ordered {
		return claim{end: m.lane.to.ID}
	}
	return claim{m.lane.to.ID, owed{m.kind, m.packet.sequence}}
}

// begin waits until the newest pass is old enough. A spare begins a pass only beside another, so an idle link is polled no more for it.
func (p *pipeline) begin(ctx context.Context, spare bool) (end func()) {
	for !p.tryBegin(spare) {
		if !wait.Sleep(ctx, pipelinePoll) {
			return func() {}
		}
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.underWay--
	}
}

func (p *pipeline) tryBegin(spare bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.underWay == 0 && spare, p.underWay > 0 && (p.backlog || time.Since(p.begun) < p.every):
		return false
	case p.underWay == 0:
		clear(p.claims)
	}
	p.underWay, p.begun = p.underWay+1, time.Now()
	return true
}

// take leaves out what another pass has in hand, or had when this one began to read the chains.
func (p *pipeline) take(began time.Time, planned []pendingMsg, backlog bool) (taken []pendingMsg, release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.backlog = backlog
	maps.DeleteFunc(p.claims, func(_ claim, ended time.Time) bool { return !ended.IsZero() && began.Sub(ended) > time.Minute })
	taken = leaveOut(planned, func(m pendingMsg) bool {
		ended, claimed := p.claims[claimOf(m)]
		return claimed && (ended.IsZero() || ended.After(began))
	})
	mark := func(ended time.Time) {
		for _, m := range taken {
			p.claims[claimOf(m)] = ended
		}
	}
	mark(time.Time{})
	return taken, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		mark(time.Now())
	}
}
