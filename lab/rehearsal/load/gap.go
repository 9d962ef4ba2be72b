package load

import (
	"time"

	"example.org/changeover/lab/audit/record"
)

const (
	// searchedNodes is how many nodes are tried for one that lacks an overdue payment.
	searchedNodes = 3
	// Behind a backlog every payment is overdue and no search helps. So only searchesPerCrowd go on at
	// once, and one that finds nothing keeps its place for futileSearchRest.
	searchesPerCrowd = 64
	futileSearchRest = 2 * time.Second
)

// A search offers a wallet's oldest payment to other nodes.
type search struct {
	overdue uint64        // the highest sequence that was, when it began
	done    chan struct{} // closed once the rest is set
	found   string        // the node that accepted it, if any
	height  int64         // of the last block that the client had read by then
}

// mendGap looks for a node that lacks an overdue payment, and moves there. A stock node that missed one
// payment of an account, or was not yet running, turns away all the later ones, and gossip offers
// nothing twice. Once it has them it passes them on, which mends its neighbours too.
//
// A node that takes any order accepts what it already has, and may say so only with the block. There the wallet goes on
// sending meanwhile, and moves only if the block after the answer still leaves out what was overdue.
func (s *stream) mendGap(seen position) {
	if s.search == nil {
		if s.beginSearch(seen); s.search == nil {
			return
		}
	}
	search, anyOrder := s.search, s.anyOrder()
	if !anyOrder {
		<-search.done
		s.hindered = time.Now()
	} else if !isClosed(search.done) || search.found != "" && seen.height <= search.height {
		return
	}
	oldest := s.pending[0]
	if s.search = nil; oldest.sequence > search.overdue {
		return
	}
	oldest.delivery.resends++
	if s.confirm(oldest); search.found == "" {
		return
	}
	s.startAgain()
	if s.node, s.contacted = search.found, time.Now(); !anyOrder {
		s.held = 1
	}
}

// beginSearch does nothing unless the oldest payment is overdue, and there is room for a search.
func (s *stream) beginSearch(seen position) {
	c, oldest, now := s.chain, s.pending[0], time.Now()
	if !oldest.delivery.overdue(now, seen.height) {
		return
	}
	select {
	case c.searches <- struct{}{}:
	default:
		return
	}
	begun, from := &search{done: make(chan struct{})}, position{s.node, s.savedAt}
	for _, p := range s.pending[:s.held] {
		if p.delivery.overdue(now, seen.height) {
			begun.overdue = p.sequence
		}
	}
	s.search = begun
	c.flying.Go(func() {
		rest := futileSearchRest
		if begun.found = c.offerAround(oldest, from); begun.found != "" {
			rest = 0
		}
		seen, _ := c.position()
		begun.height = seen.height
		close(begun.done)
		time.AfterFunc(rest, func() { <-c.searches })
	})
}

// offerAround returns the first of a few other nodes, at a height or beyond, to accept a payment. It returns "" if none does.
func (c *chain) offerAround(p *payment, from position) string {
	for range searchedNodes {
		other, err := c.roads.locateAnother(from.node)
		if err != nil || p.savedAt.Load() > 0 {
			break
		}
		if other.height >= from.height {
			f := c.broadcast(other.node, []*payment{p}, false, func(*flight) {})
			if <-f.landed; f.replies[0] == record.Accepted {
				return other.node
			}
		}
		if other.node == from.node {
			break
		}
	}
	return ""
}
