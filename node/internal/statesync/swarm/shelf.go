package swarm

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/fast/tree"
)

const (
	// leaseLife lets a peer be out of touch while it starts again.
	leaseLife = 45 * time.Second
	maxLeases = 4
)

var errNotHeld = errors.New("this node does not have that")

// shelf is what a node has to give: nothing, part of a checkpoint, or a whole store.
type shelf struct {
	// holdLimit is how long a checkpoint may be kept past its time, since a need is only a peer's word.
	holdLimit time.Duration

	// mu is held for reading while the store is in use, and never while a peer is waited for.
	mu       sync.RWMutex
	importer *tree.Importer
	db       *tree.DB

	leasing sync.Mutex
	leases  map[int64]*lease
}

// lease keeps a checkpoint, and the changesets after it, for the peers that are fetching it.
type lease struct {
	pin          *tree.Pin // nil while the shelf has no store
	first, asked time.Time
	friend       bool // has asked for it
}

// stock replaces what is on the shelf. When it returns, the last is no longer in use.
// Leases carry over, so a node that finishes first does not prune what the others are still fetching.
func (s *shelf) stock(importer *tree.Importer, db *tree.DB) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.importer, s.db = importer, db
	for height, l := range s.leases {
		if l.release(); db != nil && slices.Contains(db.CheckpointVersions(), height) {
			l.pin, _ = db.Pin(height) // if it is gone, then it is not served
		}
	}
}

func (l *lease) release() {
	if l.pin != nil {
		l.pin.Release()
		l.pin = nil
	}
}

// expire ends the leases that nobody has renewed, and those that are too old or too many.
func (s *shelf) expire(now time.Time) {
	over := func() (heights []int64) {
		s.leasing.Lock()
		defer s.leasing.Unlock()
		// Friends' checkpoints are spared first, and then the oldest: the store keeps the newest anyway.
		for i, height := range slices.SortedFunc(maps.Keys(s.leases), func(a, b int64) int {
			return cmp.Or(compareBools(s.leases[b].friend, s.leases[a].friend), cmp.Compare(a, b))
		}) {
			if l := s.leases[height]; i-len(heights) >= maxLeases || now.Sub(l.asked) > leaseLife || now.Sub(l.first) > s.holdLimit {
				heights = append(heights, height)
			}
		}
		return heights
	}()
	if len(over) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leasing.Lock()
	defer s.leasing.Unlock()
	for _, height := range over {
		if l := s.leases[height]; l != nil {
			l.release()
			delete(s.leases, height)
		}
	}
}

// renew begins or renews a lease, and returns its pin, if it has one. The caller holds mu.
func (s *shelf) renew(height int64, now time.Time, friend bool) *tree.Pin {
	s.leasing.Lock()
	defer s.leasing.Unlock()
	l := s.leases[height]
	if l == nil {
		l = &lease{first: now}
	}
	if l.pin == nil && s.db != nil && len(s.leases) < 2*maxLeases && slices.Contains(inDate(s.db), height) {
		l.pin, _ = s.db.Pin(height) // it may have been pruned just now
	}
	if l.pin != nil || s.importer != nil && height > 0 && s.importer.Manifest().Version == height {
		l.asked, l.friend, s.leases[height] = now, l.friend || friend, l
	}
	return l.pin
}

// inDate lists the checkpoints that the store keeps for its own sake. Only they can be leased, so a lease that has ended stays so.
func inDate(db *tree.DB) []int64 {
	heights, earliest := db.CheckpointVersions(), db.Earliest()
	for len(heights) > 1 && heights[1] <= earliest {
		heights = heights[1:]
	}
	return heights
}

// newest cuts a list down to what a status has room for beside the leases. It keeps the last regular one, however many have followed.
func newest(heights []int64, interval int64) []int64 {
	first := max(0, len(heights)-(maxCheckpoints-2*maxLeases))
	for i, height := range slices.Backward(heights) {
		if isRegular(height, interval) {
			if i < first {
				heights[first] = height
			}
			break
		}
	}
	return heights[first:]
}

// status describes the shelf to a peer that is after a checkpoint.
func (s *shelf) status(checkpoint int64, now time.Time, friend bool) status {
	s.mu.RLock()
	defer s.mu.RUnlock()
	pin := s.renew(checkpoint, now, friend)
	switch {
	case s.importer != nil:
		described := status{Fetching: s.importer.Manifest().Version}
		if described.Fetching == checkpoint {
			described.Pieces = s.importer.Have()
		}
		return described
	case s.db == nil:
		return status{}
	}
	// The newest, and those that are kept for peers, which a newcomer should fetch along with them.
	listed := newest(inDate(s.db), s.db.CheckpointInterval())
	s.leasing.Lock()
	for height, l := range s.leases {
		if l.pin != nil && !slices.Contains(listed, height) && len(listed) < maxCheckpoints {
			listed = append(listed, height)
		}
	}
	s.leasing.Unlock()
	described := status{Oldest: s.db.ChangesetsAfter(), Height: s.db.Latest().Version, Checkpoints: listed}
	if pin != nil {
		described.Bytes, _ = pin.Bytes() // the store reports damage by itself
	}
	return described
}

func (s *shelf) manifest(checkpoint int64, now time.Time) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if pin := s.renew(checkpoint, now, false); pin != nil {
		return pin.Manifest().Encode(), nil
	}
	if s.importer != nil {
		if manifest := s.importer.Manifest(); manifest.Version == checkpoint {
			return manifest.Encode(), nil
		}
	}
	return nil, errNotHeld
}

func (s *shelf) prefetch(checkpoint int64, ids []tree.Hash, now time.Time) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.importer != nil {
		s.importer.Prefetch(ids)
	} else if pin := s.renew(checkpoint, now, false); pin != nil {
		pin.Prefetch(ids)
	}
}

func (s *shelf) appendChunk(b []byte, checkpoint int64, id tree.Hash, now time.Time) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.importer != nil {
		return s.importer.AppendChunk(b, id)
	}
	if pin := s.renew(checkpoint, now, false); pin != nil {
		return pin.AppendChunk(b, id)
	}
	return nil, errNotHeld
}

func (s *shelf) changeset(height int64) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.db == nil {
		return nil, errNotHeld
	}
	return s.db.Changeset(height)
}
