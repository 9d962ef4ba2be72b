package signer

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

// Two nodes share a remote signer. The standby has had the later warrant, a peer has heard that, and the standby has gone.
func TestANodeIsHeardAgainAfterAStandbyHasUsedItsSigner(t *testing.T) {
	for _, shown := range []string{"its call", "its vote"} {
		shared := privval.NewFilePV(keyNumber(4), "", filepath.Join(t.TempDir(), "state.json"))
		open := func() *Guard {
			g, err := New(Config{ChainID: simChain, Signer: shared, CallKey: ed25519.GenPrivKey()})
			require.NoError(t, err)
			g.policy.standing = sure
			return g
		}
		peer := newHearing(t, Position{})
		callBy := func(g *Guard) call {
			g.policy.voice.last = call{}
			c, said := g.policy.voice.say(present, view{Now: peer.view.Now.Add(time.Millisecond)}, 0, 0)
			require.True(t, said)
			return c
		}
		heeds := func(c call) bool {
			peer.stranger = func() bulletin { return bulletin{Calls: []call{c}} }
			peer.pass(1)
			return peer.probeTable[c.from].Time == c.Time
		}
		hear := func(g *Guard, c call) map[string]error {
			return g.policy.listen(peer.view, map[string]bulletin{"peer": {Calls: []call{c}}})
		}

		first, standby := open(), open()
		first.seekWarrant(1)
		standby.seekWarrant(5)
		later := callBy(standby)
		require.True(t, heeds(later))
		require.False(t, heeds(callBy(first)))

		if shown == "its call" {
			require.Empty(t, hear(first, later))
		} else {
			vote := sighting{first.policy.voice.self, signedProof(t, keyNumber(4), simChain, Position{Height: 6, Step: stepPrevote})}
			first.policy.tick(peer.view, map[string]bulletin{"peer": {Sightings: []sighting{vote}}})
			first.policy.standing = sure // once the chain has moved on
		}
		first.seekWarrant(7)
		require.True(t, heeds(callBy(first)), "it was shown %s", shown)
		require.False(t, heeds(callBy(standby)), "G16")

		// Neither an earlier warrant nor a forged one has it trouble its signer.
		require.Empty(t, hear(first, later))
		forged := *later.Warrant
		forged.Height, later.Warrant = 100, &forged
		require.NotEmpty(t, hear(first, later))
		first.seekWarrant(8)
		require.EqualValues(t, 7, first.policy.voice.warrant.Height)
	}
}

// failBack restarts the first validator's node under the warrant of height 5. Its signer has since given a standby that of
// height 8, and has signed one more thing. The standby has gone, and the peer shows its last call.
func failBack(t *testing.T, last Position, remembered bool) (h *hearing, standby call) {
	t.Helper()
	shared := privval.NewFilePV(keyNumber(0), "", filepath.Join(t.TempDir(), "state.json"))
	first := Config{ChainID: simChain, Signer: shared, CallKey: keyNumber(9), Neighbours: []string{"peer"}, WarrantFile: filepath.Join(t.TempDir(), "warrant.json")}
	h = newHearing(t, Position{})
	for i, config := range []Config{first, {ChainID: simChain, Signer: shared, CallKey: keyNumber(8)}} {
		g, err := New(config)
		require.NoError(t, err)
		g.policy.standing = sure
		g.seekWarrant(int64(5 + 3*i))
		standby, _ = g.policy.voice.say(present, view{Now: h.view.Now, Height: 9}, 0, 0)
	}
	shared.LastSignState.Height, shared.LastSignState.Round, shared.LastSignState.Step = last.Height, last.Round, last.Step
	if remembered {
		first.LastSigned = last
	}
	var err error
	h.guard, err = New(first)
	require.NoError(t, err)
	h.policy, h.view.Heights, h.view.Late = h.guard.policy, map[string]int64{"peer": 10}, true
	h.stranger = func() bulletin { return bulletin{Calls: []call{standby}} }
	h.show(last)
	return h, standby
}

// heardOver reports whether a peer that has heard the standby takes the node's last call.
func (h *hearing) heardOver(standby call) bool {
	return entry{}.replacedBy(standby, 0).yieldsTo(h.voice.last, 1)
}

// It has forgotten nothing, and stays in doubt for as long as nobody answers it.
func TestANodeThatRestartsWithAReplacedWarrantAsksForAnother(t *testing.T) {
	h, standby := failBack(t, Position{9, 0, stepPrecommit}, true)
	h.pass(unguardedTicks - 1)
	require.False(t, h.heardOver(standby), "peers must have time to show what the key has signed")
	h.pass(2 * renewTicks)
	require.True(t, h.heardOver(standby))
	require.ErrorIs(t, h.permit(prevote), errNoQuorum, "a warrant clears nobody")
	require.Equal(t, "no_quorum", h.guard.Status().Cause)

	h.say(present, 1, 2, 3, 4)
	h.pass(longEnough)
	require.NoError(t, h.permit(prevote))
}

