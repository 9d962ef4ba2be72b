package signer

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// A hearing is one judge, the first of six equal validators, stalled at height 10 with one neighbour.
type hearing struct {
	*policy
	t    *testing.T
	view view
	peer bulletin
	// What each of the others keeps saying, and at which height.
	says   map[int]statement
	height int64
	// stranger, if set, makes the bulletin of a peer that is no neighbour.
	stranger func() bulletin
	others   map[string]bulletin // of any further peers
	told     map[string]bulletin
	// noted is what the others say that they have on disk. At first that is whatever the judge has heard.
	noted func() string
	guard *Guard // if the judge has a disk
}

func keyNumber(i int) ed25519.PrivKey { return ed25519.GenPrivKeyFromSecret([]byte{byte(i)}) }

func policyOf(t testing.TB, signer ed25519.PrivKey, remembered Position, neighbours ...string) *policy {
	t.Helper()
	j, err := newPolicy(Config{ChainID: simChain, LastSigned: remembered, Neighbours: neighbours, CallKey: signer}, signer.PubKey())
	require.NoError(t, err)
	return j
}

func callOf(signer ed25519.PrivKey, says statement, height int64, at time.Time) call {
	return callNoting(signer, says, height, at, "")
}

func callNoting(signer ed25519.PrivKey, says statement, height int64, at time.Time, noted string) call {
	k, _ := keyOf(signer.PubKey())
	c, _ := (&voice{chainID: simChain, self: k, pub: signer.PubKey(), key: signer, noted: noted}).say(says, view{Height: height, Now: at}, 0, 0)
	return c
}

func newHearing(t *testing.T, remembered Position) *hearing {
	t.Helper()
	h := &hearing{policy: policyOf(t, keyNumber(0), remembered, "peer"), t: t, says: map[int]statement{}, height: 10}
	h.view = view{Now: timeAt(0), Started: timeAt(0), Height: 10, Following: true}
	h.peer = bulletin{Following: true, Answers: h.voice.self}
	h.noted = func() string { return h.lossReports.digest(h.height) }
	for i := range 6 {
		h.view.Validators = append(h.view.Validators, types.NewValidator(keyNumber(i).PubKey(), 1))
	}
	return h
}

func (h *hearing) say(s statement, validators ...int) {
	for _, i := range validators {
		h.says[i] |= s
	}
}

func (h *hearing) show(at Position) {
	h.peer.Sightings = []sighting{{h.voice.self, signedProof(h.t, keyNumber(0), simChain, at)}}
}

func (h *hearing) pass(ticks int) {
	for range ticks {
		h.view.Now, h.peer.Calls = h.view.Now.Add(tickInterval), nil
		for i, says := range h.says {
			h.peer.Calls = append(h.peer.Calls, callNoting(keyNumber(i), says, h.height, h.view.Now, h.noted()))
		}
		heard := map[string]bulletin{"peer": h.peer}
		maps.Copy(heard, h.others)
		if h.stranger != nil {
			heard["a stranger"] = h.stranger()
		}
		if h.guard != nil {
			h.told = h.guard.tick(h.view, heard, func(*seenSignatures) {}).told
		} else {
			h.told, _ = h.tick(h.view, heard)
		}
	}
}

const longEnough = lostStatePatience * graceTicks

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
	h.height = 900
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
	h.peer.Answers = ""
	h.say(present, 1, 2, 3, 4)
	h.pass(graceTicks - 1)
	require.ErrorIs(t, h.permit(prevote), errListening)
}

func TestANodeThatRemembersIsNotSilencedByOthersWhoForgot(t *testing.T) {
	h := newHearing(t, prevote)
	h.show(prevote)
	h.say(present, 1, 2, 3, 4)
	h.say(lostState, 0, 1, 2, 3, 4)
	h.pass(settleTicks)
	require.NoError(t, h.permit(precommit))
}

func TestANodeThatForgotSignsOnlyAboveWhatItIsShownAndDoesNotPropose(t *testing.T) {
	h := newHearing(t, Position{})
	h.show(prevote)
	h.say(present, 1, 2, 3, 4)
	h.pass(longEnough)
	require.ErrorIs(t, h.permit(prevote), errLostState)
	require.NoError(t, h.permit(precommit))
	require.ErrorIs(t, h.permit(Position{10, 1, stepPropose}), errLostState)
}

