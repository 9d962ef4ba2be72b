package relay

import (
	"sync"
	"time"
)

// rereadSpent is how soon a spent lane is read again all the same, in case the endpoint lied.
const rereadSpent = time.Minute

// spent reports whether a lane can never have anything more to tell To.
func (b backlog) spent() bool { return b.fromClosed && b.toClosed && len(b.unreceived) == 0 }

// spentLanes spares a pass from reading them. IBC never removes a closed channel, and a chain
// has one for each consumer that it has been, and for each timeout of an interchain account.
type spentLanes struct {
	mu    sync.Mutex
	since map[lane]time.Time
}

func (s *spentLanes) add(l lane, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.since[l] = now
}

// leaveOut returns the lanes that are to be read, and forgets any that is no longer listed.
func (s *spentLanes) leaveOut(lanes []lane, now time.Time) (toRead []lane) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := map[lane]time.Time{}
	for _, l := range lanes {
		if since, found := s.since[l]; found && now.Sub(since) < rereadSpent {
			kept[l] = since
		} else {
			toRead = append(toRead, l)
		}
	}
	s.since = kept
	return toRead
}
