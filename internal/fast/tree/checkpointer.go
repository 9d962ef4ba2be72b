package tree

import (
	"runtime"
	"slices"
	"time"
)

// checkpointer is the state of the background work, guarded by DB.mu. Its goroutine lives only while there is work.
type checkpointer struct {
	due     *View // a later request replaces one that has not been started
	saving  *View
	running bool
	awaited int  // by so many callers
	hasty   bool // the store is catching up with a busy chain
	extra   bool // the last request was out of turn

	// Running totals of memoryCost.grown: now, as of the last request, and as of the last checkpoint.
	grown, grownAtRequest, grownAtSave int64
	// carried is the part of the checkpoint under way that later versions have built on, and that it therefore cannot free.
	carried int64

	swept   bool
	sweepAt int64 // once so many bytes have been written
	listed  int   // stretches, by the last sweep
}

func (c *checkpointer) unsaved() int64 { return c.grown - c.grownAtSave }

// fitCache is called when what is unsaved has changed. db.mu is held.
func (db *DB) fitCache() { db.chunks.cache.setLimit(db.options.cacheBytes(db.checkpointer.unsaved())) }

// release counts an amendment that has been saved as free, unless a later version has built on it.
func (db *DB) release(a *amendment, version int64) {
	bytes := a.ownBytes() + a.of.memoryBytes()
	db.mu.Lock()
	defer db.mu.Unlock()
	if a.of.until.Load() > version {
		db.checkpointer.carried += bytes + 2*(nodeBytes+placeBytes) // with its parent and its sibling
		return
	}
	db.checkpointer.grownAtSave += bytes
	db.fitCache()
}

// hurry keeps the checkpointer from resting until done is called.
func (c *checkpointer) hurry() (done func()) {
	c.awaited++
	return func() { c.awaited-- }
}

// pressed reports whether something waits for the checkpoint, or commits soon will.
func (c *checkpointer) pressed(limitBytes int64) bool {
	return c.awaited > 0 || c.unsaved() > limitBytes*15/16
}

func (c *checkpointer) busyWith(version int64) bool {
	return c.due != nil && c.due.version == version || c.saving != nil && c.saving.version == version
}

// requestCheckpoint asks for one of the latest version. db.mu is held.
func (db *DB) requestCheckpoint() {
	c, latest := &db.checkpointer, db.history.latest()
	if c.busyWith(latest.version) || db.checkpoints[len(db.checkpoints)-1].version == latest.version {
		return
	}
	c.due, c.grownAtRequest, c.extra = latest, c.grown, latest.version%db.options.CheckpointInterval != 0
	if !c.running {
		c.running = true
		go db.runCheckpointer()
	}
}

func (db *DB) runCheckpointer() {
	db.mu.Lock()
	defer db.mu.Unlock()
	c := &db.checkpointer
	for c.due != nil && db.failure == nil {
		view, grown, saved := c.due, c.grownAtRequest, c.grownAtSave
		c.due, c.saving = nil, view
		db.mu.Unlock()
		if err := db.checkpointAndPrune(view); err != nil {
			_ = db.fail(err) // The next commit returns it.
		}
		db.mu.Lock()
		c.saving, c.grownAtSave, c.carried = nil, grown-c.carried, 0
		db.history.charge(view.version, max(0, c.grownAtSave-saved))
		db.history.trim(db.options.historyBytes())
		db.fitCache()
		db.changed.Broadcast()
	}
	c.due, c.running = nil, false
	db.changed.Broadcast()
}

func (db *DB) awaitCheckpointer() {
	defer db.checkpointer.hurry()()
	for db.checkpointer.running {
		db.changed.Wait()
	}
}

// makeRoom holds a commit back while the changes in memory are over their bound, which happens only if checkpoints
// cannot keep up.
func (db *DB) makeRoom() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	for db.checkpointer.running && db.checkpointer.unsaved() > db.options.unsavedBytes() {
		db.changed.Wait()
	}
	return db.failure
}

// Checkpoint saves the latest version now, and waits for it.
func (db *DB) Checkpoint() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	version := db.history.latest().version
	if version == 0 {
		return noVersion(version)
	}
	db.requestCheckpoint()
	defer db.checkpointer.hurry()()
	for db.checkpointer.running && (db.checkpointer.busyWith(version) || db.checkpoints[len(db.checkpoints)-1].version < version) {
		db.changed.Wait()
	}
	return db.failure
}

// Checkpoints lists the versions that can be served in chunks, oldest first.
func (db *DB) Checkpoints() []Manifest {
	db.mu.Lock()
	defer db.mu.Unlock()
	manifests := make([]Manifest, len(db.checkpoints))
	for i, c := range db.checkpoints {
		manifests[i] = c.manifest()
	}
	return manifests
}

// CheckpointVersions is Checkpoints without their roots, which is cheap however many are kept.
func (db *DB) CheckpointVersions() []int64 {
	db.mu.Lock()
	defer db.mu.Unlock()
	versions := make([]int64, len(db.checkpoints))
	for i, c := range db.checkpoints {
		versions[i] = c.version
	}
	return versions
}

// checkpointWorkers leaves most cores to the blocks, since all validators checkpoint at once; unless it is pressed, or there are no blocks yet.
func (db *DB) checkpointWorkers() int {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.checkpointer.hasty || db.checkpointer.pressed(db.options.unsavedBytes()) {
		return runtime.GOMAXPROCS(0)
	}
	return max(1, runtime.GOMAXPROCS(0)/4)
}

