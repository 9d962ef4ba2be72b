package tree

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"

	"example.org/changeover/internal/priority"
)

// Tree returns a tree of the working version, or nil. The handle stays good for as long as a tree has its name.
func (db *DB) Tree(name string) *Tree {
	db.mu.Lock()
	defer db.mu.Unlock()
	if t := db.trees[name]; t != nil && t.exists {
		return t
	}
	return nil
}

// AddTree adds an empty tree to the working version, unless it has one of that name.
func (db *DB) AddTree(name string) *Tree {
	db.writing.Lock()
	defer db.writing.Unlock()
	if t := db.Tree(name); t != nil {
		return t
	}
	db.mu.Lock()
	t, version, held := db.handle(name), db.workingVersion(), db.tenure(db.history.latest().version)
	t.exists = true
	db.mu.Unlock()
	t.reset(nil, version, held)
	t.fresh = true
	return t
}

// DeleteTree removes a tree from the working version.
func (db *DB) DeleteTree(name string) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if t := db.trees[name]; t != nil {
		t.exists = false
	}
}

func (db *DB) handle(name string) *Tree {
	if db.trees[name] == nil {
		db.trees[name] = &Tree{db: db, name: name}
	}
	return db.trees[name]
}

func (db *DB) workingVersion() int64 { return max(db.history.latest().version+1, db.initialVersion) }

// resetTrees starts a working version from the latest.
func (db *DB) resetTrees() {
	db.mu.Lock()
	latest, version := db.history.latest(), db.workingVersion()
	roots := latest.forest()
	for name := range roots {
		db.handle(name)
	}
	for name, t := range db.trees {
		_, t.exists = roots[name]
	}
	trees := slices.Collect(maps.Values(db.trees))
	db.mu.Unlock()
	for _, t := range trees {
		t.reset(roots[t.name], version, db.tenure(latest.version))
	}
}

// lockedTrees are the trees of the working version, by name.
type lockedTrees []*Tree

func (db *DB) lockTrees() (trees lockedTrees) {
	db.mu.Lock()
	for _, t := range db.trees {
		if t.exists {
			trees = append(trees, t)
		}
	}
	db.mu.Unlock()
	slices.SortFunc(trees, func(a, b *Tree) int { return strings.Compare(a.name, b.name) })
	for _, t := range trees {
		t.mu.Lock()
	}
	return trees
}

func (trees lockedTrees) unlock() {
	for _, t := range trees {
		t.mu.Unlock()
	}
}

// A draft is the working version, hashed.
type draft struct {
	forest  forest
	version int64
	changes []treeChange
	cost    memoryCost
	broken  error
	applied bool // from a peer's changeset
	heavy   bool // and that a large one
}

func (db *DB) draft() draft {
	db.mu.Lock()
	d, latest := draft{forest: forest{}, version: db.workingVersion()}, db.history.latest()
	db.mu.Unlock()
	trees := db.lockTrees()
	defer trees.unlock()
	for _, t := range trees {
		d.forest[t.name], d.broken = t.root, errors.Join(d.broken, t.broken)
		d.cost.addTree(t.name, t.editor.cost)
		if t.fresh {
			d.changes = append(d.changes, treeChange{t.name, planted, t.edits})
		} else if len(t.edits) > 0 {
			d.changes = append(d.changes, treeChange{t.name, edited, t.edits})
		}
	}
	for _, r := range latest.trees {
		if _, ok := d.forest[r.name]; !ok {
			d.changes = append(d.changes, treeChange{name: r.name, fate: felled})
		}
	}
	slices.SortFunc(d.changes, func(a, b treeChange) int { return strings.Compare(a.name, b.name) })
	d.forest.seal(d.cost)
	return d
}

// Working names the state that Commit would save now. It does not touch the disk.
func (db *DB) Working() Manifest {
	db.writing.Lock()
	defer db.writing.Unlock()
	d := db.draft()
	return d.forest.manifest(d.version)
}

// Discard forgets everything since the last commit.
func (db *DB) Discard() {
	db.writing.Lock()
	defer db.writing.Unlock()
	db.resetTrees()
}

// Commit saves the working version of all trees at once. It is durable on return.
func (db *DB) Commit() (Manifest, error) {
	db.writing.Lock()
	defer db.writing.Unlock()
	d := db.draft()
	m := d.forest.manifest(d.version)
	if d.broken != nil {
		return Manifest{}, d.broken
	}
	if _, unnamed := d.forest[""]; unnamed || len(d.forest) > maxTrees/2 {
		return Manifest{}, fmt.Errorf("each tree needs a name, and there may be %d at most", maxTrees/2)
	}
	if db.latest().version == 0 {
		return m, db.commitFirst(d)
	}
	return m, db.commit(d, changeset{version: d.version, appHash: m.AppHash(), trees: d.changes}.encode())
}

