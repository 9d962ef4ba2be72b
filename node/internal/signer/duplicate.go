package signer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// A duplicate signer is another node at work with the same key, such as a spare that took over while this one hung. If the duplicate signer's vote
// comes first, [policy.recall] silences this node. If neither's does, each signs before it sees the other's, and only a comparison tells.

const (
	// ownVotesKept covers the heights that a node can pass between two ticks, and the block that then shows its precommit.
	ownVotesKept = 64
	// A duplicate signer is taken to have stopped when its last vote is more than this many heights old. A block or two may be decided before its votes arrive.
	duplicateHeights = 4
)

var (
	errDuplicateAtWork = fmt.Errorf("%w: another node is voting with it", errLostState)
	errDuplicateInStep = fmt.Errorf("%w: another node has given a vote that this one gave too", errLostState)
)

// ownVotes are the last signatures of this life. Nothing but a second signature at one of their positions differs from them.
type ownVotes struct {
	pub     crypto.PubKey
	address address
	signed  []proof
	// doubled is the last position at which there was a second, and weighed the last that the policy has dealt with.
	doubled, weighed Position
}

func (o *ownVotes) add(p proof) {
	o.signed = append(o.signed[max(0, len(o.signed)+1-ownVotesKept):], p)
}

// compare goes by what was signed, which leaves out the extension, since some signers never give the same signature twice.
func (o *ownVotes) compare(chainID string, vote *cmtproto.Vote) {
	if address(vote.ValidatorAddress) != o.address || !votePosition(vote).after(o.doubled) {
		return
	}
	seen := voteProof(chainID, vote)
	i := slices.IndexFunc(o.signed, func(p proof) bool { return p.At == seen.At })
	if i >= 0 && !bytes.Equal(o.signed[i].SignBytes, seen.SignBytes) && seen.verify(chainID, o.pub) == nil {
		o.doubled = seen.At
	}
}

// compareProposed finds a duplicate signer's precommit that consensus refused, since it held this node's own in that place.
// The block may be invalid, so nothing of it is recorded, and it costs at most one check of a signature.
func (o *ownVotes) compareProposed(chainID string, commit *types.Commit) {
	if commit == nil {
		return
	}
	for i, signature := range commit.Signatures {
		if address(signature.ValidatorAddress) == o.address {
			o.compare(chainID, commit.GetVote(int32(i)).ToProto())
			return
		}
	}
}

// lookForDuplicate comes before each vote, and may be called only while consensus waits for that. The next tick would be too late:
// the key would have signed there by then. A guard in doubt signs nothing, and leaves it to the tick, whose view is not stale.
func (g *Guard) lookForDuplicate(state *comet.RoundState) {
	g.mu.Lock()
	defer g.mu.Unlock()
	j := g.policy
	if j.standing == doubting {
		return
	}
	seen := j.witness.seenSignatures
	for vote := range votesOf(state) {
		if address(vote.ValidatorAddress) != j.address {
			continue
		}
		own := vote.ToProto()
		seen.own.compare(g.chainID, own)
		if j.standing != doubting && votePosition(own).after(j.remembered) {
			seen.noteVote(own)
			j.recall(g.view)
		}
	}
	if state.ProposalBlock != nil {
		seen.own.compareProposed(g.chainID, state.ProposalBlock.LastCommit)
	}
	j.stepAside()
}

// stepAside has a node that signs in step with a duplicate signer withhold its votes, so that the duplicate signer's come first.
// It does not count as having lost its sign state. Both may step aside at once, and the chain may need one of them.
func (j *policy) stepAside() {
	own := &j.witness.seenSignatures.own
	if own.doubled != own.weighed && j.standing == sure {
		j.doubt(errDuplicateInStep)
	}
	own.weighed = own.doubled
}

func (j *policy) standsAside() bool {
	return j.standing == doubting && errors.Is(j.why, errDuplicateInStep)
}

// stoodAsideInVain is true if no duplicate signer has signed for some heights, or while the chain waited. That is a height more than
// for a node that has lost its sign state, so that two which have silenced each other do not begin again together.
func (j *policy) stoodAsideInVain(v view) bool {
	j.aside.keep(v.Height, v.Late, false)
	return j.aside.ticks >= graceTicks || j.peersHadTime() && v.Height > j.remembered.Height+duplicateHeights+1
}

// peersHadTime is false just after a node has fallen silent. It may be far behind, and passing heights faster than its peers can answer.
func (j *policy) peersHadTime() bool { return j.age >= j.silencedAt+settleTicks }

// duplicateMayVote is true if the key has voted elsewhere lately, since this process started, and the height is not yet late.
// The pause between blocks may be longer than a quorum probe, and is no sign that the chain waits for this node.
func (j *policy) duplicateMayVote(v view) bool { return !v.Late && j.duplicateVotedLately(v) }

func (j *policy) duplicateVotedLately(v view) bool {
	return v.Height <= j.lastLost.Height+duplicateHeights && j.shown.time().After(v.Started)
}
