package tree

import (
	"slices"
	"sync"
	"sync/atomic"
	"weak"
)

// A loan is a chunk on the disk on which a line of amendments rests, or one that has been folded.
//
// A checkpoint points the stubs of its own version at its own chunks, and those of earlier checkpoints may then be freed. It cannot
// do that for amendments that were made while it was being written. So it keeps their loans alive, though it does not have those chunks.
type loan struct {
	until atomic.Int64 // the version of the last amendment
	// successor is what a checkpoint made of one of them. The next amendment rests on that, so even a chunk that is written to in every block moves on.
	successor atomic.Pointer[successor]
	outline   outline
	base      []byte // and its checksum, if the chunk is only in memory
	address
	lists []*[]stretch // that name it, and must last as long; only the checkpointer uses this
}

type successor struct {
	address
	outline outline
	stale   int64 // paths that are no newer are not worth keeping
}

func (l *loan) memoryBytes() int64 { return 208 + int64(cap(l.outline)+cap(l.base)) }

// loans are those that the store's own versions have taken, and that no checkpoint has ended yet. A version that is
// replayed for a query needs none listed: it rests on one checkpoint, and ends with that.
// A folded chunk's is listed only once it has a successor. Until then it needs nothing on the disk, and the list would keep its base in memory.
type loans struct {
	taking sync.RWMutex
	mu     sync.Mutex
	open   []*loan
}

// take lists those that some edits make. No checkpoint ends between their reading of an address and that.
func (l *loans) take(edit func() []*loan) {
	l.taking.RLock()
	defer l.taking.RUnlock()
	taken := edit()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open = append(l.open, taken...)
}

// outlasting ends those that only amendments up to a version have, once its checkpoint has replaced these. It lists the chunks of the
// others, weakly: a checkpoint may be kept for ever, and a loan matters only while some version in memory has it.
func (l *loans) outlasting(version int64) weak.Pointer[[]stretch] {
	l.taking.Lock()
	all := l.open
	l.open = nil
	l.taking.Unlock()
	all, lent := slices.DeleteFunc(all, func(one *loan) bool { return one.until.Load() <= version }), new([]stretch)
	for _, one := range all {
		if one.lists = append(one.lists, lent); one.base == nil {
			*lent = one.appendTo(*lent)
		}
		if next := one.successor.Load(); next != nil {
			*lent = next.appendTo(*lent)
		}
	}
	l.take(func() []*loan { return all })
	return weak.Make(lent)
}
