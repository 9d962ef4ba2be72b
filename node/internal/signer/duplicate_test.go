package signer

import (
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// atWork is a validator that is sure, and has precommitted at height 10.
func atWork(t *testing.T) (*hearing, cmtproto.Vote) {
	h := newHearing(t, Position{})
	h.startOn(t.TempDir(), t.TempDir(), Position{})
	h.view.Moved = true
	h.pass(settleTicks)
	vote := cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 10, Timestamp: h.view.Now, ValidatorAddress: h.voice.pub.Address()}
	require.NoError(t, h.guard.SignVote(simChain, &vote))
	return h, vote
}

// byDuplicate is the same vote, given a moment later.
func (h *hearing) byDuplicate(vote cmtproto.Vote) *cmtproto.Vote {
	vote.Timestamp = vote.Timestamp.Add(time.Millisecond)
	require.NoError(h.t, h.guard.signer.SignVote(simChain, &vote))
	return &vote
}

// sees puts a vote in the node's consensus, or in one of its blocks.
func (h *hearing) sees(vote *cmtproto.Vote) {
	h.witness.seenSignatures.noteVote(vote)
	h.pass(1)
}

func TestANodeThatSignsInStepWithATwinFallsSilent(t *testing.T) {
	h, vote := atWork(t)
	h.view.Height = 12 // the next block has the duplicate signer's precommit
	h.sees(h.byDuplicate(vote))
	require.Equal(t, "forgot", h.guard.Status().Cause)
	for vote.Height = 12; vote.Height < 20; vote.Height++ {
		h.sees(h.byDuplicate(vote))
		h.view.Height++
		h.pass(settleTicks)
		require.Error(t, h.guard.Doubt())
	}
	h.view.Height = 19 + duplicateHeights
	h.pass(1)
	require.Error(t, h.guard.Doubt(), "its votes may only be slow")
	h.view.Height++
	h.pass(1)
	require.NoError(t, h.guard.Doubt(), "the twin has stopped")
}

func TestANodeThatSteppedAsideForNobodySignsAgain(t *testing.T) {
	for name, wait := range map[string]func(*hearing){
		"blocks come":                    func(h *hearing) { h.view.Height = 16; h.pass(settleTicks) },
		"the chain waits, with no peers": func(h *hearing) { h.view.Late = true; h.pass(graceTicks) },
	} {
		h, vote := atWork(t)
		second := h.byDuplicate(vote)
		h.view.Height = 11
		h.sees(second)
		h.pass(longEnough)
		require.Error(t, h.guard.Doubt(), name)
		wait(h)
		require.NoError(t, h.guard.Doubt(), name)
		h.sees(second)
		require.NoError(t, h.guard.Doubt(), "a signature counts once")
	}
}

func TestOnlyASecondSignatureIsTakenForATwins(t *testing.T) {
	h, vote := atWork(t)
	extended, forged, earlier := vote, vote, vote
	extended.Extension = []byte("another")
	forged.Timestamp = forged.Timestamp.Add(time.Second)
	earlier.Height-- // from an earlier life
	for _, seen := range []*cmtproto.Vote{&vote, &extended, &forged, h.byDuplicate(earlier)} {
		h.sees(seen)
		require.NoError(t, h.guard.Doubt())
	}
}

func TestANodeThatIsCatchingUpWithATwinAsksItsPeersBeforeItSignsAgain(t *testing.T) {
	h, vote := atWork(t)
	h.adopting = true
	vote.Height, h.view.Height = 11, 13
	h.sees(h.byDuplicate(vote))
	require.Error(t, h.guard.Doubt())
	vote.Height = 13
	h.sees(h.byDuplicate(vote))
	h.pass(settleTicks)
	require.Error(t, h.guard.Doubt())
}

func TestThePauseBetweenBlocksDoesNotClearANodeBesideItsTwin(t *testing.T) {
	h, vote := atWork(t)
	h.peer.Answers = h.voice.self
	h.say(present, 0, 2, 3, 4, 5)
	vote.Height, h.view.Height, h.height = 11, 12, 12
	h.sees(h.byDuplicate(vote))
	h.pass(longEnough)
	require.Error(t, h.guard.Doubt())
	h.view.Late = true
	h.pass(lostStatePatience * settleTicks)
	require.NoError(t, h.guard.Doubt(), "the twin has stopped, and the chain waits")
}

// prevotesAfter has consensus ask for the prevote at height 11, with no tick since it got these precommits for height 10:
// one that it holds as a vote, and one in the block that is proposed. Either may be nil.
func (h *hearing) prevotesAfter(held, proposed *cmtproto.Vote) error {
	set := types.NewValidatorSet([]*types.Validator{types.NewValidator(h.voice.pub, 1)})
	state := &cstypes.RoundState{
		Height: 11, Votes: cstypes.NewHeightVoteSet(simChain, 11, set),
		LastCommit: types.NewVoteSet(simChain, 10, 0, cmtproto.PrecommitType, set),
	}
	if held != nil {
		vote, err := types.VoteFromProto(held)
		require.NoError(h.t, err)
		_, err = state.LastCommit.AddVote(vote)
		require.NoError(h.t, err)
	}
	if proposed != nil {
		vote, err := types.VoteFromProto(proposed)
		require.NoError(h.t, err)
		state.ProposalBlock = &types.Block{LastCommit: &types.Commit{Height: 10, Signatures: []types.CommitSig{types.NewCommitSigAbsent(), vote.CommitSig()}}}
	}
	h.guard.beforeVote = func(*cmtproto.Vote) { h.guard.lookForDuplicate(state) }
	return h.guard.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 11, Timestamp: h.view.Now, ValidatorAddress: h.voice.pub.Address()})
}

func TestANodeStepsAsideBeforeItsNextVote(t *testing.T) {
	h, vote := atWork(t)
	require.ErrorIs(t, h.prevotesAfter(h.byDuplicate(vote), nil), errDuplicateInStep, "the twin's precommit reached consensus first")
	h, vote = atWork(t)
	require.ErrorIs(t, h.prevotesAfter(&vote, h.byDuplicate(vote)), errDuplicateInStep, "only the proposed block has it")
}

func TestANodeWithNoTwinVotesWhateverIsProposed(t *testing.T) {
	h, vote := atWork(t)
	require.NoError(t, h.prevotesAfter(&vote, &vote))
	h, vote = atWork(t)
	forged := vote
	forged.Timestamp = forged.Timestamp.Add(time.Second)
	require.NoError(t, h.prevotesAfter(&vote, &forged))
}
