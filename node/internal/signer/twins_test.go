package signer

import (
	"fmt"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	changeover "example.org/changeover/x/changeover/types"
)

func TestAKeyThatIsSeatedWithNoLeaseClaimsOneFirst(t *testing.T) {
	seat := func() *tenant {
		h := newTenant(t, nil, keyNumber(0))
		seated := h.view.Validators
		h.view.Validators = seated[1:]
		h.blocks(3)
		require.NoError(t, h.guard.Doubt())
		require.ErrorIs(t, h.vote(), errNoLease, "consensus asks before the guard's next tick")
		h.pass(1)
		h.view.Validators = seated
		return h
	}
	seat().take()

	needed := seat()
	needed.stall()
	require.Equal(t, needed.height, needed.remembered.Height, "the chain waits for it")

	first := seat()
	first.view.NewSet = true
	first.pass(1)
	require.Error(t, first.vote())
	first.stall()
	require.Equal(t, first.height, first.remembered.Height, "a new set that needs it goes on")
}

// newTwins are two homes of a key with no lease, or else the holder's and its clone, in a stall.
func newTwins(t *testing.T, holder []byte) (one, other *tenant) {
	one, other = newTenant(t, holder, keyNumber(0)), newTenant(t, holder, keyNumber(0))
	other.state, other.view.Now = one.state, other.view.Now.Add(1)
	for _, h := range []*tenant{one, other} {
		h.view.Late = true
		h.say(present, 1, 2, 3, 4)
	}
	return one, other
}

func letTwinsHearEachOther(one, other *tenant) {
	for tick := range graceTicks {
		one.view.Late, other.view.Late = tick > 2*renewTicks, tick > 2*renewTicks
		relayed := map[string]bulletin{"another": {Calls: []call{one.voice.last, other.voice.last}}}
		one.others, other.others = relayed, relayed
		one.pass(1)
		other.pass(1)
	}
}

func TestTwinsThatHearEachOtherWaitUntilOneIsStopped(t *testing.T) {
	for _, holder := range [][]byte{nil, thisHome} {
		one, other := newTwins(t, holder)
		letTwinsHearEachOther(one, other)
		require.ErrorIs(t, one.vote(), errTwinIsHere)
		require.ErrorIs(t, other.vote(), errTwinIsHere)
		one.pass(rivalTicks)
		require.NoError(t, one.vote())
	}
}

func requireOneVoteOf(one, other *tenant) {
	one.stall()
	other.stall()
	require.False(one.t, one.vote() == nil && other.vote() == nil, "both vote")
}

func TestAHolderAndItsCloneThatAreCutApartInAStallDoNotBothVote(t *testing.T) {
	if knownbug.Open(t, "G49", "both vote") {
		return
	}
	requireOneVoteOf(newTwins(t, thisHome))
}

func TestTwoHomesOfAKeyWithNoLeaseThatAreCutApartDoNotBothVote(t *testing.T) {
	if knownbug.Open(t, "G49", "both vote") {
		return
	}
	requireOneVoteOf(newTwins(t, nil))
}

// The chain goes on, and the holder with it. To the clone, a sentry that is cut off looks like one in a stall.
func TestACloneBehindAnUnmodifiedSentryThatIsCutOffDoesNotVote(t *testing.T) {
	if knownbug.Open(t, "G49", "both vote") {
		return
	}
	clone := newTenant(t, thisHome, keyNumber(0))
	clone.peer = bulletin{}
	clone.view.Late, clone.view.Unguarded, clone.view.Heights = true, true, map[string]int64{"peer": clone.height}
	clone.pass(2 * longEnough)
	require.Error(t, clone.vote(), "both vote")
}

// The chain goes on without their key.
func TestTwinsThatHearEachOtherDoNotBothVoteThoughNoBlockTakesTheirClaims(t *testing.T) {
	one, other := newTenant(t, nil, keyNumber(0)), newTenant(t, nil, keyNumber(0))
	other.view.Now = other.view.Now.Add(1)
	for range longWithoutALease {
		relayed := map[string]bulletin{"another": {Calls: []call{one.voice.last, other.voice.last}}}
		one.others, other.others = relayed, relayed
		one.blocks(1)
		other.blocks(1)
	}
	require.False(t, one.vote() == nil && other.vote() == nil, "both vote")
}

func TestASignerWithASignStateThatWasCopiedInTheSameStallIsNotShared(t *testing.T) {
	if knownbug.Open(t, "G49", "both vote") {
		return
	}
	standby, _ := newSharer(t)
	original := keyWithMemory(t)
	require.NoError(t, original.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 99}))
	require.NoError(t, original.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 100, BlockID: blockNumber(1)}))
	require.Error(t, standby.vote(), "both vote")
}

