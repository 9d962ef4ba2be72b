package load

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.org/changeover/lab/audit/record"
)

const (
	// maxBatch is the nodes' limit on the calls in one request.
	maxBatch = 100
	// searchedNodes is how many nodes are tried for one that lacks an overdue payment.
	searchedNodes = 3
	// Behind a backlog every payment is overdue and no search helps. So only maxSearches go on at
	// once, and one that finds nothing keeps its place for futileSearchRest.
	maxSearches      = 64
	futileSearchRest = 2 * time.Second
	// restartTime is the least in which a node could lose its mempool and be back in service.
	restartTime = 2 * time.Second
)

// stream is a wallet's pending payments, and how many of them one node holds.
type stream struct {
	chain     *chain
	pending   []*payment // in order of sequence
	savedAt   int64      // the block of the last payment that is no longer pending
	node      string
	held      int           // counting those in flights
	flights   []flight      // oldest first
	wake      chan struct{} // is rung when one fails
	contacted time.Time     // when the node last answered
}

func (s *stream) dropSaved() {
	for len(s.pending) > 0 && s.pending[0].savedAt.Load() > 0 {
		s.savedAt = s.pending[0].savedAt.Load()
		s.pending, s.held = s.pending[1:], max(0, s.held-1)
	}
}

// push has the node hold every pending payment. It reports false if it must be tried again.
func (s *stream) push(ctx context.Context, running *sync.WaitGroup, seen position) bool {
	if !s.land(mostFlights) {
		return false
	}
	for _, p := range s.pending {
		if p.bounced.Swap(false) { // every node has dropped it, and all that came after it
			s.held = 0
		}
	}
	if s.held < len(s.pending) && time.Since(s.contacted) > restartTime {
		s.held = 0
	}
	if s.held > 0 && s.pending[0].delivery.overdue(time.Now(), seen.height) {
		s.findGap(ctx)
	}
	if s.held == 0 {
		s.node, s.flights = s.chooseNode(), nil
	}
	if s.node == "" || s.held < len(s.pending) && !s.chain.silences.mayAsk(s.node, time.Now()) {
		s.held = 0
		return false
	}
	for batch := range slices.Chunk(s.pending[s.held:], maxBatch) {
		if !s.send(ctx, running, batch) {
			return false
		}
	}
	return true
}

// chooseNode returns a node that has executed every payment before the pending ones, as the one
// that the last block came from certainly has. It returns "" until the client follows the chain.
func (s *stream) chooseNode() string {
	seen, _ := s.chain.position()
	if seen.node == "" {
		return ""
	}
	return cmp.Or(s.chain.entrances.next(s.savedAt), seen.node)
}

func (s *stream) confirm(p *payment) {
	seen, _ := s.chain.position()
	p.delivery.at, p.delivery.height = time.Now(), seen.height
}

// findGap looks for a node that lacks the oldest payment, and moves there. A stock node that missed one
// payment of an account, or was not yet running, turns away all the later ones, and gossip offers
// nothing twice. Once it has them it passes them on, which mends its neighbours too.
func (s *stream) findGap(ctx context.Context) {
	select {
	case s.chain.searches <- struct{}{}:
	default:
		return
	}
	oldest, rest := s.pending[0], futileSearchRest
	if node, found := s.offerAround(ctx, oldest); found {
		s.node, s.held, s.contacted, rest = node, 1, time.Now(), 0
	}
	oldest.delivery.resends++
	s.confirm(oldest)
	time.AfterFunc(rest, func() { <-s.chain.searches })
}

// offerAround returns the first of a few nodes to which the payment is new.
func (s *stream) offerAround(ctx context.Context, p *payment) (node string, found bool) {
	for range searchedNodes {
		other, err := s.chain.endpoint.locate(ctx, anyBut(s.node))
		if err != nil || p.savedAt.Load() > 0 {
			break
		}
		if other.height >= s.savedAt && s.chain.broadcast(ctx, other.node, []*payment{p})[0] == record.Accepted {
			return other.node, true
		}
		if other.node == s.node {
			break
		}
	}
	return "", false
}