// Its turn would otherwise cost a stalled chain a round, and each is longer than the last.
func TestANodeThatForgotProposesIfItsBackupHasItsLastSignature(t *testing.T) {
	for name, c := range map[string]struct {
		shown, lostBefore Position
		want              error
	}{
		"nobody knows of more": {shown: precommit},
		"a peer knows of more": {shown: Position{10, 1, stepPrevote}, want: errLostState},
		"the backup is a copy": {shown: precommit, lostBefore: precommit, want: errLostState},
	} {
		h := newHearing(t, Position{})
		h.kept, h.keptPrecommit, h.lostBefore = precommit, precommit, c.lostBefore
		h.show(c.shown)
		h.say(present, 1, 2, 3, 4)
		h.pass(longEnough)
		require.NoError(t, h.permit(Position{10, 2, stepPrevote}), name)
		require.ErrorIs(t, h.permit(Position{10, 2, stepPropose}), c.want, name)
	}
}

func TestAThirdThatForgotStaysSilentUntilTheChainMoves(t *testing.T) {
	h := newHearing(t, Position{})
	h.show(Position{9, 0, stepPrecommit})
	h.say(present, 1, 2, 3, 4, 5)
	h.say(lostState, 1)
	h.pass(longEnough)
	require.ErrorIs(t, h.permit(prevote), errTooMany)

	h.view.Height, h.view.Moved = 12, true
	h.pass(1)
	require.NoError(t, h.permit(Position{12, 0, stepPropose}))
}

func TestThoseWhoForgotAreCountedThoughTheyComeLateOrHaveGone(t *testing.T) {
	h := newHearing(t, Position{})
	h.show(prevote)
	h.say(present, 1, 2, 3, 4)
	h.pass(longEnough)
	require.NoError(t, h.permit(precommit))
	h.say(present|lostState, 5)
	h.pass(1)
	require.ErrorIs(t, h.permit(precommit), errTooMany)

	delete(h.says, 5)
	h.pass(2 * longEnough)
	require.ErrorIs(t, h.permit(precommit), errTooMany)
	h.stranger = func() bulletin { return bulletin{Following: true} }
	h.pass(1)
	require.True(t, slices.ContainsFunc(h.told["a stranger"].Calls, func(c call) bool { return c.from == addressOf(keyNumber(5).PubKey()) }))
}

func TestAKeyThatCannotSayThatItForgotIsNotCleared(t *testing.T) {
	h := newHearing(t, Position{})
	h.voice.key = keyNumber(9) // with no warrant
	h.show(prevote)
	h.say(present, 1, 2, 3, 4)
	h.pass(2 * longEnough)
	require.ErrorIs(t, h.permit(precommit), errLostState)
}

func TestARemoteSignerThatLostItsMachineBetweenHeightsHelpsToEndAStall(t *testing.T) {
	for shown, next := range map[Position]Position{{9, 0, stepPrecommit}: precommit, prevote: {10, 1, stepPrevote}} {
		h, state := newHearing(t, Position{}), filepath.Join(t.TempDir(), "state.json")
		config := Config{
			ChainID: simChain, Signer: types.NewMockPVWithParams(keyNumber(0), false, false), CallKey: keyNumber(9),
			Neighbours: []string{"peer"}, SignStateFile: state,
		}
		var err error
		h.guard, err = New(config)
		require.NoError(t, err)
		h.policy, h.view.Heights = h.guard.policy, map[string]int64{"peer": 10}
		h.show(shown)
		h.say(present, 1, 2, 3, 4)
		h.pass(unguardedTicks - 1)
		require.Nil(t, h.voice.warrant)
		h.pass(longEnough)
		require.NotNil(t, h.voice.warrant)
		require.NoError(t, h.permit(next))

		restarted, err := New(config)
		require.NoError(t, err)
		require.True(t, restarted.policy.lostStateLately(10), "with a warrant, no peer can show it anything newer")
	}
}

// absentSigner fails to sign proposals while it is away.
type absentSigner struct {
	types.PrivValidator
	away *bool
}

func (s absentSigner) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if *s.away {
		return os.ErrDeadlineExceeded
	}
	return s.PrivValidator.SignProposal(chainID, proposal)
}

