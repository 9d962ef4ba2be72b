package signer

import (
	"testing"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestADialledStrangerWithoutAGuardDoesNotPutAnEndToTheRollCall(t *testing.T) {
	const height = 7
	connect := func(guarded bool) p2p.Peer {
		peer := mock.NewPeer(nil)
		peer.Outbound = true
		state := consensus.NewPeerState(peer)
		state.ApplyNewRoundStepMessage(&consensus.NewRoundStepMessage{Height: height, Step: 1})
		peer.Set(types.PeerStateKey, state)
		peer.Set(linkKey, &peerState{guarded: guarded})
		return peer
	}
	validator, stockSentry, stranger := connect(true), connect(false), connect(false)
	r := &reactor{guard: &Guard{policy: &policy{neighbours: []string{string(validator.ID()), string(stockSentry.ID())}}}}
	unguarded := func(peers ...p2p.Peer) bool {
		v := view{Height: height}
		r.placePeers(&v, peers)
		return v.Unguarded
	}
	require.False(t, unguarded(validator, stranger))
	require.False(t, unguarded(connect(true), stranger))
	require.True(t, unguarded(validator, stockSentry))
	require.True(t, unguarded(stranger), "no call can leave this node at all")

	unasked := connect(true)
	unasked.(*mock.Peer).Outbound = false
	require.True(t, unguarded(stranger, unasked), "anyone can come and say that it has a guard")
}
