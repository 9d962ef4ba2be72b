package signer

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/checkedjson"
	"example.org/changeover/node/internal/threshold"
)

// A snapshot of a disk comes back with every file as it was, and looks like a node that crashed when it was taken. Unless the machine's memory shows it up (machine.go),
// only its age tells. So a node that has been away for long signs in a stall only on the word of a third of the power that has not: the chain cannot have gone on without them.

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
	// Genesis is the chain's first height, if the node was waiting for that block then.
	Genesis int64 `json:"genesis,omitempty"`
	// Halt is the last block at which the node stopped for an upgrade.
	Halt int64 `json:"halt,omitempty"`
	// Memo names the home in its machine's memory.
	Memo string `json:"memo,omitempty"`
	// Lost is a signature that the [memo] had and the home lacked, kept for after a reboot. LostOf names its key and chain.
	Lost      Position  `json:"lost,omitzero"`
	LostOf    string    `json:"lost_of,omitempty"`
	LostVotes memoVotes `json:"lost_votes,omitzero"`
}

// A presenceFile keeps a presence beside the sign state. Only the ticking goroutine uses it.
type presenceFile struct {
	path  string // empty for none
	saved presence
}

// recollectPresence goes by the key's last vote, or the node's last block, where the home has no record, or a node with no guard has run since.
func (g *Guard) recollectPresence(cfg Config) {
	if cfg.Launched.IsZero() {
		return
	}
	j, f := g.policy, &g.presenceFile
	f.path = filepath.Join(filepath.Dir(cfg.SignStateFile), presenceFileName)
	encoded := cfg.disk.read(f.path)
	last, err := checkedjson.Unmarshal[presence](encoded)
	recorded := err == nil
	if f.saved = last; !recorded {
		_ = json.Unmarshal(encoded, &last) // a memo is only ever a reason not to sign, so its name is worth trying
		last = presence{Halt: cfg.Unexecuted, Memo: last.Memo}
	}
	if !recorded || g.last.At.Height > j.kept.Height+1 {
		for _, p := range append([]proof{g.last}, g.signStateBackup.last[:]...) {
			if vote := p.vote(nil); vote != nil && vote.Timestamp.After(last.Time) {
				last.Time = vote.Timestamp
			}
		}
		if !last.Time.IsZero() && cfg.LastBlock.After(last.Time) {
			last.Time = cfg.LastBlock
		}
	}
	last.Memo = cmp.Or(last.Memo, rand.Text())
	j.presence, j.upgradeHeight, g.memo = last, cfg.UpgradeHeight, cfg.Machine.memoOf(last.Memo, g.lockFiles.of)
	if !g.recallMemo() && g.memo.ranSince(last.Halt) {
		j.watchedHalt = last.Halt
	}
	// A clock that has gone back can measure nothing.
	j.absent = !last.Time.IsZero() && (cfg.Launched.Sub(last.Time) > longestAbsence || time.Until(last.Time) > presenceEvery)
}

// recallMemo reports whether the machine knows of a signature that the home lacks. That counts as if a peer had shown it, and the home as a copy does.
func (g *Guard) recallMemo() (restored bool) {
	j, m := g.policy, g.memo.read()
	if j.presence.LostOf == g.lockFiles.of && j.presence.Lost.after(m.Signed) {
		m.Signed, m.Votes = j.presence.Lost, j.presence.LostVotes
	}
	if !m.Signed.after(slices.MaxFunc([]Position{j.remembered, j.kept, j.lastLost}, Position.compare)) {
		return false
	}
	j.lastLost, j.history = m.Signed, partialHistory
	j.presence.Lost, j.presence.LostOf, j.presence.LostVotes = m.Signed, g.lockFiles.of, m.Votes
	for _, vote := range m.Votes.verified(g.chainID, j.voice.pub) {
		g.lock.take(voteProof(g.chainID, vote))
		g.held.earlier = append(g.held.earlier, vote)
	}
	return true
}

// noticeGap takes a long gap in the process's life for a start, since a snapshot that includes memory comes back with no other sign.
// It was only a pause if the machine ran through it, and saw the key sign nothing.
func (g *Guard) noticeGap() {
	if g.memo.Clock == nil {
		return
	}
	before, upBefore := g.looked, g.up
	g.looked, g.up = g.memo.Clock()
	gap := g.looked.Sub(before)
	if before.IsZero() || gap <= longestAbsence {
		return
	}
	if restored := g.recallMemo(); !restored && (gap-(g.up-upBefore)).Abs() <= longestAbsence {
		return
	}
	j, l := g.policy, &g.policy.lease
	j.doubt(errListening)
	j.absent, j.watchedHalt, g.woke, g.claimant.last = true, 0, g.looked, nil
	if l.self != nil { // the lease that it has may be long gone, so only a new one shows that the chain has come no further
		l.self, l.claimed = holderOf(l.self[:homeBytes]), false
	}
}

