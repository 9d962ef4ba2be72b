package signer

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

// Its signer precommitted in this round for a machine that is lost, and that vote reached nobody.
func TestANodeVotesThoughItsSignerHasPassedTheStep(t *testing.T) {
	h, key := newTenant(t, thisHome, keyNumber(0)), keyWithMemory(t)
	require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: h.height}))
	h.config.Signer, h.view.Turn = key, Position{h.height, 0, stepPrevote}
	h.restart()
	h.stall()
	require.ErrorContains(t, h.vote(), "step regression")
	h.pass(oneMinute)
	require.NotZero(t, h.remembered, "it casts no vote")
}

func TestANodeGetsAgainItsSignersPrecommitForABlockAndNeverANewOne(t *testing.T) {
	for kind, block := range map[cmtproto.SignedMsgType]byte{cmtproto.PrecommitType: 1, cmtproto.PrevoteType: 0} {
		h, key := newTenant(t, thisHome, keyNumber(0)), keyWithMemory(t)
		require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: kind, Height: h.height, BlockID: blockNumber(2 - block)}))
		h.config.Signer, h.view.Turn, h.view.Proposed = key, Position{h.height, 0, stepPrevote}, blockNumber(1)
		h.restart()
		h.stall()
		require.Error(t, h.vote())
		h.pass(oneMinute)
		require.Equal(t, Position{h.height, 0, stepPrecommit}, h.remembered, "it casts no vote")
		require.Equal(t, blockNumber(block), h.guard.last.vote(nil).BlockID)
		require.Equal(t, block != 0, h.guard.lock.holdsAt(h.height))
	}
}

// That machine had every precommit, and so went on to the next height.
func TestANodeVotesThoughItsSignerHasPassedTheHeight(t *testing.T) {
	if knownbug.Open(t, "G62", "it casts no vote") {
		return
	}
	h, key := newTenant(t, thisHome, keyNumber(0)), keyWithMemory(t)
	require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: h.height + 1}))
	h.config.Signer, h.view.Turn = key, Position{h.height, 0, stepPrevote}
	h.restart()
	h.stall()
	require.ErrorContains(t, h.vote(), "height regression")
	h.pass(oneMinute)
	require.Equal(t, "cannot_sign", h.guard.Status().Cause)
	require.NotZero(t, h.remembered, "it casts no vote")
}

// The other validator voted before this one started, and its calls do not cross the stock node.
func TestAValidatorSignsIfTheRestOfItsQuorumIsBeyondADistantStockNode(t *testing.T) {
	for name, c := range map[string]struct{ stock, voted bool }{"it is": {true, true}, "no node is stock": {false, true}, "it has not voted": {true, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			validator := newHearing(t, Position{})
			validator.view.Late, validator.view.Heights = true, map[string]int64{"peer": 10}
			validator.view.EverVoted = map[address]bool{addressOf(keyNumber(4).PubKey()): c.voted}
			validator.say(present, 1, 2, 3)
			line := []*hearing{newSentry(t, 7, validator.view), newSentry(t, 8, validator.view), newSentry(t, 9, validator.view), validator}
			line[0].view.Unguarded = c.stock
			for _, sentry := range line[:3] {
				sentry.pass(graceTicks) // after which it asks nothing
			}
			for range 2 * unguardedTicks {
				for i, sentry := range line[:3] {
					sentry.others = map[string]bulletin{"next": line[i+1].told["peer"]}
					sentry.pass(1)
					line[i+1].peer = sentry.told["next"]
				}
				validator.pass(1)
			}
			require.Equal(t, c.stock && c.voted, validator.permit(prevote) == nil, validator.why)
		})
	}
}

func TestANodeThatCannotReplaceItsBackupSaysSoUntilItCan(t *testing.T) {
	h := newHome(t)
	require.NoError(t, os.MkdirAll(filepath.Join(h.config, "backup.json", "obstacle"), 0o700)) // permissions don't bind root
	require.Error(t, h.vote(cmtproto.PrecommitType, 0, 1))
	require.Equal(t, "cannot_sign", h.Status().Cause)
	require.ErrorIs(t, h.Doubt(), errStaleBackup, "which holds back its heartbeats")

	require.NoError(t, os.RemoveAll(filepath.Join(h.config, "backup.json")))
	for range retryTicks {
		h.tick(view{Height: 10}, nil, func(*seenSignatures) {})
	}
	require.NoError(t, h.Doubt())
}

