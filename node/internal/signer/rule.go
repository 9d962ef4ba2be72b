package signer

// A purpose is what a signature is for.
type purpose int

const (
	// forConsensus is a vote or a proposal.
	forConsensus purpose = iota
	// forVoteAhead is the prevote of [Guard.SignAhead].
	forVoteAhead
	// forHeartbeats is a grant. It is no vote, but tells the chain that the validator is ready.
	forHeartbeats
	// forEvidence is what a key in doubt needs to get out of it: a warrant, or a claim to the lease. Neither can count in consensus.
	forEvidence
	// forAbstention is the precommit for nothing of [Guard.makeRoom]. It can break no lock.
	forAbstention
	// forQuestion is a request that shows whose the signer is: see [Guard.askSigner]. Its signature never leaves the node.
	forQuestion
)

// rule says why the key must not sign at a position, or nil if it may. Nothing is asked of the signer without it.
//
// It does not leave to the signer what the node remembers itself, since a remote one may have lost its state. The last vote may be asked for again: see [repeat].
func (j *policy) rule(what purpose, at Position) error {
	switch {
	case j.stopped:
		return errStopped
	case !at.after(j.lastLost) && what != forQuestion:
		return errLostState
	case !at.after(j.ahead):
		return errVotedAhead
	case j.remembered.after(at), at == j.remembered && what != forQuestion && (at.Step == stepPropose || what != forConsensus):
		return errPassed
	case what == forEvidence, what == forQuestion:
		return nil
	case j.standing == doubting && what != forAbstention && (what != forVoteAhead || !j.listenedAhead(at)):
		return j.why
	case j.standing == cleared && !j.overridden && at.Step == stepPropose && j.mayHaveProposed(at.Height):
		// After an override there may be nobody else to propose.
		return errLostState
	case what == forHeartbeats:
		return nil
	case j.standsBy():
		return errLeasedAway
	case what == forConsensus && j.lease.mustClaimFirst():
		return errNoLease
	}
	return j.decided(at.Height)
}

// permit is the rule for what consensus asks.
func (j *policy) permit(at Position) error { return j.rule(forConsensus, at) }

// standsBy is true while another home may be signing with the key, and nothing would stop the two from contradicting each other. No wait changes that.
func (j *policy) standsBy() bool { return j.lease.foreign() && !j.sharesSigner() && !j.overridden }