// loseMachine has the first validator start with nothing but a p2p key, and be shown its last signature.
func (h *hearing) loseMachine(shown Position, signerAway *bool) {
	var err error
	h.guard, err = New(Config{
		ChainID: simChain, Signer: absentSigner{types.NewMockPVWithParams(keyNumber(0), false, false), signerAway}, CallKey: keyNumber(9), Neighbours: []string{"peer"},
	})
	require.NoError(h.t, err)
	h.policy, h.view.Heights = h.guard.policy, map[string]int64{"peer": 10}
	h.show(shown)
	h.say(present, 1, 2, 3, 4)
}

func TestASignerThatWasAwayIsAskedAgainForAWarrantInAStall(t *testing.T) {
	h, away := newHearing(t, Position{}), true
	h.loseMachine(Position{9, 0, stepPrecommit}, &away)
	h.pass(unguardedTicks + 1)
	away = false
	h.pass(unguardedTicks + 2*longEnough)
	require.NoError(t, h.permit(precommit))
}

func TestAKeyTakesBackFromPeersOnlyItsLatestTrueWarrant(t *testing.T) {
	earlierCall := func(validator, holder int, height int64) call {
		g, err := New(Config{ChainID: simChain, Signer: types.NewMockPVWithParams(keyNumber(validator), false, false), CallKey: keyNumber(holder)})
		require.NoError(t, err)
		g.policy.standing = sure
		g.seekWarrant(height)
		c, _ := g.policy.voice.say(present, view{Now: timeAt(0), Height: height}, 0, 0)
		return c
	}
	forged := earlierCall(0, 9, 6)
	forged.Warrant.Height++
	h := newHearing(t, Position{})
	h.loseMachine(prevote, new(bool))
	show := func(calls ...call) {
		h.stranger = func() bulletin { return bulletin{Calls: calls} }
		h.pass(2)
	}
	show(earlierCall(0, 8, 6), earlierCall(1, 9, 6), forged)
	require.Nil(t, h.voice.warrant)
	for _, height := range []int64{2, 4, 3} {
		show(earlierCall(0, 9, height))
	}
	require.NotNil(t, h.voice.warrant)
	require.EqualValues(t, 4, h.voice.warrant.Height)
	h.pass(longEnough)
	require.NoError(t, h.permit(precommit))

	peer, last := newHearing(t, Position{}), earlierCall(0, 9, 4)
	peer.policy = policyOf(t, keyNumber(1), prevote, "peer")
	peer.tick(peer.view, map[string]bulletin{"it": {Calls: []call{last}}})
	peer.stranger = func() bulletin { return bulletin{Asks: h.voice.self} }
	peer.pass(2 * callTicks)
	require.Contains(t, peer.told["a stranger"].Calls, last, "a peer shows it, however old it is")

	h.standing = sure
	h.guard.seekWarrant(10)
	require.EqualValues(t, 10, h.voice.warrant.Height, "the one that it found may have been replaced")
}

// It is a sixth of the power, and nobody else has lost anything. No peer has a warrant for its p2p key.
func TestARemoteSignerThatLostItsWarrantTooHelpsToEndAStall(t *testing.T) {
	for _, last := range []Position{{9, 0, stepPrecommit}, precommit, {10, 3, stepPrecommit}, prevote, {10, 0, stepPropose}} {
		h := newHearing(t, Position{})
		h.loseMachine(last, new(bool))
		h.pass(unguardedTicks - 1)
		require.Nil(t, h.voice.warrant, "peers must have time to show what the key has signed")
		h.pass(4 * longEnough)
		require.NoError(t, h.permit(Position{10, last.Round + 1, stepPrevote}), "after %s", last)
	}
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
			h.say(lostState, 1, 2)
			h.pass(longEnough)
			require.ErrorIs(t, h.permit(nextRound), c.want)
			require.ErrorIs(t, h.permit(c.shown), errLostState)
		})
	}
}

func TestAVoteSinceOurStartShowsPresenceAsACallDoes(t *testing.T) {
	h := newHearing(t, Position{})
	h.say(present, 1, 2, 3)
	h.view.Voted = map[address]bool{addressOf(keyNumber(4).PubKey()): true}
	h.pass(settleTicks)
	require.NoError(t, h.permit(prevote))
}

