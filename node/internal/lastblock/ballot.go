package lastblock

import (
	"errors"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/threshold"
)

// ownVoteTime is how long after its step the node's own precommit may take to be counted: it is first written to disk.
const ownVoteTime = 5 * time.Second

// ballot is one round's precommits for a last block. It lets consensus have all but those that would make a quorum.
type ballot struct {
	round      int32
	validators *cmttypes.ValidatorSet
	self       int32             // in the set, or -1
	votes      *cmttypes.VoteSet // all that peers have sent
	passed     map[int32]bool    // to consensus, which may not have counted them yet
	held       map[int32]p2p.Envelope
	rivals     map[int32]sentVote // validators' votes for a second block
	ownDue     time.Time          // when the node was first seen to be past its own turn to precommit
}

// A sentVote is a vote that has been verified, and the message that it came in.
type sentVote struct {
	*cmttypes.Vote
	sent p2p.Envelope
}

func newBallot(chain comet.State, round, self int32) *ballot {
	height, newVotes := nextHeight(chain), cmttypes.NewVoteSet
	if chain.ConsensusParams.ABCI.VoteExtensionsEnabled(height) {
		newVotes = cmttypes.NewExtendedVoteSet
	}
	return &ballot{
		round: round, validators: chain.Validators, self: self, passed: map[int32]bool{},
		held: map[int32]p2p.Envelope{}, rivals: map[int32]sentVote{},
		votes: newVotes(chain.ChainID, height, round, cmtproto.PrecommitType, chain.Validators),
	}
}

// holds takes a precommit for a block, and reports whether it is kept from consensus.
// What is wrong with a vote is for consensus to find, and to punish.
func (b *ballot) holds(vote *cmttypes.Vote, e p2p.Envelope, state *comet.RoundState, now time.Time) bool {
	added, err := b.votes.AddVote(vote)
	switch conflict := new(cmttypes.ErrVoteConflictingVotes); {
	case errors.As(err, &conflict):
		// Consensus would count it if it lacked the first, or if any peer claimed a quorum. It gets both at the end, as evidence.
		b.rivals[vote.ValidatorIndex] = sentVote{vote, e}
		return true
	case err != nil && !errors.Is(err, cmttypes.ErrVoteNonDeterministicSignature), b.passed[vote.ValidatorIndex]:
		return false
	case !added: // a held vote again, or signed again. It is not verified, so it must not take the place of the one that was.
		return true
	}
	b.held[vote.ValidatorIndex] = e
	return !b.pass(vote.ValidatorIndex, state, now)
}

// spare gives up the votes that turn out to make no quorum. Without them the round might never end.
func (b *ballot) spare(state *comet.RoundState, now time.Time) (spared []p2p.Envelope) {
	for index, e := range b.held {
		if b.pass(index, state, now) {
			spared = append(spared, e)
		}
	}
	return spared
}

// pass lets go of a vote, unless consensus could commit with it.
func (b *ballot) pass(index int32, state *comet.RoundState, now time.Time) bool {
	block, counted := b.votes.GetByIndex(index).BlockID, state.Votes.Precommits(b.round)
	isFor := func(vote *cmttypes.Vote) bool { return vote != nil && vote.BlockID.Equals(block) }
	var power int64
	for i, validator := range b.validators.Validators {
		i := int32(i)
		if i == index || isFor(counted.GetByIndex(i)) || b.passed[i] && isFor(b.votes.GetByIndex(i)) ||
			i == b.self && counted.GetByIndex(i) == nil && b.ownVoteMayCome(state, now) {
			power += validator.VotingPower
		}
	}
	if threshold.Quorum(power, b.validators.TotalVotingPower()) { // as consensus counts, whoever lies
		return false
	}
	b.passed[index] = true
	delete(b.held, index)
	return true
}

// ownVoteMayCome matters because the node's own vote goes straight to consensus: room must be left for it.
func (b *ballot) ownVoteMayCome(state *comet.RoundState, now time.Time) bool {
	if state.Round < b.round || state.Round == b.round && state.Step < comet.RoundStepPrecommit {
		return true
	}
	if b.ownDue.IsZero() {
		b.ownDue = now
	}
	return now.Sub(b.ownDue) < ownVoteTime
}

// known returns every precommit for a block that the node has, its own among them.
func (b *ballot) known(state *comet.RoundState) (votes []*cmttypes.Vote) {
	counted := state.Votes.Precommits(b.round)
	for i := range int32(b.validators.Size()) {
		vote := b.votes.GetByIndex(i)
		if vote == nil {
			vote = counted.GetByIndex(i)
		}
		if vote != nil && vote.BlockID.IsComplete() {
			votes = append(votes, vote)
		}
	}
	return votes
}

// all adds to those the validators' votes for a second block.
func (b *ballot) all(state *comet.RoundState) []*cmttypes.Vote {
	votes := b.known(state)
	for _, rival := range b.rivals {
		votes = append(votes, rival.Vote)
	}
	return votes
}

// uncounted returns the votes that are held, and those that were passed on and may have been dropped: consensus takes only two far rounds from one peer.
func (b *ballot) uncounted(state *comet.RoundState) (votes []p2p.Envelope) {
	counted := state.Votes.Precommits(b.round)
	for i := range int32(b.validators.Size()) {
		if vote := b.votes.GetByIndex(i); vote != nil && (!b.passed[i] || counted.GetByIndex(i) == nil) {
			votes = append(votes, unsent(vote))
		}
	}
	for _, rival := range b.rivals {
		votes = append(votes, rival.sent)
	}
	return votes
}

// decided returns the block that has a quorum, if one has.
func (b *ballot) decided(state *comet.RoundState) (cmttypes.BlockID, bool) {
	power := map[string]int64{}
	for _, vote := range b.all(state) {
		block := vote.BlockID.Key()
		power[block] += b.validators.Validators[vote.ValidatorIndex].VotingPower
		if threshold.Quorum(power[block], b.validators.TotalVotingPower()) { // bears liars with under a third, as a commit does
			return vote.BlockID, true
		}
	}
	return cmttypes.BlockID{}, false
}
