package signer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (h *hearing) saysPresent() bool { return h.voice.last.Says&present != 0 }

func TestAQuorumDoesNotClearANodeAtAProvenHeight(t *testing.T) {
	for _, proven := range []int64{10, 11, 900} {
		h := newHearing(t, Position{})
		h.view.Reach.Proven, h.view.Unguarded, h.view.Heights = proven, true, map[string]int64{"peer": 10}
		h.say(present, 1, 2, 3, 4, 5)
		h.pass(2 * longEnough)
		require.ErrorIs(t, h.permit(prevote), errDecided)
		require.False(t, h.saysPresent(), "or it would make up a quorum for those that list no server")

		h.view.Reach.Proven = 9 // its signers have been seen to leave
		h.pass(settleTicks)
		require.NoError(t, h.permit(prevote))
	}
}

func TestANodeInDoubtWaitsForItsServers(t *testing.T) {
	h := newHearing(t, Position{})
	h.view.Reach.Unasked, h.view.Unguarded, h.view.Heights = true, true, map[string]int64{"peer": 10}
	h.say(present, 1, 2, 3, 4, 5)
	h.pass(2 * longEnough)
	require.ErrorIs(t, h.permit(prevote), errUnasked)
	require.False(t, h.saysPresent())
	h.view.Reach.Unasked = false
	h.pass(settleTicks)
	require.NoError(t, h.permit(prevote))

	h.view.Reach.Proven = 10
	h.pass(1)
	require.ErrorIs(t, h.permit(prevote), errDecided, "a proof that comes late still counts")
}

func TestANodeThatIsSureSignsAtTheProvenHeightAndNoneBelow(t *testing.T) {
	h := newHearing(t, Position{})
	h.view.Moved, h.view.Reach = true, Reach{Proven: 10, Unasked: true}
	h.pass(settleTicks)
	require.NoError(t, h.permit(prevote), "a commit without its block must not stall the chain")
	h.view.Reach.Proven = 11
	h.pass(1)
	require.ErrorIs(t, h.permit(prevote), errDecided)
	require.NoError(t, h.permit(Position{11, 0, stepPrevote}))
}

func TestNoOverrideIsTakenBelowAProvenHeight(t *testing.T) {
	h := newHearing(t, Position{})
	h.view.Reach.Proven = 11
	h.pass(1)
	require.Error(t, h.override(h.view, order{"10/0/0", h.view.Now}))
	h.view.Reach.Proven = 10
	h.pass(1)
	require.NoError(t, h.override(h.view, order{"10/0/0", h.view.Now}))
	require.NoError(t, h.permit(prevote))
}
