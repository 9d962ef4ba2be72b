package load

import (
	"slices"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
)

const (
	// maxBatch is the nodes' limit on the calls in one request.
	maxBatch = 100
	// mostFlights is four seconds of an account that sends a thousand payments a second.
	mostFlights = 4096
	// overlapAfter is how long a wallet that sends a backlog again listens for a refusal, before it sends twice as much.
	overlapAfter = 40 * time.Millisecond
)

// sendInOrder has one request under way at a time, with all that fell due during the last. Nothing else
// keeps a payment from overtaking the one before. So the request is hasty, or an account could send only once a block.
// It reports false if the wallet must start again.
func (s *stream) sendInOrder() bool {
	for s.held < len(s.pending) {
		if s.send(min(maxBatch, len(s.pending)-s.held), true); !s.land(0) {
			return false
		}
	}
	return true
}

// sendAtOnce gives each payment a request of its own, and waits for no yes, which may come only with the block.
// It reports false if the wallet must start again.
func (s *stream) sendAtOnce() bool {
	for resent, pauseAt := 0, maxBatch; s.held < len(s.pending); {
		if !s.land(mostFlights - 1) {
			return false
		}
		p := s.pending[s.held]
		if seen, _ := s.chain.position(); p.delivery.inHand(time.Now(), seen.height) {
			s.held++
			continue
		}
		f := s.send(1, false)
		if s.chain.Drains {
			p.delivery.flight = f
		}
		if s.contacted = time.Now(); p.delivery.at.IsZero() {
			s.confirm(p)
			continue
		}
		lastResent := s.held == len(s.pending) || s.pending[s.held].delivery.at.IsZero()
		if resent++; resent == pauseAt || lastResent {
			select {
			case <-f.landed:
			case <-time.After(overlapAfter):
			}
			pauseAt, s.hindered = 2*pauseAt+maxBatch, time.Now()
		}
	}
	return s.land(mostFlights)
}

// send offers the node so many of the payments that it lacks.
func (s *stream) send(count int, hasty bool) *flight {
	batch, now := s.pending[s.held:s.held+count], time.Now()
	for _, p := range batch {
		if !p.delivery.begun {
			p.delivery.begun = true
			p.late.Add(int64(min(now.Sub(p.offered), now.Sub(s.hindered))))
		}
	}
	f := s.chain.broadcast(s.node, batch, hasty, s.noteFailure)
	s.flights, s.held = append(s.flights, f), s.held+count
	return f
}

// noteFailure is called on the flight's own goroutine.
func (s *stream) noteFailure(f *flight) {
	if !f.abandoned.Load() && slices.Contains(f.replies, record.NoReply) {
		s.unanswered.Store(f)
	}
	wait.Ring(s.wake)
}

// land reads the answers that have come, and waits until only so many flights are left. It reports whether all got through.
//
// Refusals are read in order, so that a wallet sends nothing again that a full node has kept. That a node has gone is heeded at once.
func (s *stream) land(left int) bool {
	if f := s.unanswered.Swap(nil); f != nil && !f.abandoned.Load() {
		return s.giveUpOn(f.node)
	}
	for len(s.flights) > left || len(s.flights) > 0 && s.flights[0].hasLanded() {
		f := s.flights[0]
		if s.flights = s.flights[1:]; !f.hasLanded() {
			<-f.landed
			s.hindered = time.Now()
		}
		for i, reply := range f.replies {
			if !gotThrough(reply) {
				f.abandoned.Store(true) // or its failure may be heeded twice
				return s.giveUpOn(f.node)
			}
			if reply == record.Accepted || f.batch[i].delivery.at.IsZero() {
				s.confirm(f.batch[i]) // finding it still queued is no reason to wait for it afresh
			}
			s.contacted = time.Now()
		}
	}
	return true
}

func (s *stream) giveUpOn(node string) (gotThrough bool) {
	s.chain.entrances.drop(node)
	s.goBack()
	return false
}

// goBack has the wallet choose a node, and go through its payments again. If the gateway drains, it will pass over those that are in hand.
func (s *stream) goBack() {
	if !s.chain.Drains {
		s.startAgain()
		return
	}
	s.held, s.flights = 0, slices.DeleteFunc(s.flights, func(f *flight) bool {
		f.abandoned.Store(f.hasFailed())
		return f.abandoned.Load()
	})
}

// startAgain counts on nothing that has been sent.
func (s *stream) startAgain() {
	for _, f := range s.flights {
		f.abandoned.Store(true)
	}
	if s.chain.Drains {
		for _, p := range s.pending {
			p.delivery.flight = nil
		}
	}
	s.held, s.flights, s.search = 0, nil, nil
}
