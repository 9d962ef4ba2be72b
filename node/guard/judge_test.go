package guard

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// A hearing is one judge, the first of six equal validators, stalled at height 10 with one neighbour.
type hearing struct {
	*judge
	t      *testing.T
	signer ed25519.PrivKey
	keys   []key
	view   view
	peer   bulletin
}

func newHearing(t *testing.T, remembered Position) *hearing {
	t.Helper()
	h := &hearing{t: t, view: view{Height: 10, Following: true}, peer: bulletin{Following: true, Height: 10}}
	for i := range byte(6) {
		pub := ed25519.GenPrivKeyFromSecret([]byte{i}).PubKey()
		k, err := keyOf(pub)
		require.NoError(t, err)
		h.keys, h.view.Validators = append(h.keys, k), append(h.view.Validators, types.NewValidator(pub, 1))
	}
	h.signer = ed25519.GenPrivKeyFromSecret([]byte{0})
	h.judge, _ = newJudge(simChain, h.signer.PubKey(), remembered, []string{"peer"})
	h.say(asking, 0)
	return h
}

func (h *hearing) say(s statement, validators ...int) {
	for _, i := range validators {
		h.peer.Roll = append(h.peer.Roll, call{Key: h.keys[i], Says: s})
	}
}

func (h *hearing) show(at Position) {
	h.peer.Sightings = []sighting{{h.self, signedProof(h.t, h.signer, simChain, at)}}
}

func (h *hearing) pass(ticks int) {
	for range ticks {
		h.tick(h.view, map[string]bulletin{"peer": h.peer})
	}
}

const longEnough = forgottenPatience * graceTicks

var prevote, precommit = Position{10, 0, stepPrevote}, Position{10, 0, stepPrecommit}

func TestExactlyTwoThirdsPresentIsNoReasonToSign(t *testing.T) {
	h := newHearing(t, Position{})
	h.say(present, 1, 2, 3)
	h.pass(longEnough)
	require.ErrorIs(t, h.permit(prevote), errNoQuorum)
	h.say(present, 4)
	h.pass(settleTicks)
	require.NoError(t, h.permit(prevote), "a newcomer of whom nothing is known may end the stall")
}

func TestAQuorumAtAnotherHeightDoesNotCount(t *testing.T) {
	h := newHearing(t, Position{})
	h.say(present, 1, 2, 3, 4, 5)
	h.peer.Height = 900
	h.pass(longEnough)
	require.ErrorIs(t, h.permit(prevote), errNoQuorum)
}

func TestAMissingNeighbourIsWaitedForButNotForEver(t *testing.T) {
	h := newHearing(t, Position{})
	h.say(present, 1, 2, 3, 4)
	h.say(missing, 4)
	h.pass(graceTicks - 1)
	require.ErrorIs(t, h.permit(prevote), errListening)
	h.pass(1)
	require.NoError(t, h.permit(prevote))
}

func TestTheLastNeighbourToConnectHasTimeToAnswer(t *testing.T) {
	h := newHearing(t, Position{})
	h.say(present, 1, 2, 3, 4)
	h.peer.Following = false
	h.pass(2 * settleTicks)
	h.peer.Following = true
	h.pass(settleTicks - 1)
	require.ErrorIs(t, h.permit(prevote), errListening)
}

func TestANeighbourThatIsConnectedButBusyHasNotAnswered(t *testing.T) {
	h := newHearing(t, Position{})
	h.peer.Roll = nil
	h.say(present, 1, 2, 3, 4)
	h.pass(graceTicks - 1)
	require.ErrorIs(t, h.permit(prevote), errListening)
}

func TestANodeThatRemembersIsNotSilencedByOthersWhoForgot(t *testing.T) {
	h := newHearing(t, prevote)
	h.show(prevote)
	h.say(present, 1, 2, 3, 4)
	h.say(forgot, 0, 1, 2, 3, 4)
	h.pass(settleTicks)
	require.NoError(t, h.permit(precommit))
}

func TestANodeThatForgotSignsOnlyAboveWhatItIsShownAndDoesNotPropose(t *testing.T) {
	h := newHearing(t, Position{})
	h.show(prevote)
	h.say(present, 1, 2, 3, 4)
	h.pass(longEnough)
	require.ErrorIs(t, h.permit(prevote), errForgotten)
	require.NoError(t, h.permit(precommit))
	require.ErrorIs(t, h.permit(Position{10, 1, stepPropose}), errForgotten)
}

func TestAThirdThatForgotStaysSilentUntilTheChainMoves(t *testing.T) {
	h := newHearing(t, Position{})
	h.show(Position{9, 0, stepPrecommit})
	h.say(present, 1, 2, 3, 4, 5)
	h.say(forgot, 1)
	h.pass(longEnough)
	require.ErrorIs(t, h.permit(prevote), errTooMany)

	h.view.Height, h.view.Moved = 12, true
	h.pass(1)
	require.NoError(t, h.permit(Position{12, 0, stepPropose}))
}

func TestAWrongClockDoesNotOverruleOurOwnSignature(t *testing.T) {
	h := newHearing(t, Position{})
	h.view.Moved = true
	h.show(Position{500, 0, stepPropose})
	h.pass(longEnough)
	require.Error(t, h.permit(prevote))
	require.Error(t, h.permit(Position{501, 0, stepPrevote}))
}

func TestANodeFallsSilentWhenItSeesATwin(t *testing.T) {
	h := newHearing(t, Position{})
	h.view.Moved = true
	h.pass(settleTicks)
	require.NoError(t, h.permit(precommit))
	h.show(prevote)
	h.pass(1)
	require.Error(t, h.permit(precommit))
}

func TestASetThatForgotResumesOnlyOnKeepsakesThatShowNoLock(t *testing.T) {
	decided, nextRound := Position{9, 0, stepPrecommit}, Position{10, 1, stepPropose}
	for name, c := range map[string]struct {
		kept, keptPrecommit, shown Position
		want                       error
	}{
		"nothing signed at this height": {decided, decided, decided, nil},
		"only a prevote":                {prevote, decided, prevote, nil},
		"a precommit":                   {precommit, precommit, precommit, errTooMany},
		"a peer knows of more":          {decided, decided, prevote, errTooMany},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHearing(t, Position{})
			h.kept, h.keptPrecommit = c.kept, c.keptPrecommit
			h.show(c.shown)
			h.say(present, 1, 2, 3, 4, 5)
			h.say(forgot, 1, 2)
			h.pass(longEnough)
			require.ErrorIs(t, h.permit(nextRound), c.want)
			require.ErrorIs(t, h.permit(c.shown), errForgotten)
		})
	}
}