func TestAWarrantIsNotAskedForWhereAStandbyHasHadOne(t *testing.T) {
	h, _ := failBack(t, Position{}, false) // and the signer has lost its state
	h.pass(1)
	h.standing = sure
	h.guard.seekWarrant(8)
	require.EqualValues(t, 5, h.voice.warrant.Height)
	h.guard.seekWarrant(9)
	require.EqualValues(t, 9, h.voice.warrant.Height)
}

// Beside a standby it is refused whenever the other has voted first.
func TestASignerThatHasGivenAWarrantIsSoonAskedAgain(t *testing.T) {
	h, away := newHearing(t, Position{}), false
	h.loseMachine(Position{}, &away)
	h.standing = sure
	h.guard.seekWarrant(1)
	h.voice.suspect = true
	for height := int64(2); height <= 110; height++ {
		away = height < 100
		h.guard.seekWarrant(height)
	}
	require.GreaterOrEqual(t, h.voice.warrant.Height, int64(100))
}

func TestANodeThatIsNotHeardInAStallSaysWhy(t *testing.T) {
	h, _ := failBack(t, prevote, true)
	h.pass(2 * unguardedTicks)
	require.Equal(t, "replaced_warrant", h.guard.Status().Cause)
	require.Equal(t, prevote.String(), h.guard.Status().Override)

	h, _ = failBack(t, prevote, false)
	h.say(present, 1, 2, 3, 4)
	h.pass(2 * longEnough)
	require.NoError(t, h.permit(precommit))
	require.Empty(t, h.guard.Status(), "nobody waits to hear it")
	h.say(asking, 1)
	h.pass(1)
	require.Equal(t, "replaced_warrant", h.guard.Status().Cause)
	h.view.Late = false
	h.pass(1)
	require.Empty(t, h.guard.Status(), "blocks are coming")
}

// waitedFor has the node take over from a standby, and be cleared. The second validator has restarted since the standby's last vote.
func waitedFor(t *testing.T, last Position) (h *hearing, standby call) {
	h, standby = failBack(t, last, false)
	h.view.Turn = prevote
	h.say(present, 1, 2, 3, 4)
	h.say(asking, 1)
	h.pass(graceTicks)
	require.NoError(t, h.guard.Doubt())
	return h, standby
}

func TestANodeThatIsNotHeardVotesAfreshForOneThatWaits(t *testing.T) {
	h, _ := waitedFor(t, prevote)
	h.pass(unguardedTicks)
	require.Equal(t, precommit, h.guard.last.At)
	require.Empty(t, h.guard.last.vote(nil).BlockID.Hash)
	require.True(t, h.guard.last.vote(nil).Timestamp.After(h.view.Started))
}

func TestTheRoundsPrecommitIsNotGivenUpInVain(t *testing.T) {
	for name, change := range map[string]func(*hearing){
		"the other has been cleared":    func(h *hearing) { h.say(answered, 1) },
		"the other would lack a quorum": func(h *hearing) { delete(h.says, 4) },
		"the key has yet to prevote":    func(h *hearing) { h.view.Turn.Round++ },
		"its warrant is the latest":     func(h *hearing) { h.stranger, h.voice.rival = nil, Position{} },
		"it is in doubt again":          func(h *hearing) { h.say(lostState, 1) },
	} {
		h, _ := waitedFor(t, prevote)
		change(h)
		h.pass(2 * unguardedTicks)
		require.Zero(t, h.guard.last.At, name)
	}
}

// Nobody else is in doubt, and the hearer heeds only the standby's calls.
func TestANodeThatHasForgottenIsAnsweredThoughItsWarrantIsReplaced(t *testing.T) {
	h, standby := failBack(t, prevote, false)
	h.pass(2)
	hearer := newHearing(t, Position{})
	hearer.startOn(t.TempDir(), t.TempDir(), prevote)
	hearer.standing, hearer.view.Late, hearer.view.Locked = sure, true, true
	hearer.stranger = func() bulletin { return bulletin{Following: true, Calls: []call{standby}} }
	hearer.pass(1)

	hearer.peer.Sightings = []sighting{{h.voice.self, signedProof(t, keyNumber(0), simChain, precommit)}} // from further off
	hearer.stranger = func() bulletin { return bulletin{Following: true, Calls: []call{h.voice.last}} }
	hearer.pass(settleTicks)
	require.Equal(t, present, hearer.voice.last.Says)
	require.Equal(t, h.lossReports.digest(10), hearer.voice.last.Noted)
	require.Equal(t, hearer.peer.Sightings, hearer.told["a stranger"].Sightings)
	require.NotContains(t, hearer.probeTable.who(asking, time.Time{}, hearer.age), h.address, "G16")
}

