package signer

import (
	"bytes"
	"testing"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	changeover "example.org/changeover/x/changeover/types"
)

var thisHome, otherHome = bytes.Repeat([]byte{1}, homeBytes), bytes.Repeat([]byte{2}, homeBytes)

// longWithoutALease is a number of blocks in which several claims expire.
const longWithoutALease = 4 * changeover.LeaseClaimBlocks

// A tenant is the first of six validators, at height 100 of a chain that has leases.
type tenant struct {
	*hearing
	state  changeover.LeaseState
	config Config
}

// newTenant starts while the lease is with a process of some home, or with none.
func newTenant(t *testing.T, home []byte, callKey crypto.PrivKey) *tenant {
	t.Helper()
	h := &tenant{hearing: newHearing(t, Position{})}
	if home != nil {
		h.state.Lease = changeover.Lease{Holder: holderOf(home), Since: 50}
	}
	h.config = Config{
		ChainID: simChain, Signer: types.NewMockPVWithParams(keyNumber(0), false, false), CallKey: callKey, Neighbours: []string{"peer"}, Home: thisHome,
		WatchLease: func(crypto.Address) func() changeover.LeaseState {
			return func() changeover.LeaseState { return h.state }
		},
	}
	h.view.Height, h.height = 100, 100
	h.restart()
	return h
}

func (h *tenant) restart() {
	var err error
	h.guard, err = New(h.config)
	require.NoError(h.t, err)
	h.guard.begin()
	h.policy, h.view.Started, h.view.Moved = h.guard.policy, h.view.Now, false
}

// stall has the chain wait for this key, for longer than any guard listens.
func (h *tenant) stall() {
	h.view.Late = true
	h.say(present, 1, 2, 3, 4)
	h.pass(2 * longEnough)
}

// blocks come a second apart. It reports whether the node sent a claim meanwhile.
func (h *tenant) blocks(count int) (claimed bool) {
	for range count {
		h.view.Height++
		h.height, h.view.Moved = h.view.Height, true
		h.pass(settleTicks)
		claimed = h.sentClaim() || claimed
	}
	return claimed
}

// give has the block at the undecided height give the lease to a holder. No tick follows.
func (h *tenant) give(holder []byte) {
	h.state.Lease = changeover.Lease{Holder: holder, Since: h.view.Height}
	h.view.Height++
	h.height = h.view.Height
}

func (h *tenant) vote() error {
	return h.guard.SignVote(simChain, &cmtproto.Vote{
		Type: cmtproto.PrevoteType, Height: h.view.Height, Timestamp: h.view.Now, ValidatorAddress: h.voice.pub.Address(),
	})
}

func (h *tenant) take() {
	h.t.Helper()
	require.True(h.t, h.blocks(3))
	require.NoError(h.t, h.guard.claimant.last.Verify(h.voice.pub, simChain))
	require.Error(h.t, h.vote())
	h.give(h.guard.claimant.last.Holder)
	h.pass(1)
	require.Error(h.t, h.vote(), "the former holder may have voted ahead")
	h.blocks(1)
	require.NoError(h.t, h.vote())
}

func TestOnAMovingChainAProcessVotesOnlyWithTheLease(t *testing.T) {
	for _, callKey := range []crypto.PrivKey{keyNumber(0), keyNumber(9)} {
		for _, home := range [][]byte{nil, thisHome, otherHome} {
			h := newTenant(t, home, callKey)
			if bytes.Equal(home, otherHome) {
				h.takeKey()
			}
			h.take()
			h.give(holderOf(thisHome)) // even a clone's
			require.ErrorIs(t, h.vote(), errLeasedAway)
			h.pass(1)
			require.Equal(t, "no_lease", h.guard.Status().Cause)
		}
	}
}

// The duplicate signer's vote at the next height is still on its way, and it could sign that only after a block that this node has too.
func TestANodeDoesNotContradictATwinWhoseVoteHasYetToReachIt(t *testing.T) {
	h := newTenant(t, nil, keyNumber(0))
	h.take()
	h.give(holderOf(otherHome))
	h.view.Height++
	require.Error(t, h.vote())
	require.Error(t, h.guard.SignProposal(simChain, &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: h.view.Height, Round: 1}))
}

func TestOnAMovingChainNoWaitLetsAProcessVoteWithoutTheLease(t *testing.T) {
	for _, home := range [][]byte{nil, thisHome, otherHome} {
		h := newTenant(t, home, keyNumber(9))
		h.blocks(longWithoutALease)
		require.True(t, h.blocks(2))
		require.Error(t, h.vote())
		require.Equal(t, "no_lease", h.guard.Status().Cause)
	}
}

