package signer

import (
	"os"
	"path/filepath"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

// Its signer precommitted in this round for a machine that is lost, and that vote reached nobody.
func TestANodeVotesThoughItsSignerHasPassedTheStep(t *testing.T) {
	if knownbug.Open(t, "G62", "it casts no vote") {
		return
	}
	h, key := newTenant(t, thisHome, keyNumber(0)), keyWithMemory(t)
	require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: h.height}))
	h.config.Signer, h.view.Turn = key, Position{h.height, 0, stepPrevote}
	h.restart()
	h.stall()
	require.ErrorContains(t, h.vote(), "step regression")
	h.pass(oneMinute)
	require.NotZero(t, h.remembered, "it casts no vote")
}

// The other validator voted before this one started, and its calls do not cross the stock node.
func TestASentryTellsOfAStockNodeThatIsBeyondItsNeighbour(t *testing.T) {
	if knownbug.Open(t, "G63", "the validator is not told") {
		return
	}
	validator := newHearing(t, Position{})
	sentry := newSentry(t, 7, validator.view)
	sentry.peer.Unguarded, sentry.others = 10, map[string]bulletin{"validator": {Following: true, Asks: validator.voice.self, Height: 10}}
	sentry.pass(settleTicks)
	require.EqualValues(t, 10, sentry.told["validator"].Unguarded, "the validator is not told")
}

func TestANodeThatCannotReplaceItsBackupPrecommitsOrSaysWhyNot(t *testing.T) {
	if knownbug.Open(t, "G64", "it says that it withholds nothing") {
		return
	}
	h := newHome(t)
	require.NoError(t, os.MkdirAll(filepath.Join(h.config, "backup.json", "obstacle"), 0o700)) // permissions don't bind root
	if h.vote(cmtproto.PrecommitType, 0, 1) != nil {
		require.NotEmpty(t, h.Status().Cause, "it says that it withholds nothing")
	}
}

func TestAStandbyOffersNoOverrideWhileTheHolderVotes(t *testing.T) {
	if knownbug.Open(t, "G65", "it offers one") {
		return
	}
	h := newTenant(t, otherHome, keyNumber(0))
	vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: h.view.Height, Timestamp: h.view.Now.Add(1), ValidatorAddress: h.voice.pub.Address()}
	require.NoError(t, h.guard.signer.SignVote(simChain, vote))
	h.witness.seenSignatures.noteVote(vote)
	h.blocks(1)
	require.Empty(t, h.guard.Status().Override, "it offers one")
}

func TestARemoteSignerThatLostItsWarrantWithinARoundHelpsToEndAStall(t *testing.T) {
	if knownbug.Open(t, "G18", "the stall goes on") {
		return
	}
	h := newHearing(t, Position{})
	h.loseMachine(prevote, new(bool))
	h.pass(oneMinute)
	require.NoError(t, h.permit(precommit), "the stall goes on")
}

func TestARestartedValidatorJoinsALaterRoundIfAProvenBlockNeverComes(t *testing.T) {
	if knownbug.Open(t, "K7", "the stall goes on") {
		return
	}
	h := newHearing(t, Position{})
	h.view.Reach.Proven = 10
	h.say(present, 1, 2, 3, 4)
	h.pass(oneMinute)
	require.NoError(t, h.permit(Position{10, 1, stepPrevote}), "the stall goes on")
}
