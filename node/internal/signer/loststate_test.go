package signer

import (
	"path/filepath"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// hearsOfASixth is a guard that has lost nothing, and has heard the sixth validator say that it forgot.
func hearsOfASixth(t *testing.T) *hearing {
	h := newHearing(t, Position{})
	h.policy = policyOf(t, keyNumber(1), prevote, "peer")
	h.say(asking|present|lostState, 5)
	h.pass(1)
	delete(h.says, 5)
	return h
}

// wipedBeside is the second validator to forget, which makes a third. The first is gone, so only the hearer can tell of it.
func wipedBeside(hearer *hearing) *hearing {
	h := newHearing(hearer.t, Position{})
	h.view.Now, h.view.Started = hearer.view.Now, hearer.view.Now
	h.show(prevote)
	h.say(present, 1, 2, 3, 4)
	hearer.stranger = func() bulletin { return h.told["a stranger"] }
	h.stranger = func() bulletin {
		hearer.pass(1)
		return hearer.told["a stranger"]
	}
	return h
}

func TestAValidatorThatForgotAndLeftIsStillCounted(t *testing.T) {
	t.Run("its last call came while it synced", func(t *testing.T) {
		hearer := hearsOfASixth(t)
		hearer.says[5], hearer.height = asking, 3
		hearer.pass(1)
		delete(hearer.says, 5)
		h := wipedBeside(hearer)
		h.pass(2 * longEnough)
		require.ErrorIs(t, h.permit(precommit), errTooMany)
	})
	t.Run("it left long ago", func(t *testing.T) {
		hearer := hearsOfASixth(t)
		hearer.view.Now = hearer.view.Now.Add(2 * maxSkew)
		h := wipedBeside(hearer)
		h.pass(2 * longEnough)
		require.ErrorIs(t, h.permit(precommit), errTooMany)
	})
	t.Run("it was not yet in the set of the one that syncs", func(t *testing.T) {
		h := wipedBeside(hearsOfASixth(t))
		validators := h.view.Validators
		h.view.Height, h.view.Validators = 1, validators[:5]
		h.pass(2 * callTicks)
		h.view.Height, h.view.Validators = 10, validators
		h.pass(2 * longEnough)
		require.ErrorIs(t, h.permit(precommit), errTooMany)
	})
}

func TestAValidatorThatHasFoundItsDiskIsNoLongerCounted(t *testing.T) {
	h := wipedBeside(hearsOfASixth(t))
	h.pass(2 * longEnough)
	require.ErrorIs(t, h.permit(precommit), errTooMany)
	h.say(present, 5)
	h.pass(longEnough)
	require.NoError(t, h.permit(precommit))
}

// startOn has the second validator start on two folders.
func (h *hearing) startOn(data, config string, lastSigned Position) {
	var err error
	h.guard, err = New(Config{
		ChainID: simChain, Signer: types.NewMockPVWithParams(keyNumber(1), false, false), CallKey: keyNumber(1), Neighbours: []string{"peer"},
		LastSigned: lastSigned, SignStateFile: filepath.Join(data, "state.json"), BackupFile: filepath.Join(config, "backup.json"),
	})
	require.NoError(h.t, err)
	h.policy = h.guard.policy
}

func TestAValidatorThatForgotAndLeftIsCountedThoughAllWhoHeardItRestart(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		hearer, data, config := newHearing(t, Position{}), t.TempDir(), t.TempDir()
		hearer.startOn(data, config, prevote)
		hearer.say(asking|present|lostState, 5)
		hearer.pass(2)
		require.NotEmpty(t, hearer.voice.last.Noted)
		delete(hearer.says, 5)

		if wiped {
			data, hearer.view.Height = t.TempDir(), 1
		}
		hearer.startOn(data, config, Position{})
		hearer.pass(1)
		hearer.view.Height = 10
		h := wipedBeside(hearer)
		h.pass(2 * longEnough)
		require.ErrorIs(t, h.permit(precommit), errTooMany)
	}
}

func TestAValidatorSaysThatItHasNotedOnlyWhatItCanAnswerFor(t *testing.T) {
	for name, start := range map[string]func(*hearing){
		"it cannot write":          func(h *hearing) { h.startOn("/dev/null", "/dev/null", prevote) },
		"it has not signed lately": func(h *hearing) { h.startOn(t.TempDir(), t.TempDir(), Position{3, 0, stepPrevote}) },
	} {
		hearer := newHearing(t, Position{})
		start(hearer)
		hearer.say(asking|present|lostState, 5)
		hearer.pass(settleTicks)
		require.Empty(t, hearer.voice.last.Noted, name)
	}
}

