package signer

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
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
	require.Equal(t, first.height, first.remembered.Height, "a new set does not wait")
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

func TestTwinsThatHearEachOtherWaitUntilOneIsStopped(t *testing.T) {
	for _, holder := range [][]byte{nil, thisHome} {
		one, other := newTwins(t, holder)
		for tick := range graceTicks {
			one.view.Late, other.view.Late = tick > 2*renewTicks, tick > 2*renewTicks
			relayed := map[string]bulletin{"another": {Calls: []call{one.voice.last, other.voice.last}}}
			one.others, other.others = relayed, relayed
			one.pass(1)
			other.pass(1)
		}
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
	if knownbug.Open(t, "G49", "both vote") {
		return
	}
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
