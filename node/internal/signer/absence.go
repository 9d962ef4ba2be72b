package signer

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"example.org/changeover/internal/durable"
)

// A snapshot of a disk comes back with every file as it was, and looks like a node that crashed when it was taken. Only its age tells. So a node
// that has been away for long signs in a stall only on the word of a third of the power that has not: the chain cannot have gone on without them.

const (
	// longestAbsence covers a reboot.
	longestAbsence = 5 * time.Minute
	presenceEvery  = 30 * time.Second

	presenceFileName = "signing_presence.json"
)

var errAbsent = errors.New("this node, or others that it needs, may have been restored after more than five minutes away, " +
	"and less than a third of the power has stayed to show that the chain has gone no further; see docs/reference/signing-guard.md")

// launched is when this process began. The time that it takes to open its data is no absence.
var launched = time.Now()

// A presence is when a node last ran, and had no cause to think that it had been restored.
type presence struct {
	Time time.Time `json:"time"`
	// Halt is the last block at which the node stopped for an upgrade.
	Halt int64 `json:"halt,omitempty"`
}

// A presenceFile keeps a presence beside the sign state. Only the ticking goroutine uses it.
type presenceFile struct {
	path  string // empty for none
	saved presence
}

// recollectPresence goes by the key's last vote where the home has no record, or a node with no guard has run since.
func (g *Guard) recollectPresence(cfg Config) {
	if cfg.Launched.IsZero() {
		return
	}
	j, f := g.policy, &g.presenceFile
	f.path = filepath.Join(filepath.Dir(cfg.SignStateFile), presenceFileName)
	encoded, _ := os.ReadFile(f.path)
	recorded := json.Unmarshal(encoded, &f.saved) == nil
	last := f.saved
	if !recorded {
		last = presence{Halt: cfg.Unexecuted}
	}
	if !recorded || g.last.At.Height > j.kept.Height+1 {
		for _, p := range append([]proof{g.last}, g.signStateBackup.last[:]...) {
			if vote := p.vote(nil); vote != nil && vote.Timestamp.After(last.Time) {
				last.Time = vote.Timestamp
			}
		}
	}
	j.presence, j.upgradeHeight = last, cfg.UpgradeHeight
	// A clock that has gone back can measure nothing.
	j.absent = !last.Time.IsZero() && (cfg.Launched.Sub(last.Time) > longestAbsence || time.Until(last.Time) > longestAbsence)
}

// keepPresence comes after each tick. A record that cannot be written makes the next start more careful, and no less.
func (g *Guard) keepPresence() {
	g.mu.Lock()
	now := g.policy.presence
	g.mu.Unlock()
	f := &g.presenceFile
	if f.path == "" || now.Halt == f.saved.Halt && now.Time.Sub(f.saved.Time).Abs() < presenceEvery {
		return
	}
	if encoded, err := json.Marshal(now); err == nil && durable.WriteFile(f.path, encoded) == nil {
		f.saved = now
	}
}

// notePresence leaves the time as it was while the absence is not accounted for, so that a second start does not pass for a quick one.
func (j *policy) notePresence(v view) {
	if j.absent = j.absent && j.standing == doubting && !v.Moved; !j.absent {
		j.presence.Time = v.Now.Round(0) // by the wall clock, as the next life will read it
	}
	if v.Reach.Halted {
		j.presence.Halt = v.Height
	}
}

// mayBeRestored leaves out the heights at which a whole set is expected to be away: a chain's first, and an upgrade's.
func (j *policy) mayBeRestored(v view) bool {
	follows := func(halt int64) bool { return halt > 0 && (v.Height == halt || v.Height == halt+1) }
	return j.absent && !v.Genesis && !follows(j.presence.Halt) && !follows(j.upgradeHeight)
}

// goneNoFurther reports whether a third of the power is at the undecided height, and has neither been away nor lost its sign state.
// A server's word counts only where it rests on the same: see [Reach.Latest].
func (j *policy) goneNoFurther(v view) bool {
	isPresent, hasLost, back := j.presentAt(v), j.lostAt(v), j.probeTable.who(returned, v.Started, j.age)
	stayed := powerOf(v, func(a address) bool { return isPresent(a) && !hasLost(a) && back[a].Says == 0 })
	return 3*stayed >= totalPower(v) || v.Reach.Latest > 0 && v.Reach.Latest == v.Height-1
}
