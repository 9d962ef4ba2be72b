package tree

// A checkpoint writes every chunk that has changed, however often it has. So one that covers four times the blocks of a
// busy chain costs far less than four. See journal/store-rarer-checkpoints.md.
const (
	// mostIntervals is how many a restart may have to replay.
	mostIntervals = 4
	// A chain is busy if it logs so much in one interval, as 10,000 payments do. Below that, checkpoints take too little time to matter.
	busyLogBytes = 4 << 20
	// strideLogBytes is how much may be logged in the intervals that one checkpoint covers.
	strideLogBytes = 128 << 20
)

// wantsCheckpoint is asked after each version. db.mu is held.
func (db *DB) wantsCheckpoint(d draft) bool {
	if d.heavy {
		return db.wantsCheckpointInHaste(d.version)
	}
	skips := d.applied && db.checkpointer.running
	return !skips && db.wantsRegularCheckpoint(d.version) || db.wantsExtraCheckpoint(d.version, d.cost.grown)
}

// stride is the number of intervals for a checkpoint. It depends only on what all nodes have alike, so that they have the same ones to serve.
func stride(loggedInInterval int64) int64 {
	intervals := int64(1)
	for loggedInInterval >= busyLogBytes && intervals < mostIntervals && 2*intervals*loggedInInterval <= strideLogBytes {
		intervals *= 2
	}
	return intervals
}

// wantsRegularCheckpoint passes none over if memory would soon call for an extra one, or has just done so: joiners
// find a regular one on more nodes. db.mu is held.
func (db *DB) wantsRegularCheckpoint(version int64) bool {
	c, interval := &db.checkpointer, db.options.CheckpointInterval
	if version%interval != 0 {
		return false
	}
	return version/interval%stride(db.log.segmentBytes(version)) == 0 || c.extra || c.unsaved() > db.options.worthKeepingBytes()/2
}

// wantsExtraCheckpoint asks for one out of turn at half the limit, so that it can finish before commits have to wait.
// Not so if, at the last version's rate of growth, there is time yet, or the next in turn comes soon enough: it would write
// most of the same chunks again. db.mu is held.
func (db *DB) wantsExtraCheckpoint(version, rate int64) bool {
	const lookAhead = 20
	c, limit, interval := &db.checkpointer, db.options.worthKeepingBytes(), db.options.CheckpointInterval
	waiting := c.unsaved()
	if c.running {
		waiting = c.grown - c.grownAtRequest
	}
	return c.due == nil && waiting > limit/2 && waiting+rate*min(lookAhead, interval-version%interval) > limit*7/8
}
