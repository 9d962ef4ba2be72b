package load

import (
	"cmp"
	"sync/atomic"
	"time"
)

// restartTime is the least in which a node could lose its mempool and be back in service.
const restartTime = 2 * time.Second

// stream is a wallet's pending payments, and how many of them one node holds.
type stream struct {
	chain     *chain
	pending   []*payment // in order of sequence
	savedAt   int64      // the block of the last payment that is no longer pending
	node      string
	held      int           // counting those in flights
	flights   []*flight     // whose answers have not been looked at, oldest first
	search    *search       // nil unless one has yet to be acted on
	bounces   int64         // the chain's count, when it last looked for its own
	wake      chan struct{} // is rung when a flight fails
	contacted time.Time     // when the node last answered
	hindered  time.Time     // until when a node last kept it from sending

	unanswered atomic.Pointer[flight] // one that found its node gone, or stopping
}

func (s *stream) dropSaved() {
	for len(s.pending) > 0 && s.pending[0].savedAt.Load() > 0 {
		s.savedAt = s.pending[0].savedAt.Load()
		s.pending, s.held = s.pending[1:], max(0, s.held-1)
	}
}

// push has the node hold every pending payment. It reports false if it must be tried again.
func (s *stream) push(seen position) bool {
	if !s.land(mostFlights) {
		return false
	}
	mayHaveRestarted := len(s.flights) == 0 && time.Since(s.contacted) > restartTime // that would fail a flight
	if s.bounced() || s.held < len(s.pending) && mayHaveRestarted {
		s.startAgain()
	}
	if s.held == 0 || s.isDraining() {
		s.goBack()
		if s.node = s.chooseNode(); s.isDraining() {
			return false
		}
		if !s.anyOrder() {
			s.startAgain()
		}
	} else {
		s.followBalancer()
		s.mendGap(seen)
	}
	if s.node == "" || s.held < len(s.pending) && !s.chain.silences.mayAsk(s.node, time.Now()) {
		s.held = 0
		return false
	}
	if s.anyOrder() {
		return s.sendAtOnce()
	}
	return s.sendInOrder()
}

// isDraining reports whether the wallet's node takes no more, though it may still answer.
func (s *stream) isDraining() bool { return s.chain.Drains && s.chain.roads.to(s.node) == nil }

// followBalancer sends the next payments to another node once the gateway prefers others, as a load balancer would.
// The earlier ones stay where they are, so both nodes must take any order.
func (s *stream) followBalancer() {
	roads := &s.chain.roads
	if r := roads.to(s.node); r == nil || r.fit.Load() || !r.anyOrder.Load() {
		return
	}
	if other := roads.to(s.chooseNode()); other != nil && other.fit.Load() && other.anyOrder.Load() {
		s.node = other.node
	}
}

// bounced reports whether a block has turned a payment away. Every node has then dropped it, and all that came after it.
func (s *stream) bounced() (some bool) {
	if count := s.chain.bounces.Load(); count != s.bounces {
		s.bounces = count
		for _, p := range s.pending {
			some = p.bounced.Swap(false) || some
		}
	}
	return some
}

func (s *stream) anyOrder() bool {
	r := s.chain.roads.to(s.node)
	return r != nil && r.anyOrder.Load()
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
