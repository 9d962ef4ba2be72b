package tree

import (
	"maps"
	"slices"
	"sync"
)

// rebuiltViews replays one old version at a time, so that queries for many cannot take all cores or all memory.
type rebuiltViews struct {
	replaying sync.Mutex
	mu        sync.Mutex
	recent    []rebuiltView // most recently made last
}

// A scope is one tree and the hash that it must come to. The zero value is all trees, which the log's app hash checks.
type scope struct {
	name string
	hash Hash
}

func (s scope) excludes(name string) bool { return s.name != "" && s.name != name }

type rebuiltView struct {
	*View
	only  string // the scope's name
	held  tenure
	bytes int64
}

// nearest returns the last view on the way from the tenure's checkpoint to the version.
func (r *rebuiltViews) nearest(only string, version int64, held tenure) (best rebuiltView) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range r.recent {
		if v.held == held && v.only == only && v.version <= version && (best.View == nil || v.version > best.version) {
			best = v
		}
	}
	return best
}

func (r *rebuiltViews) get(base *checkpoint, of scope, version int64, held tenure) (*View, error) {
	if v := r.nearest(of.name, version, held); v.View != nil && v.version == version {
		return v.View, nil
	}
	r.replaying.Lock()
	defer r.replaying.Unlock()
	v, err := rebuild(base, of, r.nearest(of.name, version, held), version, held)
	if err != nil {
		return nil, err
	}
	r.add(v, held.db.options.historyBytes())
	return v.View, nil
}

// add keeps the last view of each tree, whatever its size: the next query at that version will read the same trees.
func (r *rebuiltViews) add(v rebuiltView, limitBytes int64) {
	const most = 8
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent = append(r.recent, v)
	count, bytes := 0, int64(0)
	for i, older := range slices.Backward(r.recent) {
		if !slices.ContainsFunc(r.recent[i+1:], older.overlaps) {
			continue
		}
		if count, bytes = count+1, bytes+older.bytes; count >= most || bytes > limitBytes {
			r.recent = slices.Delete(r.recent, i, i+1)
		}
	}
}

func (v rebuiltView) overlaps(other rebuiltView) bool {
	return v.only == other.only || v.only == "" || other.only == ""
}

// dropExpired lets go of views that nobody can ask for any more.
func (r *rebuiltViews) dropExpired() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent = slices.DeleteFunc(r.recent, func(v rebuiltView) bool { return v.held.expired() })
}

// rebuild replays up to a version: from an earlier view if there is one, or else from the checkpoint.
func rebuild(base *checkpoint, of scope, from rebuiltView, version int64, held tenure) (rebuiltView, error) {
	if from.View == nil {
		f, err := base.forest(held.db.chunks)
		if err != nil {
			return rebuiltView{}, err
		}
		maps.DeleteFunc(f, func(name string, _ *node) bool { return of.excludes(name) })
		from.View = f.view(base.version, held)
	}
	f, bytes := from.forest(), from.bytes
	for next := from.version + 1; next <= version; next++ {
		cost, err := f.replay(held.db, of, next, next == version)
		if err != nil {
			return rebuiltView{}, err
		}
		bytes += cost.total()
	}
	return rebuiltView{f.view(version, held), of.name, held, bytes}, nil
}