func TestAStandbyClaimsNothingWhileTheHolderVotes(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(9))
	for range 50 {
		vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: h.view.Height, Timestamp: h.view.Now.Add(1), ValidatorAddress: h.voice.pub.Address()}
		require.NoError(t, h.guard.signer.SignVote(simChain, vote))
		h.witness.seenSignatures.noteVote(vote)
		require.False(t, h.blocks(1))
	}
	h.blocks(duplicateHeights - 1)
	h.take()
}

func TestEachLostClaimDoublesTheWaitForTheNext(t *testing.T) {
	h := newTenant(t, nil, keyNumber(0))
	require.True(t, h.blocks(1))
	for wait := 2 * changeover.LeaseTerm; wait <= 8*changeover.LeaseTerm; wait *= 2 {
		h.give(holderOf(thisHome)) // a clone's
		require.False(t, h.blocks(wait-1))
		require.True(t, h.blocks(1))
	}
}

func TestANewValidatorClaimsWithItsHeartbeatsAndVotesAtItsFirstHeight(t *testing.T) {
	h := newTenant(t, nil, keyNumber(0))
	seated := h.view.Validators
	h.view.Validators = seated[1:]
	require.False(t, h.blocks(3), "the chain would refuse it")
	h.state.Awaited = true
	require.True(t, h.blocks(1))
	require.NoError(t, h.guard.Doubt(), "which would hold back its heartbeats")
	h.give(h.lease.self)
	h.view.Validators = seated
	h.view.Height++
	require.NoError(t, h.vote())
}

func TestOfTwoNewValidatorsWithOneKeyTheLoserWaitsWhileTheOtherSendsHeartbeats(t *testing.T) {
	h := newTenant(t, nil, keyNumber(9))
	seated := h.view.Validators
	h.view.Validators, h.state.Awaited, h.state.Counted = seated[1:], true, true
	require.True(t, h.blocks(2))
	h.give(holderOf(otherHome))
	require.False(t, h.blocks(100))
	require.Error(t, h.guard.Doubt())
	h.state.Counted = false
	require.True(t, h.blocks(1))
}

func TestAKeyThatReturnsToTheSetOnAnotherHomeClaimsFirst(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(9))
	seated := h.view.Validators
	h.view.Validators = seated[1:]
	h.blocks(3)
	require.NoError(t, h.guard.Doubt())
	h.view.Validators = seated
	require.ErrorIs(t, h.vote(), errLeasedAway)
	require.False(t, h.blocks(duplicateHeights), "the holder has yet to miss a vote")
	h.take()
}

func TestANewValidatorsStandbyClaimsNothingAtTheHandoff(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(9))
	h.view.Validators, h.view.Next = h.view.Validators[1:], h.view.Validators
	require.False(t, h.blocks(1))
	h.view.Validators = h.view.Next
	require.False(t, h.blocks(duplicateHeights))
}

func TestAKeyWithAThirdSignsAfterTheBlockThatMovedItsLease(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(9))
	h.view.Validators[0].VotingPower = 3
	require.True(t, h.blocks(3))
	h.show(Position{h.height, 0, stepPrecommit})
	h.give(h.lease.self)
	h.stall()
	require.NoError(t, h.vote())
}

// Its disk may be a clone, so it does so only where no block can bring the lease, and no other process is heard.
func TestInAStallTheHoldersHomeSignsWithoutTheLeaseOnlyIfItIsNeededAndAlone(t *testing.T) {
	stalled := func(home []byte) *tenant {
		h := newTenant(t, home, keyNumber(0))
		h.view.Late = true
		h.say(present, 1, 2, 3, 4)
		return h
	}
	for _, home := range [][]byte{nil, thisHome} {
		h := stalled(home)
		h.pass(settleTicks)
		require.NoError(t, h.vote(), "no later than with no leases")
		h.give(holderOf(otherHome))
		require.ErrorIs(t, h.vote(), errLeasedAway)

		h = stalled(home)
		h.view.Late = false
		h.pass(longEnough)
		require.ErrorIs(t, h.vote(), errNoLease, "the pause between blocks is no stall")

		h = stalled(home)
		h.say(present, 5)
		h.pass(unguardedTicks - 1)
		require.ErrorIs(t, h.vote(), errNoLease, "the others have a quorum")
		h.pass(1)
		require.NoError(t, h.vote(), "or so they said")

		h = stalled(home)
		h.say(leased, 0)
		h.pass(2 * longEnough)
		require.ErrorIs(t, h.vote(), errRivalIsHere)
		delete(h.says, 0)
		h.pass(rivalTicks)
		require.NoError(t, h.vote())
	}
}

func TestAHolderSpeaksUpInAStall(t *testing.T) {
	h := newTenant(t, nil, keyNumber(0))
	h.take()
	require.Zero(t, h.voice.last.Says&leased)
	h.view.Late, h.view.Locked = true, true
	h.pass(1)
	require.NotZero(t, h.voice.last.Says&leased)
}
