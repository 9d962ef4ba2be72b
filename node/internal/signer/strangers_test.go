package signer

import (
	"fmt"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

// invented is a full bulletin of keys that are no validator's, all of it well signed.
func invented(t *testing.T) (b bulletin) {
	t.Helper()
	for range maxListed {
		signer := ed25519.GenPrivKey()
		c := callOf(signer, asking|present|lostState|missing, 10, timeAt(1))
		b.Calls, b.Sightings = append(b.Calls, c), append(b.Sightings, sighting{c.Key, signedProof(t, signer, simChain, prevote)})
	}
	b.Following, b.Asks = true, b.Calls[0].Key
	return b
}

func TestInventedKeysAreNeitherKeptNorPassedOnAndHideNoEvidence(t *testing.T) {
	restored := newHearing(t, Position{9, 0, stepPrecommit})
	sentry := policyOf(t, ed25519.GenPrivKey(), Position{})
	witness := policyOf(t, ed25519.GenPrivKey(), Position{})
	witness.witness.seenSignatures.note(keyNumber(0).PubKey().Address(), signedProof(t, keyNumber(0), simChain, Position{900, 0, stepPrecommit}))
	junk := []bulletin{invented(t), invented(t), invented(t)}
	with := func(heard map[string]bulletin) map[string]bulletin {
		for i, b := range junk {
			heard[fmt.Sprint("stranger", i)] = b
		}
		return heard
	}

	var fromRestored, fromSentry, fromWitness map[string]bulletin
	for tick := range settleTicks {
		v := restored.view
		v.Now = timeAt(tick)
		fromRestored, _ = restored.tick(v, map[string]bulletin{"peer": fromSentry["restored"]})
		fromSentry, _ = sentry.tick(v, with(map[string]bulletin{"restored": fromRestored["peer"], "witness": fromWitness["sentry"]}))
		v.Height, v.Validators = 901, v.Validators[1:] // it has left the set since
		fromWitness, _ = witness.tick(v, with(map[string]bulletin{"sentry": fromSentry["witness"]}))
		for _, c := range fromSentry["witness"].Calls {
			require.Contains(t, []address{restored.address, sentry.address}, c.from)
		}
	}
	require.Equal(t, Position{900, 0, stepPrecommit}, restored.lastLost)
	for _, j := range []*policy{sentry, witness} {
		require.LessOrEqual(t, len(j.probeTable), 2, "its own call and the validator's")
		require.Len(t, j.witness.proven, 1)
	}
}

func TestAStrangerCannotMakeUpAQuorum(t *testing.T) {
	for name, callBy := range map[string]func(h *hearing, i int) call{
		"forged": func(h *hearing, i int) call {
			c := callOf(keyNumber(i), present, 9, h.view.Now)
			c.Height = 10
			return c
		},
		"recorded before our start": func(h *hearing, i int) call { return callOf(keyNumber(i), present, 10, timeAt(h.age-2*longEnough)) },
		"under a false warrant": func(h *hearing, i int) call {
			c, own := callOf(keyNumber(i), present, 10, h.view.Now), ed25519.GenPrivKey()
			c.Warrant = &warrant{Key: own.PubKey().Bytes(), Signature: c.Signature}
			c.Signature, _ = own.Sign(c.signBytes(simChain))
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHearing(t, Position{})
			h.view.Heights = map[string]int64{"peer": 10}
			h.say(present, 1, 2, 3)
			h.stranger = func() bulletin { return bulletin{Following: true, Unguarded: 10, Calls: []call{callBy(h, 4)}} }
			h.pass(longEnough)
			require.ErrorIs(t, h.permit(prevote), errNoQuorum)
		})
	}
}

func TestAStrangerCannotDelayAVote(t *testing.T) {
	for name, says := range map[string]func(h *hearing) bulletin{
		"by silence":     func(*hearing) bulletin { return bulletin{} },
		"by a complaint": func(*hearing) bulletin { return bulletin{Following: true, Missing: true} },
		"by forgeries that come first": func(h *hearing) (b bulletin) {
			for i := range 6 {
				c := callOf(keyNumber(i), present, 10, h.view.Now.Add(maxSkew/2))
				c.Says = missing | lostState
				b.Calls = append(b.Calls, c)
			}
			return b
		},
		"by recordings": func(h *hearing) (b bulletin) {
			for i := range 6 {
				then := timeAt(h.age - 2*longEnough) // that a validator forgot at this very height stays true, and counts
				b.Calls = append(b.Calls, callOf(keyNumber(i), missing, 10, then), callOf(keyNumber(i), missing|lostState, 9, then.Add(time.Duration(2*(i%2)-1))))
			}
			return b
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHearing(t, Position{})
			h.show(prevote)
			h.say(present, 1, 2, 3, 4)
			h.stranger = func() bulletin { return says(h) }
			h.pass(lostStatePatience * settleTicks)
			require.NoError(t, h.permit(precommit))
		})
	}
}

func TestForgeriesCostOneVerificationForEachPeer(t *testing.T) {
	var offers []offer[int]
	for i := range 1000 {
		offers = append(offers, offer[int]{fmt.Sprint("stranger", i%24), 1 + i})
	}
	verified, liars := 0, map[string]error{}
	best, found := bestTrue(append(offers, offer[int]{"honest", 0}), func(a, b int) int { return b - a }, func(n int) error {
		if verified++; n > 0 {
			return errLostState
		}
		return nil
	}, liars)
	require.True(t, found)
	require.Zero(t, best)
	require.Equal(t, 25, verified)
	require.Len(t, liars, 24)
}

func askingTenant(t *testing.T) *tenant {
	h := newTenant(t, thisHome, keyNumber(0))
	h.stranger = func() bulletin { return bulletin{Following: true} }
	h.say(present, 1, 2, 3, 4)
	return h
}

func TestANodeNamesItsKeyToNoStrangerWhileBlocksCome(t *testing.T) {
	h := askingTenant(t)
	for range 2 * graceTicks {
		h.pass(1)
		require.Equal(t, h.voice.self, h.told["peer"].Asks)
		require.Empty(t, h.told["a stranger"].Asks)
	}
}

func TestInAStallAStrangerHasTimeToShowWhatTheKeyHasSigned(t *testing.T) {
	h := askingTenant(t)
	h.pass(longEnough)
	h.view.Late = true
	h.pass(settleTicks - 1)
	require.Equal(t, h.voice.self, h.told["a stranger"].Asks)
	require.Error(t, h.guard.Doubt())
	h.pass(1)
	require.NoError(t, h.guard.Doubt())
}

func TestANodeThatStartsInAStallNamesItsKeyToNoStranger(t *testing.T) {
	if knownbug.Open(t, "N3", "it names its key") {
		return
	}
	h := askingTenant(t)
	h.stall()
	require.Empty(t, h.told["a stranger"].Asks, "it names its key")
}