// startedAt is when the process started, or last came back from a gap. If that lies ahead, the clock has been set back since,
// and no call would count as signed after it. Those that are signed from now on do.
//
// Blocks and votes may come from the node's own disk. They are new only after fresh, which never goes back, nor is before the home's last block.
func (g *Guard) startedAt(started, now time.Time) (calls, fresh time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if latest := cmp.Or(g.woke, started).Round(0); latest.After(g.fresh) {
		g.fresh = latest
	}
	if now = now.Round(0); cmp.Or(g.woke, started).Sub(now) > time.Second {
		g.woke = now
	}
	return cmp.Or(g.woke, started), g.fresh
}

// keepPresence comes after each tick. A record that cannot be written makes the next start more careful, and no less.
func (g *Guard) keepPresence() {
	g.mu.Lock()
	g.noticeGap() // or a halt could be noted across one
	now, f := g.policy.presence, &g.presenceFile
	if now.Halt != f.saved.Halt && !g.policy.absent {
		g.memo.noteHalt(now.Halt)
	}
	g.mu.Unlock()
	undated := now
	if undated.Time = f.saved.Time; undated != f.saved || now.Time.Sub(f.saved.Time).Abs() >= presenceEvery {
		f.save(now)
	}
}

func (f *presenceFile) save(now presence) {
	if f.path == "" || now == f.saved {
		return
	}
	if encoded, err := checkedjson.Marshal(now); err == nil && durable.WriteFile(f.path, encoded) == nil {
		f.saved = now
	}
}

// notePresence leaves the time as it was while the absence is not accounted for, so that a second start does not pass for a quick one.
func (j *policy) notePresence(v view) {
	if j.absent = j.absent && j.standing == doubting && !v.Moved; !j.absent {
		j.presence.Time = v.Now.Round(0) // by the wall clock, as the next life will read it
		if j.presence.Genesis = 0; v.Genesis {
			j.presence.Genesis = v.Height
		}
	}
	if v.Height > j.presence.Lost.Height {
		j.presence.LostVotes = ""
	}
	if v.Reach.Halted {
		j.presence.Halt = v.Height
	}
}

// mayBeRestored leaves out the heights at which the chain itself has a whole set be away: an upgrade's, and its first, unless this home has waited there before.
// A halt by the node's own setting counts as one while its machine has run on, and seen the key sign nothing that the home lacks.
func (j *policy) mayBeRestored(v view) bool {
	firstStart := v.Genesis && j.presence.Genesis != v.Height
	return j.absent && !firstStart && !follows(v, j.upgradeHeight) && !follows(v, j.watchedHalt)
}

// follows counts a new set's first height too, if the halt was at the block that named the set.
func follows(v view, halt int64) bool {
	return halt > 0 && (v.Height == halt || v.Height == halt+1 || v.NewSet && v.Height == halt+2)
}

// goneNoFurther reports whether a third of the power is at the undecided height, and has neither been away nor lost its sign state.
// Only their own signed calls count. A server's word of them would let one liar with no power free restored keys.
// A halt by a node's own setting is an upgrade's only if over two-thirds halted there. Any fewer may have done so for a snapshot.
func (j *policy) goneNoFurther(v view) bool {
	isPresent, hasLost, calls := j.presentAt(v), j.lostAt(v), j.probeTable.who(0, v.Started, j.age)
	stayed := powerOf(v, func(a address) bool {
		holds := calls[a].Says&(leased|lostState) == leased && !calls[a].withholds() // whatever its standby has said
		return isPresent(a) && (holds || !hasLost(a)) && calls[a].Says&returned == 0
	})
	stopped := powerOf(v, func(a address) bool {
		return a == j.address && follows(v, j.presence.Halt) || calls[a].Height == v.Height && calls[a].Says&halted != 0
	})
	// The third that stayed bears no liar, and no larger share would serve: a quorum that had stayed would not be stalled.
	// A liar can thus free restored keys, but forks the chain only if they and it have a third of the power, which is K7.
	// The quorum that stopped bears liars with under a third.
	return threshold.Veto(stayed, totalPower(v)) || threshold.Quorum(stopped, totalPower(v))
}
