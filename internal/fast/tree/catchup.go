package tree

import "example.org/changeover/internal/priority"

// heavyChangesetBytes marks a store that is catching up with a busy chain. Its work is then worth the threads that it
// takes to give way to other programs.
const heavyChangesetBytes = 128 << 10

// wantsCheckpointInHaste is the rule for such a store. Seconds later it would write the same chunks again, so it goes
// on until memory is nearly full, or a restart would have much to replay. db.mu is held.
func (db *DB) wantsCheckpointInHaste(version int64) bool {
	c, last := &db.checkpointer, db.checkpoints[len(db.checkpoints)-1].version
	return !c.running && (c.unsaved() > db.options.unsavedBytes()*3/4 || version-last >= mostIntervals*db.options.CheckpointInterval)
}

func (db *DB) beginCheckpointWork() {
	db.mu.Lock()
	hasty := db.checkpointer.hasty
	db.mu.Unlock()
	if hasty {
		priority.Lower()
	}
}

// Settle begins to save what changesets have piled up, if that is much. It does not wait: a node spends its next seconds on
// round trips, and the checkpoint has the cores until the first block is committed. What is left then is done at leisure.
func (db *DB) Settle() {
	db.mu.Lock()
	defer db.mu.Unlock()
	c := &db.checkpointer
	if c.unsaved() <= db.options.unsavedBytes()/4 {
		return
	}
	if c.hasty = true; !c.running {
		db.requestCheckpoint()
	}
}