func TestBehindSentriesWithNoGuardANodeGoesByWhereTheyAre(t *testing.T) {
	for name, c := range map[string]struct {
		heights map[string]int64
		shown   Position
		ticks   int // after which it signs, or 0 for never
	}{
		"all are level":           {map[string]int64{"peer": 10, "other": 10}, Position{}, graceTicks},
		"one is away":             {map[string]int64{"peer": 10}, Position{}, unguardedTicks},
		"one is ahead":            {map[string]int64{"peer": 10, "other": 900}, Position{}, 0},
		"none is there":           {map[string]int64{"outbound": 10}, Position{}, 0},
		"it may have lost a lock": {map[string]int64{"peer": 10, "other": 10}, prevote, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHearing(t, Position{})
			h.neighbours, h.peer = []string{"peer", "other"}, bulletin{}
			h.view.Unguarded, h.view.Heights = true, c.heights
			if c.shown != (Position{}) {
				h.witness.seenSignatures.note(h.voice.pub.Address(), signedProof(t, keyNumber(0), simChain, c.shown))
			}
			h.pass(cmp.Or(c.ticks, 2*unguardedTicks) - 1)
			require.Error(t, h.permit(precommit))
			h.pass(1)
			require.Equal(t, c.ticks > 0, h.permit(precommit) == nil)
		})
	}
}

func TestASentryTellsOfPeersThatRunNoGuard(t *testing.T) {
	h := newHearing(t, Position{})
	h.view.Heights, h.peer.Unguarded = map[string]int64{"peer": 10}, 10
	h.pass(graceTicks)
	require.NoError(t, h.permit(prevote))
}

func TestAnOverrideNamesThePositionAndLiftsOneDoubt(t *testing.T) {
	h := newHearing(t, Position{})
	h.show(prevote)
	h.pass(longEnough)
	require.ErrorContains(t, h.override(h.view, order{"10/0/0", h.view.Now}), "after 10/0/2")
	require.Error(t, h.override(h.view, order{"10/0/2", timeAt(0)}), "it was left lying")
	require.Error(t, h.override(view{Now: h.view.Now, Started: h.view.Now.Add(1)}, order{"10/0/2", h.view.Now}), "it was for an earlier process")
	require.ErrorIs(t, h.permit(precommit), errNoQuorum)

	require.NoError(t, h.override(h.view, order{"10/0/2", h.view.Now}))
	require.NoError(t, h.permit(precommit))
	require.ErrorIs(t, h.permit(prevote), errLostState)

	h.show(Position{11, 0, stepPrevote})
	h.pass(1)
	require.Error(t, h.permit(Position{11, 0, stepPrecommit}))
	require.ErrorContains(t, h.override(h.view, order{"11/0/2", h.view.Now}), "only at height 10")
}

func TestAnAnswerToOurCallIsFreshWhateverTheClocksSay(t *testing.T) {
	h := newHearing(t, Position{})
	h.say(present, 1, 2, 3)
	slow := policyOf(t, keyNumber(4), Position{})
	slow.standing = sure
	var ours, theirs map[string]bulletin
	for range 2 * settleTicks {
		behind := h.view
		behind.Now, behind.Started = h.view.Now.Add(-maxSkew/2), timeAt(0).Add(-time.Hour)
		theirs, _ = slow.tick(behind, map[string]bulletin{"us": ours["a stranger"]})
		h.stranger = func() bulletin { return theirs["us"] }
		h.pass(1)
		ours = h.told
	}
	require.NoError(t, h.permit(prevote))
}

func TestTheOverrideFreesARemoteSignerThatLostItsWarrantWithinARound(t *testing.T) {
	for _, last := range []Position{prevote, {10, 0, stepPropose}} {
		h := newHearing(t, Position{})
		h.loseMachine(last, new(bool))
		clear(h.says) // with a quorum's answers it would need no override
		h.pass(unguardedTicks + 4*longEnough)
		next := Position{10, last.Round + 1, stepPrevote}
		require.Nil(t, h.voice.warrant)
		require.Error(t, h.permit(next), "after %s", last)
		require.NoError(t, h.override(h.view, order{h.guard.Status().Override, h.view.Now}))
		require.NoError(t, h.permit(next))
		require.Error(t, h.permit(last))
	}
}
