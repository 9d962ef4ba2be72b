package load

import (
	"context"
	"slices"
	"time"

	"changeover/audit/record"
)

const (
	// maxBatch is CometBFT's default limit on the calls in one request.
	maxBatch = 10
	// searchedNodes is how many nodes are tried for one that lacks an overdue payment.
	searchedNodes = 3
)

// stream is a wallet's pending payments, and how many of them one node holds.
type stream struct {
	chain   *chain
	pending []*payment // in order of sequence
	node    string
	held    int
}

func (s *stream) dropSaved() {
	for len(s.pending) > 0 && s.pending[0].saved.Load() {
		s.pending, s.held = s.pending[1:], max(0, s.held-1)
	}
}

// push has the node hold every pending payment. It reports false if it must be tried again.
func (s *stream) push(ctx context.Context, seen position) bool {
	for _, p := range s.pending {
		if p.bounced.Swap(false) { // every node has dropped it, and all that came after it
			s.held = 0
		}
	}
	if s.held > 0 && s.pending[0].delivery.overdue(time.Now(), seen.height) {
		s.findGap(ctx)
	}
	if s.held == 0 {
		// The node that the last block came from has executed every payment that has been dropped.
		seen, _ = s.chain.position()
		s.node = seen.node
	}
	if s.node == "" {
		return false
	}
	for batch := range slices.Chunk(s.pending[s.held:], maxBatch) {
		for i, reply := range s.chain.broadcast(ctx, s.node, batch) {
			if !gotThrough(reply) {
				s.held = 0
				return false
			}
			s.confirm(batch[i])
			s.held++
		}
	}
	return true
}

func (s *stream) confirm(p *payment) {
	seen, _ := s.chain.position()
	p.delivery.at, p.delivery.height = time.Now(), seen.height
}

// findGap looks for a node that lacks the oldest payment, and moves there. A node that missed one
// payment of an account, or was not yet running, turns away all the later ones, and gossip offers
// nothing twice. Once it has them it passes them on, which mends its neighbours too.
func (s *stream) findGap(ctx context.Context) {
	oldest := s.pending[0]
	oldest.delivery.resends++
	defer s.confirm(oldest)
	for range searchedNodes {
		seen, _ := s.chain.position()
		other, err := s.chain.endpoint.locate(ctx, anyBut(s.node))
		if err != nil || oldest.saved.Load() {
			return
		}
		if other.height < seen.height {
			continue
		}
		if s.chain.broadcast(ctx, other.node, s.pending[:1])[0] == record.Accepted {
			s.node, s.held = other.node, 1
			return
		}
		if other.node == s.node {
			return
		}
	}
}
