package load

import (
	"sync"
	"time"
)

// askSilentEvery is how often a node that gave no reply is tried, by all the wallets of a crowd together.
const askSilentEvery = 50 * time.Millisecond

// silences are the nodes whose last word was no reply: they are unreachable, or catching up.
//
// Behind a backlog there are tens of thousands of wallets. If each tried again by itself, they
// would keep a node too busy ever to catch up. A refusal is a reply, and holds nobody back.
type silences struct {
	crowds int

	mu    sync.Mutex
	asked map[string]time.Time
}

func (s *silences) note(node string, silent bool, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !silent {
		delete(s.asked, node)
		return
	}
	if s.asked == nil {
		s.asked = map[string]time.Time{}
	}
	s.asked[node] = now
}

// mayAsk takes the turn, if the node is silent and one is due.
func (s *silences) mayAsk(node string, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, silent := s.asked[node]
	if silent && now.Sub(last) < askSilentEvery/time.Duration(max(1, s.crowds)) {
		return false
	}
	if silent {
		s.asked[node] = now
	}
	return true
}
