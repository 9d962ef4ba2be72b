package signer

import (
	"cmp"
	"testing"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

var prevoteAhead = Position{11, 0, stepPrevote}

// newHolder is a next validator that holds block 10, and has asked its neighbour, a stock node that has committed it.
func newHolder(t *testing.T) *hearing {
	h := newHearing(t, Position{})
	h.view.Next, h.view.Validators = h.view.Validators, []*types.Validator{types.NewValidator(keyNumber(6).PubKey(), 1)}
	h.peer = bulletin{}
	h.view.UnguardedAbove, h.view.Heights, h.view.Asked = true, map[string]int64{"peer": 11}, map[string]bool{"peer": true}
	return h
}

func (h *hearing) signedEarlier(at Position) {
	h.witness.seenSignatures.note(h.voice.pub.Address(), signedProof(h.t, keyNumber(0), simChain, at))
}

func TestAKeyInDoubtVotesAheadOnlyAfterListeningAsItWouldAtThatHeight(t *testing.T) {
	other := func(height int64) func(*hearing) {
		return func(h *hearing) { h.neighbours, h.view.Heights["other"] = []string{"peer", "other"}, height }
	}
	for name, c := range map[string]struct {
		change func(*hearing)
		ticks  int // after which it votes, or 0 for never
	}{
		"a stock neighbour":        {func(*hearing) {}, graceTicks},
		"a sentry that has asked":  {func(h *hearing) { h.view.UnguardedAbove, h.view.Heights["peer"], h.peer.Unguarded = false, 10, 11 }, graceTicks},
		"a sentry that has not":    {func(h *hearing) { h.view.UnguardedAbove, h.view.Heights["peer"] = false, 10 }, 0},
		"no stock node":            {func(h *hearing) { h.view.UnguardedAbove = false }, 0},
		"another is not yet asked": {other(11), unguardedTicks},
		"another is further on":    {other(12), 0},
		"it is to propose":         {func(h *hearing) { h.view.NextProposer = h.address }, 0},
		"it has forgotten":         {func(h *hearing) { h.signedEarlier(Position{9, 0, stepPrecommit}) }, 0},
		"it has voted there":       {func(h *hearing) { h.kept = prevoteAhead; h.signedEarlier(prevoteAhead) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHolder(t)
			c.change(h)
			h.pass(cmp.Or(c.ticks, 2*unguardedTicks) - 1)
			require.False(t, h.listenedAhead(prevoteAhead))
			h.pass(1)
			require.Equal(t, c.ticks > 0, h.listenedAhead(prevoteAhead))
			require.Error(t, h.permit(prevoteAhead), "consensus must still wait")
		})
	}
}

func TestAHolderThatHasForgottenCanBeOverriddenThoughItIsNotYetInTheSet(t *testing.T) {
	h := newHolder(t)
	h.pass(1)
	require.Error(t, h.override(h.view, order{"10/0/0", h.view.Now}), "it needs none")
	h.history = partialHistory
	h.pass(2 * unguardedTicks)
	require.ErrorIs(t, h.permit(prevoteAhead), errLostState)
	require.NoError(t, h.override(h.view, order{"10/0/0", h.view.Now}))
	h.pass(1)
	require.NoError(t, h.permit(prevoteAhead))
}

func TestOnlyASignatureAfterTheFirstPrevoteShowsThatAKeyWentOn(t *testing.T) {
	for at, wentOn := range map[Position]bool{prevoteAhead: false, {11, 0, stepPrecommit}: true} {
		require.Equal(t, wentOn, (&Guard{policy: policyOf(t, keyNumber(0), at)}).WentOnAt(11))
		h := newHolder(t)
		h.signedEarlier(at)
		h.pass(1)
		require.Equal(t, wentOn, (&Guard{policy: h.policy}).WentOnAt(11))
	}
}

// Every receipt carries the warrant, so anyone can show it as a signature of the key's.
func TestAKeyRemembersTheWarrantThatItGaveForAReceipt(t *testing.T) {
	h, away := newHearing(t, Position{}), false
	h.loseMachine(Position{}, &away)
	h.peer.Sightings = nil
	h.standing = sure
	receipt, err := h.guard.AttestAfter(9, []byte("a receipt"))
	require.NoError(t, err)
	require.NoError(t, receipt.Verify(simChain, h.voice.pub, []byte("a receipt")))
	require.Error(t, receipt.Verify(simChain, h.voice.pub, []byte("another")))
	given := receipt.Grant
	signed := given.Proposal()
	signed.Signature = given.Signature
	h.stranger = func() bulletin {
		return bulletin{Sightings: []sighting{{h.voice.self, proposalProof(simChain, signed)}}}
	}
	h.say(lostState, 1)
	h.pass(2 * longEnough)
	require.NoError(t, h.permit(prevote))
}