// commitFirst writes a checkpoint, not a changeset: the first version may be a whole state.
func (db *DB) commitFirst(d draft) error {
	if err := db.makeRoom(); err != nil {
		return err
	}
	view := d.forest.view(d.version, db.tenure(d.version))
	if err := db.saveCheckpoint(view, saver{chunks: db.chunks, workers: func() int { return runtime.GOMAXPROCS(0) }}); err != nil {
		return db.fail(err)
	}
	db.unbrokenFrom.Store(d.version)
	db.mu.Lock()
	db.history.add(view, nil, db.options.historyBytes())
	db.mu.Unlock()
	db.resetTrees()
	return nil
}

func (db *DB) commit(d draft, changeset []byte) error {
	if err := db.makeRoom(); err != nil {
		return err
	}
	if err := db.log.append(d.version, changeset); err != nil {
		return db.fail(err)
	}
	db.committed.Store(true)
	db.publish(d)
	return nil
}

// publish makes a durable version the latest.
func (db *DB) publish(d draft) {
	view := d.forest.view(d.version, db.tenure(d.version))
	db.mu.Lock()
	db.history.add(view, d.cost.byTree, db.options.historyBytes())
	db.history.dropBefore(db.earliest())
	db.checkpointer.grown += d.cost.grown
	db.fitCache()
	if db.checkpointer.hasty = d.heavy; db.wantsCheckpoint(d) {
		db.requestCheckpoint()
	}
	db.mu.Unlock()
	db.resetTrees()
}

// Changeset returns what Apply needs to get from the version before to this one.
func (db *DB) Changeset(version int64) ([]byte, error) {
	rollbacks := db.rollbacks.Load()
	encoded, err := db.log.read(version)
	if err != nil && rollbacks != db.rollbacks.Load() {
		return nil, noVersion(version)
	}
	return encoded, db.report(err)
}

// ChangesetsAfter is the oldest version from which Changeset leads to the latest.
func (db *DB) ChangesetsAfter() int64 { return db.log.after(db.latest().version) }

// Apply commits the next version from a peer's changeset, in place of the working version, if it leads to the trusted app
// hash. If not, it returns ErrForged and has changed nothing.
func (db *DB) Apply(encoded, trustedAppHash []byte) error {
	db.writing.Lock()
	defer db.writing.Unlock()
	latest := db.latest()
	if latest.version == 0 {
		return errors.New("an empty store has nothing to apply a changeset to")
	}
	d := draft{forest: latest.forest(), version: latest.version + 1, applied: true, heavy: len(encoded) > heavyChangesetBytes}
	c, err := decodeChangeset(encoded)
	if err != nil || c.version != d.version || !bytes.Equal(c.appHash, trustedAppHash) {
		return forged("not the changeset of version %d", d.version)
	}
	db.chunks.loans.take(func() []*loan {
		if err = db.applyTo(&d, c); err != nil {
			return nil
		}
		return d.cost.loans
	})
	if err != nil {
		return err
	}
	return db.commit(d, encoded)
}

func (db *DB) applyTo(d *draft, c changeset) (err error) {
	run := directly
	if d.heavy {
		run = priority.Run
	}
	if d.cost, err = d.forest.apply(db.chunks, c, run); errors.Is(err, errMalformed) {
		return forged("the changeset of version %d: %w", d.version, err)
	} else if err != nil {
		return db.report(err)
	}
	if d.forest.seal(d.cost); !bytes.Equal(d.forest.manifest(d.version).AppHash(), c.appHash) {
		return forged("the changeset of version %d leads to another app hash", d.version)
	}
	return nil
}

// Rollback forgets, durably, all that came after a version. A crash during it leaves a version from that one to the latest.
func (db *DB) Rollback(version int64) error {
	db.writing.Lock()
	defer db.writing.Unlock()
	later, err := db.beginRollback(version)
	if err != nil {
		return err
	}
	for _, c := range slices.Backward(later) {
		if err := removeFile(db.dir, versionedName(checkpointPrefix, c.version)); err != nil {
			return db.fail(err)
		}
	}
	if err := db.log.dropAfter(version); err != nil {
		return db.fail(err)
	}
	db.rollbacks.Add(1) // A query may meanwhile have replayed the log that is now gone.
	if err := db.resume(); err != nil {
		return db.fail(err)
	}
	if reached := db.latest().version; reached != version {
		return db.fail(damaged("the log ends at version %d, before %d", reached, version))
	}
	return nil
}

// beginRollback takes the later checkpoints off the list.
func (db *DB) beginRollback(version int64) (later []*checkpoint, err error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.awaitCheckpointer()
	if db.failure != nil {
		return nil, db.failure
	}
	base := db.baseOf(version)
	if base < 0 || version > db.history.latest().version {
		return nil, noVersion(version)
	}
	if slices.ContainsFunc(db.checkpoints, func(c *checkpoint) bool { return c.pins > 0 }) {
		return nil, errors.New("cannot roll back while a version is pinned")
	}
	db.rollbacks.Add(1)
	db.unbrokenFrom.Store(db.checkpoints[0].version)
	db.checkpoints, later = slices.Clip(db.checkpoints[:base+1]), db.checkpoints[base+1:]
	return later, nil
}