// The unmodified node reads no lease, and its prevote is still on its way.
func TestAHolderAndAnUnmodifiedNodeWithItsKeyDoNotBothVote(t *testing.T) {
	if knownbug.Open(t, "G49", "both vote") {
		return
	}
	holder, stock := newVoter(t), keyWithMemory(t)
	holder.blocks(1)
	theirs := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: holder.height, BlockID: blockNumber(1)}
	require.False(t, stock.SignVote(simChain, theirs) == nil && holder.vote() == nil, "both vote")
}

func TestTwoHomesOfAKeyWithNoLeaseDoNotBothVoteAtAHandoff(t *testing.T) {
	votes := func() bool {
		h := newTenant(t, nil, keyNumber(0))
		seated := h.view.Validators
		h.view.Validators, h.state.Awaited = seated[1:], true
		require.True(t, h.blocks(3), "it sends a claim, which no block takes")
		h.view.Validators, h.view.NewSet = seated, true
		h.pass(1)
		return h.vote() == nil
	}
	one, other := votes(), votes()
	require.False(t, one && other, "both vote")
}

// No key has a lease. Two homes of a needed one hear each other, and one that has not signed is then stopped.
func TestAHandoffWhoseClaimsReachNoBlockGoesOnAndNoKeySignsTwice(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.lastOld, m.claimless = 8, true
			set, twin := m.set(), m.addNode(0)
			each(m.nodes, (*modelNode).start)
			set[1].reach(m.lastOld)
			set[len(set)-1].crash()
			set[1].blocks(3, longestWait)
			require.Empty(t, m.harm)
			if !twin.guard.SignedAt(0) {
				twin = set[0]
			}
			twin.stop()
			require.True(t, set[1].blocks(2, oneMinute), "the stall goes on: %s", m)
			require.Empty(t, m.harm)
		})
	}
}

// voteAheadOf has the node hold a last block that has a claim in it.
func (h *tenant) voteAheadOf(claim *changeover.MsgLease) error {
	tx, err := changeover.FreeTx(claim)
	require.NoError(h.t, err)
	return h.guard.SignAhead(&cmtproto.Vote{Type: cmtproto.PrevoteType, Height: h.height + 1}, nil, [][]byte{[]byte("a payment"), tx})
}

func TestOnlyAnotherNodesLiveClaimKeepsAKeyFromVotingAhead(t *testing.T) {
	awaited := func() *tenant {
		h := newTenant(t, nil, keyNumber(0))
		h.view.Validators, h.view.Next, h.state.Awaited = h.view.Validators[1:], h.view.Validators, true
		require.True(t, h.blocks(3))
		return h
	}
	own, forged, expired, rivals := awaited(), awaited(), awaited(), awaited().guard.claimant.last
	require.NoError(t, own.voteAheadOf(own.guard.claimant.last))
	forgery := *rivals
	forgery.Holder = holderOf(otherHome)
	require.NoError(t, forged.voteAheadOf(&forgery))
	expired.blocks(changeover.LeaseClaimBlocks)
	require.NoError(t, expired.voteAheadOf(rivals))
	require.ErrorIs(t, awaited().voteAheadOf(rivals), errLeasedAway)
}

// Both were started while the key was out of the active set, so neither could claim its lease.
func TestAHolderAndItsCloneDoNotBothVoteWhenTheirKeyReturnsToTheSet(t *testing.T) {
	h := newTenant(t, thisHome, keyNumber(0))
	seated := h.view.Validators
	h.view.Validators = seated[1:]
	require.False(t, h.blocks(3))
	h.view.Validators = seated
	require.Error(t, h.vote(), "both vote")
	h.take()
}

func TestAKeyWhoseFirstLeaseComesInTheOldSetsLastBlockDoesNotContradictAVoteAhead(t *testing.T) {
	one, other := newTenant(t, nil, keyNumber(0)), newTenant(t, nil, keyNumber(0))
	seated := one.view.Validators
	for _, h := range []*tenant{one, other} {
		h.view.Validators, h.view.Next, h.state.Awaited = seated[1:], seated, true
		h.blocks(3)
	}
	ahead := other.voteAheadOf(one.guard.claimant.last)
	one.give(one.lease.self)
	one.view.Validators, one.view.NewSet = seated, true
	one.pass(1)
	require.False(t, ahead == nil && one.vote() == nil, "both vote")
}
