package tree

import (
	"cmp"
	"slices"
	"time"
)

// history keeps the latest versions in memory, where they share all but their changes.
//
// When it is full, the tree that holds most gives up its oldest version. So payments, which fill it in a few blocks, do
// not push out the versions of the small trees that relayers ask for. See journal/old-versions-by-tree.md.
type history struct {
	views []*View // ascending, with gaps only after a restart
	added []time.Time
	trees map[string]*treeHistory
	bytes int64

	// lastCost is counted once another version has come. Until then nothing could free it.
	lastCost map[string]treeCost
}

type treeHistory struct {
	holdings []holding // ascending
	bytes    int64
	grown    int64 // lately
}

// A holding is memory that is free once no version up to this one has the tree.
type holding struct{ version, bytes int64 }

func (h *history) latest() *View {
	if len(h.views) == 0 {
		return &View{}
	}
	return h.views[len(h.views)-1]
}

// add always keeps the version before whole too: a proof is asked for at the height before its header.
func (h *history) add(view *View, cost map[string]treeCost, limitBytes int64) {
	for name, c := range h.lastCost {
		if len(h.views) >= 2 {
			h.hold(name, holding{h.views[len(h.views)-2].version, c.replaced})
		}
	}
	for name, c := range cost {
		h.tree(name).grown += c.grown
	}
	h.views, h.added, h.lastCost = append(h.views, view), append(h.added, time.Now()), cost
	h.trim(limitBytes)
}

func (h *history) tree(name string) *treeHistory {
	if h.trees == nil {
		h.trees = map[string]*treeHistory{}
	}
	if h.trees[name] == nil {
		h.trees[name] = &treeHistory{}
	}
	return h.trees[name]
}

func (h *history) hold(name string, more holding) {
	if more.bytes <= 0 {
		return
	}
	t := h.tree(name)
	i, _ := slices.BinarySearchFunc(t.holdings, more.version, func(at holding, version int64) int { return cmp.Compare(at.version, version) })
	t.holdings, t.bytes, h.bytes = slices.Insert(t.holdings, i, more), t.bytes+more.bytes, h.bytes+more.bytes
}

// trim leaves a tree only an eighth of the limit for versions that are too old for a relayer. They are a million objects for the collector.
func (h *history) trim(limitBytes int64) {
	const most, recent, lately = 1000, 24, 20 * time.Second
	if len(h.views) > most {
		h.dropBefore(h.views[len(h.views)-most].version)
	}
	isStale := func(version int64) bool {
		next := h.index(version) + 1
		return len(h.views)-next >= recent && time.Since(h.added[next]) > lately
	}
	for name, t := range h.trees {
		for t.bytes > limitBytes/8 && isStale(t.holdings[0].version) {
			h.evict(name)
		}
	}
	for h.bytes > limitBytes {
		h.evict(h.largest())
	}
}

func (h *history) largest() (name string) {
	most := int64(0)
	for other, t := range h.trees {
		if t.bytes > most {
			name, most = other, t.bytes
		}
	}
	return name
}

// evict frees a tree's oldest holding.
func (h *history) evict(name string) {
	for i := h.index(h.release(h.trees[name])); i >= 0; i-- {
		if r := h.views[i].Tree(name); r != nil && r.evicted != nil {
			return
		} else if r != nil {
			h.views[i] = h.views[i].without(r)
		}
	}
}

func (h *history) release(t *treeHistory) (version int64) {
	oldest := t.holdings[0]
	t.holdings, t.bytes, h.bytes = t.holdings[1:], t.bytes-oldest.bytes, h.bytes-oldest.bytes
	return oldest.version
}

// charge counts what a checkpoint has freed against the versions before it, which may hold all of that still. Each tree bears
// as much as it has lately grown. It spares the last few: relayers ask for those, and on a busy chain it takes many seconds to replay one.
func (h *history) charge(checkpoint, freedBytes int64) {
	const spared = 8
	last, grown := min(len(h.views)-1-spared, h.index(checkpoint)-1), int64(0)
	for _, t := range h.trees {
		grown += max(0, t.grown)
	}
	for name, t := range h.trees {
		if last >= 0 && t.grown > 0 {
			h.hold(name, holding{h.views[last].version, int64(float64(freedBytes) * float64(t.grown) / float64(grown))})
		}
		t.grown /= 4
	}
}

func (h *history) dropBefore(version int64) {
	for h.views[0].version < version {
		h.views[0] = nil
		h.views, h.added = h.views[1:], h.added[1:]
	}
	for _, t := range h.trees {
		for len(t.holdings) > 0 && t.holdings[0].version < version {
			h.release(t)
		}
	}
}

// index is that of the first view at or after a version.
func (h *history) index(version int64) int {
	i, _ := slices.BinarySearchFunc(h.views, version, func(v *View, version int64) int { return cmp.Compare(v.version, version) })
	return i
}

func (h *history) find(version int64) *View {
	if i := h.index(version); i < len(h.views) && h.views[i].version == version {
		return h.views[i]
	}
	return nil
}

// Earliest is the oldest version that View can give, or 0 in an empty store.
func (db *DB) Earliest() int64 {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.earliest()
}

func (db *DB) earliest() int64 {
	if db.keepRecent <= 0 {
		return db.unbrokenFrom.Load()
	}
	return max(db.unbrokenFrom.Load(), db.history.latest().version-db.keepRecent)
}

// readableBase returns the checkpoint from which a readable version can be replayed. db.mu is held.
func (db *DB) readableBase(version int64) (*checkpoint, error) {
	base := db.baseOf(version)
	if base < 0 || version < db.earliest() || version > db.history.latest().version {
		return nil, noVersion(version)
	}
	return db.checkpoints[base], nil
}

// View returns a committed version. What is no longer in memory is replayed from the checkpoint before it:
// each tree when it is first read, or all at once if not even their hashes have been kept.
func (db *DB) View(version int64) (*View, error) {
	db.mu.Lock()
	base, err := db.readableBase(version)
	view, held := db.history.find(version), db.tenure(version)
	db.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if view != nil {
		return view.restorable(), nil
	}
	held.version = base.version
	if view, err = db.rebuilt.get(base, scope{}, version, held); err != nil && held.expired() {
		return db.View(version)
	}
	return view, db.report(err)
}
