package signer

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"
	"github.com/stretchr/testify/require"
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
			return peer.rollCallTable[c.from].Time == c.Time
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