// The first node may have voted against a lock that only the standby knows.
func TestAStandbyCannotTakeBackTheWordOfAnotherNode(t *testing.T) {
	first, standby := failBack(t, prevote, false)
	first.pass(1)
	wiped := newHearing(t, Position{})
	wiped.policy = policyOf(t, keyNumber(5), Position{}, "peer")
	wiped.peer.Sightings = []sighting{{wiped.voice.self, signedProof(t, keyNumber(5), simChain, prevote)}}
	wiped.say(present, 1, 2, 3, 4)
	voice := voice{chainID: simChain, self: standby.Key, pub: first.voice.pub, key: keyNumber(8), warrant: standby.Warrant}
	wiped.stranger = func() bulletin {
		voice.say(present, wiped.view, 0, wiped.age)
		return bulletin{Calls: []call{first.voice.last, voice.last}}
	}
	wiped.pass(2 * longEnough)
	require.ErrorIs(t, wiped.permit(precommit), errTooMany)
}

// The standby precommitted at the undecided height. A validator that has restarted since must hear that the key is still there.
func TestANodeThatTakesOverInAStallIsHeard(t *testing.T) {
	h, standby := waitedFor(t, precommit)
	h.pass(4 * unguardedTicks)
	require.True(t, h.heardOver(standby))
	require.NoError(t, h.voice.last.verify(simChain))
	require.NoError(t, h.guard.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10, Round: 1}), "no vote was given up")

	inStall := h.voice.last
	h.standing = sure
	h.guard.seekWarrant(10)
	h.pass(renewTicks)
	require.Zero(t, h.voice.last.Warrant.Round, "receipts need a grant")
	require.False(t, entry{}.replacedBy(h.voice.last, 0).yieldsTo(inStall, 1))
}

// Nobody else is in doubt, the hearer heeds only the standby's calls, and the node has no word to give that it forgot.
func TestANodeThatHasForgottenNothingIsAnsweredThoughItsWarrantIsReplaced(t *testing.T) {
	h, standby := failBack(t, prevote, true)
	h.say(leased, 1, 2, 3, 4) // as validators do unasked, while a block is late
	hearer := hearerOf(t, standby)
	hearer.stranger = func() bulletin { return h.told["peer"] }
	for range 4 * unguardedTicks {
		h.pass(1)
		hearer.pass(1)
	}
	require.NotZero(t, hearer.voice.last.Says&present, "it is not answered")
}

// hearerOf is the second validator. It is sure, waits for a late block, and has heard a call that has since lapsed.
func hearerOf(t *testing.T, c call) *hearing {
	h := newHearing(t, Position{})
	h.policy = policyOf(t, keyNumber(1), Position{}, "peer")
	h.standing, h.view.Late = sure, true
	h.stranger = func() bulletin { return bulletin{Following: true, Calls: []call{c}} }
	h.pass(1)
	require.Equal(t, c.Time, h.probeTable[c.from].Time)
	h.stranger = nil
	h.age += callTicks
	return h
}

// heardAcross reports whether a node's question reaches a hearer, through a peer that has just started.
func (h *hearing) heardAcross(hearer *hearing) bool {
	between := policyOf(h.t, keyNumber(7), Position{})
	var told map[string]bulletin
	h.stranger, hearer.stranger = func() bulletin { return told["node"] }, func() bulletin { return told["hearer"] }
	for range 4 * unguardedTicks {
		h.pass(1)
		hearer.pass(1)
		told, _ = between.tick(h.view, map[string]bulletin{"node": h.told["a stranger"], "hearer": hearer.told["a stranger"]})
	}
	return hearer.wantedAt(h.view.Height)
}

// The standby signed no vote, and called only while the node was away. The signer could give another warrant, if it were asked.
func TestANodeIsHeardThoughNoPeerOfItsOwnKnowsOfTheStandby(t *testing.T) {
	h, standby := failBack(t, Position{8, 0, stepPropose}, true)
	h.peer.Sightings = nil
	require.True(t, h.heardAcross(hearerOf(t, standby)), "it is not heard")
}

func TestAStandbyThatCouldNotBeClearedTakesNoWarrantFromItsHolder(t *testing.T) {
	for others, takes := range map[statement]bool{present: true, present | returned: false} {
		h := newTenant(t, otherHome, keyNumber(9))
		h.view.Heights = map[string]int64{"peer": h.height}
		h.show(Position{h.height, 0, stepPrecommit})
		h.say(others, 1, 2, 3, 4)
		h.stall()
		require.Equal(t, takes, h.voice.warrant != nil)
	}
}

func TestANodeThatHasForgottenNothingIsAnsweredThoughNobodyCallsUnasked(t *testing.T) {
	if knownbug.Open(t, "G95", "it is not answered") {
		return
	}
	h, standby := failBack(t, prevote, true)
	hearer := hearerOf(t, standby)
	hearer.stranger = func() bulletin { return h.told["peer"] }
	for range 4 * unguardedTicks {
		h.pass(1)
		hearer.pass(1)
	}
	require.NotZero(t, hearer.voice.last.Says&present, "it is not answered")
}
