// Package recent remembers the latest members of a set, in bounded memory.
package recent

import "sync"

// Set holds at least the last so many keys that were added, and at most twice that. It is safe for concurrent use.
type Set[K comparable] struct {
	size         int
	mu           sync.Mutex
	newer, older map[K]struct{}
}

// New returns an empty set that remembers at least size keys.
func New[K comparable](size int) *Set[K] { return &Set[K]{size: size, newer: map[K]struct{}{}} }

// Add remembers a key.
func (s *Set[K]) Add(key K) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.newer) >= s.size {
		s.older, s.newer = s.newer, map[K]struct{}{}
	}
	s.newer[key] = struct{}{}
}

// Has reports whether a key is remembered.
func (s *Set[K]) Has(key K) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := s.newer[key]
	if !found {
		_, found = s.older[key]
	}
	return found
}
