package handoff

// Heartbeats holds, for each validator, the moment that its latest heartbeat
// named. Expired ones are left out.
type Heartbeats map[Address]Moment

// Ready lists everyone who has a heartbeat.
func (h Heartbeats) Ready() Roll { return h.Since(0) }

// Since lists those whose heartbeat names that height or a later one.
func (h Heartbeats) Since(height int64) Roll {
	roll := Roll{}
	for address, named := range h {
		if named.Height >= height {
			roll[address] = true
		}
	}
	return roll
}

const (
	// A validator may lose three heartbeats in a row and still count as ready.
	heartbeatsPerLife = 4
	// However slow blocks are, the next heartbeat has time to land.
	heartbeatLifeBlocks = 8
)

// Expired reports whether a heartbeat that names this moment no longer counts.
// Its age is that of the height named, so holding one back gains nothing.
func (r Rules) Expired(named, now Moment) bool {
	return window{heartbeatLifeBlocks, r.HeartbeatLife}.passed(named, now)
}

// HeartbeatDue reports whether a validator whose last heartbeat named last may
// send one that names next. Heartbeats are free, so this is what bounds them:
// a few in each life, and one more to answer the roll call of an arming.
func (r Rules) HeartbeatDue(last, next Moment, armedHeight int64) bool {
	answersRollCall := last.Height < armedHeight && armedHeight <= next.Height
	return answersRollCall || window{1, r.HeartbeatLife / heartbeatsPerLife}.passed(last, next)
}

// Silences holds, for each validator missing from the last commit, the moment
// from which it has been missing.
type Silences map[Address]Moment

// lasting lists those who have been silent for a whole window.
func (s Silences) lasting(w window, now Moment) Roll {
	roll := Roll{}
	for address, since := range s {
		if w.passed(since, now) {
			roll[address] = true
		}
	}
	return roll
}
