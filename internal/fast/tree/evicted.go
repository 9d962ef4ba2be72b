package tree

import (
	"slices"
	"sync"
)

// evicted is what a recent version keeps of a tree whose nodes the history has given up.
type evicted struct {
	hash Hash
	size int64
	// restore is set only in a view that has been handed out, so the history never holds what was replayed.
	restore func() (*Reader, error)
}

// without returns a copy in which one of its trees is evicted. Whoever has the view keeps all of it.
func (v *View) without(r *Reader) *View {
	trees := slices.Clone(v.trees)
	trees[slices.Index(trees, r)] = &Reader{name: r.name, evicted: &evicted{hash: r.Hash(), size: r.Size()}, tenure: r.tenure}
	return &View{version: v.version, trees: trees}
}

// restorable returns a view that replays each evicted tree when it is first read.
func (v *View) restorable() *View {
	if !slices.ContainsFunc(v.trees, func(r *Reader) bool { return r.evicted != nil }) {
		return v
	}
	trees := slices.Clone(v.trees)
	for i, r := range trees {
		if r.evicted != nil {
			trees[i] = &Reader{name: r.name, evicted: &evicted{r.evicted.hash, r.evicted.size, sync.OnceValues(r.replay)}, tenure: r.tenure}
		}
	}
	return &View{version: v.version, trees: trees}
}

// restored returns a reader that has the root.
func (r *Reader) restored() (*Reader, error) {
	if r.evicted == nil {
		return r, nil
	}
	return r.evicted.restore()
}

// replay makes an evicted tree again.
func (r *Reader) replay() (*Reader, error) {
	db, held := r.db, r.tenure
	db.mu.Lock()
	if r.expired() {
		db.mu.Unlock()
		return nil, noVersion(r.version)
	}
	base := db.checkpoints[db.baseOf(r.version)]
	db.mu.Unlock()

	held.version = base.version
	view, err := db.rebuilt.get(base, scope{r.name, r.evicted.hash}, r.version, held)
	switch {
	case err != nil && held.expired():
		return r.replay()
	case err != nil:
		return nil, db.report(err)
	}
	return view.Tree(r.name), nil
}
