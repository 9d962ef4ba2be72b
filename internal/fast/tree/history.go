package tree

import (
	"slices"
	"sync"
	"time"
)

// history keeps the latest versions in memory, where they share all but their changes.
type history struct {
	views []*View // ascending, with gaps only after a restart
	costs []int64
	added []time.Time
	bytes int64
}

func (h *history) latest() *View {
	if len(h.views) == 0 {
		return &View{}
	}
	return h.views[len(h.views)-1]
}

// add always keeps the version before too: a proof is asked for at the height before its header.
func (h *history) add(view *View, cost, limitBytes int64) {
	const perTree = 128
	cost += int64(len(view.trees)) * perTree
	h.views, h.costs, h.bytes = append(h.views, view), append(h.costs, cost), h.bytes+cost
	h.added = append(h.added, time.Now())
	h.trim(limitBytes)
}

// trim leaves only a quarter of the limit to versions that are too old for a relayer. They are a million objects for the collector.
func (h *history) trim(limitBytes int64) {
	const most, recent, lately = 1000, 24, 20 * time.Second
	isStale := func() bool { return len(h.views) > recent && h.bytes > limitBytes/4 && time.Since(h.added[1]) > lately }
	for len(h.views) > most || len(h.views) > 2 && h.bytes > limitBytes || isStale() {
		h.dropBefore(h.views[1].version)
	}
}

// charge counts what a checkpoint has freed against the versions before it, which may hold all of that still. It spares the
// last few: relayers ask for those, and on a busy chain it takes many seconds to replay one.
func (h *history) charge(checkpoint, freedBytes int64) {
	const spared = 8
	for i := len(h.views) - 1 - spared; i >= 0; i-- {
		if h.views[i].version < checkpoint {
			h.costs[i], h.bytes = h.costs[i]+freedBytes, h.bytes+freedBytes
			return
		}
	}
}

func (h *history) dropBefore(version int64) {
	for h.views[0].version < version {
		h.bytes -= h.costs[0]
		h.views[0] = nil
		h.views, h.costs, h.added = h.views[1:], h.costs[1:], h.added[1:]
	}
}

func (h *history) find(version int64) *View {
	for _, view := range slices.Backward(h.views) {
		if view.version == version {
			return view
		}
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

// View returns a committed version. One that is no longer in memory is replayed from the checkpoint before it.
func (db *DB) View(version int64) (*View, error) {
	db.mu.Lock()
	base, err := db.readableBase(version)
	view, held := db.history.find(version), db.tenure(version)
	db.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if view != nil {
		return view, nil
	}
	held.version = base.version
	if view, err = db.rebuilt.get(base, version, held); err != nil && held.expired() {
		return db.View(version)
	}
	return view, db.report(err)
}

// rebuiltViews replays one old version at a time, so that queries for many cannot take all cores or all memory.
type rebuiltViews struct {
	replaying sync.Mutex
	mu        sync.Mutex
	recent    []rebuiltView // most recently made last
}

type rebuiltView struct {
	*View
	held  tenure
	bytes int64
}

// nearest returns the last view on the way from the tenure's checkpoint to the version.
func (r *rebuiltViews) nearest(version int64, held tenure) (best rebuiltView) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range r.recent {
		if v.held == held && v.version <= version && (best.View == nil || v.version > best.version) {
			best = v
		}
	}
	return best
}

func (r *rebuiltViews) get(base *checkpoint, version int64, held tenure) (*View, error) {
	if v := r.nearest(version, held); v.View != nil && v.version == version {
		return v.View, nil
	}
	r.replaying.Lock()
	defer r.replaying.Unlock()
	v, err := rebuild(base, r.nearest(version, held), version, held)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	const most = 8
	r.recent = append(r.recent, v)
	for len(r.recent) > most || len(r.recent) > 1 && r.bytes() > held.db.options.historyBytes() {
		r.recent = slices.Delete(r.recent, 0, 1)
	}
	return v.View, nil
}

func (r *rebuiltViews) bytes() (total int64) {
	for _, v := range r.recent {
		total += v.bytes
	}
	return total
}

// dropExpired lets go of views that nobody can ask for any more.
func (r *rebuiltViews) dropExpired() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent = slices.DeleteFunc(r.recent, func(v rebuiltView) bool { return v.held.expired() })
}

// rebuild replays up to a version: from an earlier view if there is one, or else from the checkpoint.
func rebuild(base *checkpoint, from rebuiltView, version int64, held tenure) (rebuiltView, error) {
	if from.View == nil {
		f, err := base.forest(held.db.chunks)
		if err != nil {
			return rebuiltView{}, err
		}
		from.View = f.view(base.version, held)
	}
	f, bytes := from.forest(), from.bytes
	for next := from.version + 1; next <= version; next++ {
		cost, err := f.replay(held.db, next, next == version)
		if err != nil {
			return rebuiltView{}, err
		}
		bytes += cost.total()
	}
	return rebuiltView{f.view(version, held), held, bytes}, nil
}
