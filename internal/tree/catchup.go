package tree

import "example.org/changeover/internal/priority"

// heavyChangesetBytes marks a store that is catching up with a busy chain. Its work is then worth the threads that it
// takes to give way to other programs.
const heavyChangesetBytes = 128 << 10

// wantsCheckpointInHaste is the rule for such a store. Seconds later it would write the same chunks again, so it goes
// on until memory is nearly full, or a restart would have much to replay. db.mu is held.
func (db *DB) wantsCheckpointInHaste(version int64) bool {
	const mostIntervals = 4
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

// Settle saves what changesets have piled up, if that is much, and waits for it. A node does so before it turns to
// executing blocks: until then a second's delay costs it a tenth of a second more, and from then on several seconds.
func (db *DB) Settle() error {
	much := func() bool { return db.checkpointer.unsaved() > db.options.unsavedBytes()/4 }
	db.mu.Lock()
	if much() {
		db.awaitCheckpointer()
	}
	stillMuch := much()
	db.mu.Unlock()
	if !stillMuch {
		return nil
	}
	return db.Checkpoint()
}
