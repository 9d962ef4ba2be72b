package signer

// A history says how much a home can show of what its key has signed. It is whole again once the node is sure.
type history int

const (
	wholeHistory history = iota
	// freshHome: no guard has kept this key here before. That is whole only if the key has had no life elsewhere.
	freshHome
	// copiedHome: the home is a copy, made before the key signed.
	copiedHome
	// partialHistory: the key has signed, and may have signed more than the home has.
	partialHistory
)

// historyFound judges the files that the guard has read.
func (g *Guard) historyFound(cfg Config) history {
	kept, locks, signed := g.policy.kept, &g.lockFiles, cfg.LastSigned != Position{}
	switch {
	case locks.damaged && !locks.found:
		return partialHistory
	case kept != Position{}:
		// A backup vouches for a copy of the sign state only if it is no older. A crash can leave it one signature behind.
		if g.signStateBackup.copied || locks.copied && g.last.At.Height > kept.Height+1 {
			return partialHistory
		}
	case locks.copied && signed:
		return partialHistory
	case locks.copied:
		return max(g.lock.History, copiedHome)
	case signed && (!locks.found || cfg.LastSigned.followsARound()) && cfg.Unlogged != nil && cfg.Unlogged():
		return partialHistory // the sign state was brought here alone
	case !locks.found && len(locks.paths) > 0:
		return freshHome
	}
	return g.lock.History
}

// followsARound is true of a vote that may have taken the place of a precommit at its height.
func (p Position) followsARound() bool { return p.Round > 0 && p.Step > stepPropose }

// lacksHistory reports whether the key is known to have had a life of which this home cannot show the end. How long ago does not
// matter: the key may have come back from any pause, or have had its first turn, just where the peers that are left had stopped.
func (j *policy) lacksHistory() bool {
	l := &j.lease
	switch {
	case j.history == partialHistory:
		return true
	case l.Since != 0 && (j.history == copiedHome || j.history == freshHome && !l.claimedHere()):
		return true
	case l.claimedHere() && l.Since >= j.lastLost.Height:
		return false // that life had ended when this home got the lease
	}
	return j.lastLost.after(j.kept)
}

// dateLoss has a key whose home lacks history count as having lost its sign state at whatever height it finds the chain waiting.
func (j *policy) dateLoss(v view) {
	if j.standing == doubting && !v.Moved && v.Height > j.lostBefore.Height && j.lacksHistory() {
		j.lostBefore = Position{Height: v.Height}
	}
}

// historyToSave outlasts the key's next signature, after which nothing that peers show would be news.
func (j *policy) historyToSave() history {
	if j.standing != sure && j.lacksHistory() {
		return partialHistory
	}
	return j.history
}

// lostStateLately reports whether the key may hold a lock at the undecided height that we don't know of.
func (j *policy) lostStateLately(height int64) bool {
	if l := &j.lease; l.held() && max(j.lastLost.Height, j.lostBefore.Height) <= l.Since {
		return false // no other process has precommitted after that block
	}
	return j.lostStateNow(height) || isRecent(j.lostBefore, height) || j.lease.foreign()
}

// lostStateNow goes by what this life has been shown. The key holds no such lock if the sign state backup,
// which has outlived the sign state and which nobody can better, shows no precommit at that height.
func (j *policy) lostStateNow(height int64) bool {
	accountedFor := j.lastLost == j.kept && j.keptPrecommit.Height < height
	return j.shownLately(height) && !accountedFor
}

// mayHaveProposed is true unless the sign state backup has the key's last signature. Peers drop a round's proposal when it ends, so ours could go unreported.
func (j *policy) mayHaveProposed(height int64) bool {
	return j.shownLately(height) && j.lastLost != j.kept || isRecent(j.lostBefore, height)
}

func (j *policy) shownLately(height int64) bool { return isRecent(j.lastLost, height) }

func isRecent(signed Position, height int64) bool {
	return signed != Position{} && signed.Height >= height-recentHeights
}