// restCheckpointer spreads a checkpoint over three times as long. At full speed its work, and collecting its
// garbage, take nearly half of a node with four cores, and payments wait a second longer meanwhile.
func (db *DB) restCheckpointer(began time.Time) {
	db.mu.Lock()
	c := &db.checkpointer
	atLeisure := c.awaited == 0 && !c.hasty && c.due == nil && c.unsaved() < min(db.options.unsavedBytes()*7/8, db.options.worthKeepingBytes()*5/4)
	db.mu.Unlock()
	if atLeisure {
		const longestRest = 100 * time.Millisecond // a slow disk has left the cores idle already
		time.Sleep(min(2*time.Since(began), longestRest))
	}
}

func (db *DB) checkpointAndPrune(view *View) error {
	if !db.checkpointer.swept { // Where the gaps are is not kept across a restart.
		if err := db.sweep(); err != nil {
			return err
		}
	}
	s := saver{chunks: db.chunks, workers: db.checkpointWorkers, begin: db.beginCheckpointWork, rest: db.restCheckpointer, stop: db.closing}
	s.release, s.stale = func(a *amendment) { db.release(a, view.version) }, slices.Max(db.CheckpointVersions())
	if err := db.saveCheckpoint(view, s); err != nil {
		return err
	}
	if !db.committed.Load() { // A command that only reads may not have been told how much the node keeps.
		return nil
	}
	pruned, err := db.prune()
	if err != nil || !pruned {
		return err
	}
	if _, _, written := db.chunks.usage(); written < db.checkpointer.sweepAt {
		return nil
	}
	return db.sweep()
}

func (db *DB) saveCheckpoint(view *View, s saver) error {
	c := &checkpoint{version: view.version, trees: make([]savedTree, len(view.trees))}
	for i, r := range view.trees {
		c.trees[i] = savedTree{name: r.name, root: chunkRoot{address: address{hash: emptyHash}}}
		if r.root == nil {
			continue
		}
		roots := make([]chunkRoot, 1)
		if err := s.saveAll([]subtree{{node: r.root}}, roots); err != nil {
			return err
		}
		c.trees[i].root = roots[0]
	}
	if err := c.write(db.dir, db.chunks); err != nil {
		return err
	}
	db.mu.Lock()
	db.checkpoints = append(db.checkpoints, c)
	db.mu.Unlock()

	defer func() {
		c.lent = db.chunks.loans.outlasting(c.version)
		c.lastDependent = db.latest().version + 1
		db.forwardings.Add(1)
	}()
	for i, r := range view.trees {
		if root := c.trees[i].root; root.height > 0 {
			saved := newStub(root.hash, root.height, root.size, place{chunk: new(root.address)})
			if err := s.forward(r.root, subtree{node: saved}); err != nil {
				return err
			}
		}
	}
	return nil
}

// baseOf returns the index of the last checkpoint at or before the version, or -1. db.mu is held.
func (db *DB) baseOf(version int64) int {
	i := len(db.checkpoints) - 1
	for i >= 0 && db.checkpoints[i].version > version {
		i--
	}
	return i
}

// prune drops the checkpoints and the log that no readable or pinned version needs.
func (db *DB) prune() (bool, error) {
	db.mu.Lock()
	base := db.checkpoints[db.baseOf(db.earliest())]
	db.unbrokenFrom.Store(base.version)
	var dropped []int64
	db.checkpoints = slices.DeleteFunc(db.checkpoints, func(c *checkpoint) bool {
		drop := c.version < base.version && c.lastDependent <= base.version && c.pins == 0
		if drop {
			dropped = append(dropped, c.version)
		}
		return drop
	})
	oldest := db.checkpoints[0].version
	db.mu.Unlock()
	db.rebuilt.dropExpired()

	for _, version := range dropped {
		if err := removeFile(db.dir, versionedName(checkpointPrefix, version)); err != nil {
			return false, err
		}
	}
	return len(dropped) > 0, db.log.dropThrough(min(oldest, db.log.staleThrough(time.Now().Add(-db.options.KeepChangesets))))
}

// sweep frees every chunk that no checkpoint holds.
func (db *DB) sweep() error {
	db.mu.Lock()
	kept := slices.Clone(db.checkpoints)
	db.mu.Unlock()
	alive := make([]stretch, 0, db.checkpointer.listed*5/4)
	indexesSeen := map[int64]bool{}
	for _, c := range kept {
		if lent := c.lent.Value(); lent != nil {
			alive = append(alive, *lent...)
		}
		err := c.walk(db.chunks, func(chunk chunkRoot) bool {
			if chunk.height > span {
				if indexesSeen[chunk.offset] {
					return false
				}
				indexesSeen[chunk.offset] = true
			}
			alive = chunk.appendTo(alive)
			return true
		})
		if err != nil {
			return err
		}
	}
	// A sweep reads every index that is kept, so the next waits until it can win back enough for that work.
	const bytesPerStretch = 128
	_, _, written := db.chunks.usage()
	db.checkpointer.swept, db.checkpointer.sweepAt = true, written+bytesPerStretch*int64(len(alive))
	db.checkpointer.listed = len(alive)
	return db.chunks.keepOnly(alive)
}
