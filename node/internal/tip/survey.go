package tip

import (
	"slices"
	"sync"
)

// A survey notes which of the node's servers have been asked for the commit of its next block.
type survey struct {
	mu sync.Mutex
	// asked is the height of the node's last block when each server was sent a question that it has since answered, or failed to.
	asked []int64
}

func newSurvey(servers int) *survey {
	return &survey{asked: slices.Repeat([]int64{-1}, servers)}
}

// note must come after the answer has been considered as proof.
func (s *survey) note(server int, height int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked[server] = height
}

func (s *survey) completeAt(height int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, asked := range s.asked {
		if asked < height {
			return false
		}
	}
	return true
}
