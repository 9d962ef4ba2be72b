package signer

import (
	"errors"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.org/changeover/node/internal/threshold"
	changeover "example.org/changeover/x/changeover/types"
)

// seekWarrantInStall is for a remote signer's node that must be heard, and is not: it has no warrant, or peers heed a later one.
func (g *Guard) seekWarrantInStall(v view) {
	j := g.policy
	level, _ := j.levelWithNeighbours(v)
	hopeful, needed := j.prospects(v)
	yields := j.rivalIsHere() || j.lease.foreign() && j.standing == doubting && !hopeful // its warrant would only silence the holder
	unheard := j.unheeded(v) || j.voice.key != nil && j.voice.mute() && j.lostStateLately(v.Height) && j.votes(v) ||
		j.voice.warrant != nil && needed && errors.Is(j.why, errNoQuorum)
	g.held.unwarranted.keep(v.Height, unheard && (needed || j.hasRoom(v)) && level && j.unconfirmed(v.Height) == nil && !yields, false)
	if g.held.unwarranted.ticks < unguardedTicks {
		return
	}
	g.held.unwarranted = tickCount{}
	if !g.takeWarrant(v) && needed && g.makeRoom(v) {
		g.takeWarrant(v)
	}
}

func (j *policy) lastSigned() Position {
	return slices.MaxFunc([]Position{j.remembered, j.lastLost}, Position.compare)
}

// hasRoom is true once the key has precommitted. The next round's proposal is then free: that is never evidence, and at worst costs the round.
func (j *policy) hasRoom(v view) bool {
	last := j.lastSigned()
	return last.Height == v.Height && last.Step == stepPrecommit && last.Round+1 < changeover.GrantRound
}

// takeWarrant reports whether the signer gave one. One at the undecided height serves only until it gives a grant.
func (g *Guard) takeWarrant(v view) bool {
	j, former := g.policy, g.policy.voice.warrant
	if j.lastSigned().Height < v.Height {
		j.voice.suspect, g.warrantDue = former != nil, 0
		g.seekWarrantFor(forEvidence, v.Height-1)
	}
	w := &warrant{Key: j.voice.key.PubKey().Bytes(), Height: v.Height, Round: j.lastSigned().Round + 1, Time: v.Now.UnixNano()}
	if proposal := w.proposal(); j.hasRoom(v) && w.at().after(j.voice.rival) && g.signStandIn(forEvidence, proposal, v.Height) == nil {
		w.Time, w.Signature = proposal.Timestamp.UnixNano(), proposal.Signature
		g.saveWarrant(w)
	}
	return j.voice.warrant != former
}

// prospects says of a key in doubt whether nothing that it hears would keep it from being cleared, and whether a quorum waits for it too.
// Validators call unasked while a block is late.
func (j *policy) prospects(v view) (hopeful, needed bool) {
	if j.standing != doubting || !j.votes(v) || j.tooManyLostState(v) || j.duplicateMayVote(v) {
		return false, false
	}
	calls := j.probeTable.who(0, v.Started, j.age)
	isHere := func(a address) bool {
		return a != j.address && calls[a].Height == v.Height && calls[a].Says&(present|leased) != 0
	}
	stayed := powerOf(v, func(a address) bool { return isHere(a) && calls[a].Says&(returned|lostState) == 0 })
	// Neither share bears a liar. Both only forecast what [policy.objection] and [policy.goneNoFurther] will decide.
	hopeful = threshold.Veto(stayed, totalPower(v)) || !j.mayBeRestored(v) && !j.lostStateLately(v.Height) || j.goneNoFurther(v)
	return hopeful, hopeful && threshold.Quorum(powerOf(v, func(a address) bool { return a == j.address || isHere(a) }), totalPower(v))
}

// makeRoom precommits for nothing, since a signer that is within a round has no other place for a warrant. That costs the round.
// The validators that are heard run guards, so they do not wait for a prevote that this passes over: see [arePastPrevoting].
func (g *Guard) makeRoom(v view) bool {
	j := g.policy
	if j.lastSigned().Height < v.Height && max(g.signerPassed, j.voice.rival.Height) < v.Height-1 {
		return false // it may only have been away
	}
	vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: v.Height, Round: v.Turn.Round, Timestamp: v.Now.UTC(), ValidatorAddress: j.voice.pub.Address()}
	if at := votePosition(vote); !at.after(j.lastSigned()) || j.rule(forAbstention, at) != nil || g.precommitNothing(vote) != nil {
		return false
	}
	g.held.abstention, g.held.announced = vote, 0
	return true
}

// dueAbstention lets that vote follow the key's call. Alone, it would pass for the vote of a validator that has lost nothing.
func (g *Guard) dueAbstention() []*cmtproto.Vote {
	h, j := &g.held, g.policy
	vote := h.abstention
	if vote == nil {
		return nil
	}
	if j.voice.warrant.at().after(votePosition(vote)) {
		h.announced++
	}
	if j.standing == doubting && h.announced < settleTicks {
		return nil
	}
	h.abstention = nil
	return []*cmtproto.Vote{vote}
}