func TestANodeWhoseSignerFailsSaysSoWhileItIsAskedToVote(t *testing.T) {
	h := newTenant(t, nil, keyNumber(0))
	h.take()
	h.blocks(1)
	h.guard.signer = types.NewErroringMockPV()
	require.Error(t, h.vote())
	require.Equal(t, "cannot_sign", h.guard.Status().Cause)
	require.ErrorIs(t, h.guard.Doubt(), types.ErroringMockPVErr)
	h.blocks(recentHeights + 1)
	require.NoError(t, h.guard.Doubt())
}

// A deadSigner is asked again and again for minutes, as by CometBFT's client.
type deadSigner struct {
	types.PrivValidator
	dead bool
}

func (s *deadSigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	if s.dead {
		time.Sleep(150 * time.Second)
		return os.ErrDeadlineExceeded
	}
	return s.PrivValidator.SignVote(chainID, vote)
}

func TestANodeWhoseSignerIsDeadSaysSoWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := &deadSigner{keyWithMemory(t), true}
		g, err := New(Config{ChainID: simChain, Signer: key, CallKey: keyNumber(0)})
		require.NoError(t, err)
		g.policy.standing = sure
		require.Empty(t, g.Status())
		failed := make(chan error)
		go func() { failed <- g.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10}) }()
		time.Sleep(2 * silentAfter)
		waiting := g.StatusAtOnce()
		require.Error(t, <-failed)
		require.Equal(t, "cannot_sign", waiting.Cause)
		key.dead = false
		require.NoError(t, g.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 11}))
		require.Empty(t, g.StatusAtOnce())
	})
}

func TestAStandbyOffersNoOverrideWhileTheHolderVotes(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(9))
	vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: h.view.Height, Timestamp: h.view.Now.Add(1), ValidatorAddress: h.voice.pub.Address()}
	require.NoError(t, h.guard.signer.SignVote(simChain, vote))
	h.witness.seenSignatures.noteVote(vote)
	h.blocks(1)
	require.Empty(t, h.guard.Status().Override, "it offers one")
	require.True(t, h.guard.Status().Standby)
	require.Zero(t, h.voice.last.Says, "it tells others of a loss")
	require.Equal(t, "no_lease", h.guard.Status().Cause)
	h.stall()
	require.NotEmpty(t, h.guard.Status().Override, "the holder may have died")
}

func TestARemoteSignerThatLostItsWarrantWithinARoundHelpsToEndAStall(t *testing.T) {
	h := newHearing(t, Position{})
	h.loseMachine(prevote, new(bool))
	h.pass(unguardedTicks + 1)
	require.Equal(t, precommit, h.guard.last.At)
	require.Empty(t, h.guard.last.vote(nil).BlockID.Hash)
	require.NotZero(t, h.voice.last.Says&lostState)
	require.NotNil(t, h.guard.held.abstention, "its word must come before its vote")
	h.pass(oneMinute)
	require.Nil(t, h.guard.held.abstention)
	require.NoError(t, h.permit(Position{10, 1, stepPrevote}), "the stall goes on")
}

func TestAKeyInDoubtGivesUpNoRoundUnlessBeingHeardWouldClearIt(t *testing.T) {
	for name, change := range map[string]func(*hearing){
		"there is no quorum":      func(h *hearing) { delete(h.says, 4) },
		"the quorum is elsewhere": func(h *hearing) { h.height++ },
		"a third has forgotten":   func(h *hearing) { h.say(lostState, 1) },
		"no third has stayed":     func(h *hearing) { h.say(returned, 1, 2, 3) },
		"the height is decided":   func(h *hearing) { h.view.Reach.Proven = 10 },
		"its signer is its own": func(h *hearing) {
			h.lease.self, h.lease.Holder, h.lease.Since = holderOf(thisHome), holderOf(otherHome), 2
		},
	} {
		h := newHearing(t, Position{})
		h.loseMachine(prevote, new(bool))
		change(h)
		h.pass(2 * unguardedTicks)
		require.Zero(t, h.guard.last.At, name)
	}
}

func TestARestartedValidatorJoinsALaterRoundIfAProvenBlockNeverComes(t *testing.T) {
	if knownbug.Open(t, "G100", "the stall goes on") {
		return
	}
	h := newHearing(t, Position{})
	h.view.Reach.Proven = 10
	h.say(present, 1, 2, 3, 4)
	h.pass(oneMinute)
	require.NoError(t, h.permit(Position{10, 1, stepPrevote}), "the stall goes on")
}
