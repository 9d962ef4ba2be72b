package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
)

const (
	// overlapAfter is how long a wallet waits for an answer before it sends more. A fast node passes a payment
	// on at once, but says yes only with the block.
	overlapAfter = 40 * time.Millisecond
	mostFlights  = 16
)

// flight is a batch of payments whose answers have not been looked at.
type flight struct {
	node    string
	batch   []*payment
	replies chan []record.Reply
}

// send offers the node the next payments that it lacks. It reports false if the wallet must start again.
func (s *stream) send(ctx context.Context, running *sync.WaitGroup, batch []*payment) bool {
	f, answered := flight{s.node, batch, make(chan []record.Reply, 1)}, make(chan struct{})
	running.Go(func() {
		replies := s.chain.broadcast(ctx, f.node, batch)
		f.replies <- replies
		if close(answered); !allGotThrough(replies) {
			wait.Ring(s.wake)
		}
	})
	s.flights, s.held = append(s.flights, f), s.held+len(batch)
	if !slices.Contains(s.chain.AnyOrder, s.node) {
		return s.land(0)
	}
	select {
	case <-answered:
	case <-time.After(overlapAfter):
	}
	s.contacted = time.Now()
	for _, p := range batch {
		if p.delivery.at.IsZero() {
			s.confirm(p)
		}
	}
	return s.land(mostFlights)
}

// land reads the answers that have come, and waits until only so many flights are left. It reports whether all got through.
func (s *stream) land(left int) bool {
	for len(s.flights) > left || len(s.flights) > 0 && len(s.flights[0].replies) > 0 {
		f := s.flights[0]
		s.flights = s.flights[1:]
		for i, reply := range <-f.replies {
			if !gotThrough(reply) {
				s.chain.entrances.drop(f.node)
				s.held, s.flights = 0, nil
				return false
			}
			if reply == record.Accepted || f.batch[i].delivery.at.IsZero() {
				s.confirm(f.batch[i]) // finding it still queued is no reason to wait for it afresh
			}
			s.contacted = time.Now()
		}
	}
	return true
}

func allGotThrough(replies []record.Reply) bool {
	return !slices.ContainsFunc(replies, func(r record.Reply) bool { return !gotThrough(r) })
}
