package handoff

import "time"

// Heartbeats holds, for each validator, the moment that its latest heartbeat
// named. Expired ones are left out.
type Heartbeats map[Address]BlockInfo

// Ready lists everyone who has a heartbeat.
func (h Heartbeats) Ready() AddressSet { return h.Since(0) }

// Since lists those whose heartbeat names that height or a later one.
func (h Heartbeats) Since(height int64) AddressSet {
	addresses := AddressSet{}
	for address, named := range h {
		if named.Height >= height {
			addresses[address] = true
		}
	}
	return addresses
}

const (
	// A validator may lose three heartbeats in a row and still count as ready.
	heartbeatsPerLife = 4
	// However slow blocks are, the next heartbeat has time to land.
	heartbeatLifeBlocks = 8
)

// Expired reports whether a heartbeat that names this moment no longer counts.
// Its age is that of the height named, so holding one back gains nothing.
func (r Rules) Expired(named, now BlockInfo) bool {
	return window{heartbeatLifeBlocks, r.HeartbeatLife}.passed(named, now)
}

// NoticeLapsed reports whether one who still signs has come back from a notice that names this moment, with no heartbeat to say so.
// The silence of a node that has stopped takes a few blocks to show. One that has to stay for longer gives notice again.
func (r Rules) NoticeLapsed(named, now BlockInfo) bool {
	return window{2 * heartbeatLifeBlocks, max(r.HeartbeatLife, time.Minute)}.passed(named, now)
}

// HeartbeatDue reports whether a validator whose last heartbeat named last may
// send one that names next. Heartbeats are free, so this is what bounds them:
// a few in each life, and one more to answer the confirmation of an arming.
func (r Rules) HeartbeatDue(last, next BlockInfo, armedHeight int64) bool {
	confirms := last.Height < armedHeight && armedHeight <= next.Height
	return confirms || window{1, r.HeartbeatLife / heartbeatsPerLife}.passed(last, next)
}

// Silences holds, for each validator missing from the last commit, the moment
// from which it has been missing.
type Silences map[Address]BlockInfo

// A block that is this much later than usual has met a halt, and not just an absent proposer or two.
const haltAfter = 10 * time.Second

// Halted is how much of the time between two blocks is nobody's silence, since nobody could have been heard.
func Halted(gap, usual time.Duration) time.Duration { return max(0, gap-usual-haltAfter) }

// lasting lists those who have been silent for a whole window.
func (s Silences) lasting(w window, now BlockInfo) AddressSet {
	addresses := AddressSet{}
	for address, since := range s {
		if w.passed(since, now) {
			addresses[address] = true
		}
	}
	return addresses
}

// since lists those who have signed neither that height nor a later one. The block after it is the first to show that.
func (s Silences) since(height int64) AddressSet {
	addresses := AddressSet{}
	for address, noted := range s {
		if noted.Height <= height+1 {
			addresses[address] = true
		}
	}
	return addresses
}