func TestAKeyThatForgotSignsOnlyOnceAQuorumHasNotedJustThoseThatItCounts(t *testing.T) {
	h := newHearing(t, Position{})
	h.show(prevote)
	h.say(present, 1, 2, 3, 4)
	same, hidden := h.noted, callOf(keyNumber(5), lostState, 10, timeAt(0))
	for name, noted := range map[string]func() string{
		"nobody": func() string { return "" },
		"one more, whose word has not come": func() string {
			return lossReports{h.address: h.lossReports[h.address], hidden.from: hidden}.digest(10)
		},
	} {
		h.noted = noted
		h.pass(longEnough)
		require.ErrorIs(t, h.permit(precommit), errUnnoted, name)
	}
	h.noted = same
	h.pass(1)
	require.NoError(t, h.permit(precommit))
}

func TestTheWordThatAKeyForgotCrossesNodesThatAskNothing(t *testing.T) {
	hearer := hearsOfASixth(t)
	hearer.stranger = func() bulletin { return bulletin{Following: true} }
	hearer.pass(2 * callTicks)
	require.Contains(t, hearer.told["a stranger"].Calls, hearer.lossReports[addressOf(keyNumber(5).PubKey())])
}

func TestOnlyAFreshCallFromAKeyThatHasListenedTakesBackItsWord(t *testing.T) {
	t.Run("a recording", func(t *testing.T) {
		hearer := hearsOfASixth(t)
		hearer.pass(settleTicks)
		h := wipedBeside(hearer)
		h.pass(callTicks + settleTicks)
		h.tick(h.view, map[string]bulletin{"a stranger": {Calls: []call{callOf(keyNumber(5), present, 10, timeAt(2))}}})
		h.pass(longEnough)
		require.ErrorIs(t, h.permit(precommit), errTooMany)
	})
	t.Run("it is wiped again, and has yet to be told", func(t *testing.T) {
		h := wipedBeside(hearsOfASixth(t))
		h.pass(settleTicks)
		h.say(asking|present, 5)
		h.pass(longEnough)
		require.ErrorIs(t, h.permit(precommit), errTooMany)
		h.say(answered, 5)
		h.pass(longEnough)
		require.NoError(t, h.permit(precommit))
	})
}

// asRelayedByAnOlderNode is what is left of a call once a node of 0.1.0, or a stranger, has passed it on.
func asRelayedByAnOlderNode(c call) call {
	return call{Key: c.Key, Height: c.Height, Says: c.Says, Time: c.Time, Heard: c.Heard, Warrant: c.Warrant, Signature: c.Signature, from: c.from}
}

// It would drop the sender. One validator that said it forgot could then part the upgraded nodes from the rest.
func TestAnOlderNodeDoesNotTakeACallWithADigestForAForgery(t *testing.T) {
	c := callNoting(keyNumber(1), present, 10, timeAt(0), "a digest")
	require.NoError(t, c.verify(simChain))
	require.NoError(t, asRelayedByAnOlderNode(c).verify(simChain))
	c.Noted = "another"
	require.Error(t, c.verify(simChain))
}

func TestAStrangerThatStripsCallsOfTheirDigestsHoldsNoKeyBack(t *testing.T) {
	h := newHearing(t, Position{})
	h.show(prevote)
	// Each call comes first without its digest, and a tick later whole. They are never all whole at once.
	whole := map[int]call{}
	for tick := range longEnough {
		h.view.Now = h.view.Now.Add(tickInterval)
		var stripped []call
		h.peer.Calls = nil
		for i := 1; i <= 4; i++ {
			if (tick+i)%2 == 0 {
				whole[i] = callNoting(keyNumber(i), present, 10, h.view.Now, h.noted())
				stripped = append(stripped, asRelayedByAnOlderNode(whole[i]))
			} else if c, made := whole[i]; made {
				h.peer.Calls = append(h.peer.Calls, c)
			}
		}
		h.tick(h.view, map[string]bulletin{"peer": h.peer, "a stranger": {Calls: stripped}})
	}
	require.NoError(t, h.permit(precommit))
}

func TestAVoteThatAHoldHasKeptEndsAnOverride(t *testing.T) {
	h := newHearing(t, Position{})
	h.startOn(t.TempDir(), t.TempDir(), Position{})
	h.standing, h.overridden = cleared, true
	vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 11}
	require.NoError(t, h.guard.signer.SignVote(simChain, vote))
	require.NoError(t, h.permit(votePosition(vote)))
	h.guard.Show(vote)
	require.ErrorIs(t, h.permit(votePosition(vote)), errLostState)
}
