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
	s.add(key)
}

// AddNew remembers a key unless it is remembered already, and reports whether it was new.
func (s *Set[K]) AddNew(key K) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.has(key) {
		return false
	}
	s.add(key)
	return true
}

// Has reports whether a key is remembered.
func (s *Set[K]) Has(key K) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.has(key)
}

func (s *Set[K]) add(key K) {
	if len(s.newer) >= s.size {
		s.older, s.newer = s.newer, map[K]struct{}{}
	}
	s.newer[key] = struct{}{}
}

func (s *Set[K]) has(key K) bool {
	_, found := s.newer[key]
	if !found {
		_, found = s.older[key]
	}
	return found
}
