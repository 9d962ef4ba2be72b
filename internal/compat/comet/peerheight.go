package comet

import (
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
)

// IsSyncing reports whether a peer has yet to tell of a height in consensus. CometBFT sends such a peer no transaction, and neither may we:
// the SDK would check it against the empty state, keep what it read in its inter-block cache, and fail its first block after state sync.
func IsSyncing(peer p2p.Peer) bool {
	state, known := peer.Get(types.PeerStateKey).(*PeerState)
	return known && state.GetHeight() == 0
}

// HeightOf is the height that a peer is deciding, or 0 if it has told of none.
func HeightOf(peer p2p.Peer) int64 {
	if state, known := peer.Get(types.PeerStateKey).(*PeerState); known {
		return state.GetHeight()
	}
	return 0
}

// AwaitSynced returns false if the peer leaves first.
func AwaitSynced(peer p2p.Peer) bool {
	for IsSyncing(peer) {
		select {
		case <-peer.Quit():
			return false
		case <-time.After(100 * time.Millisecond):
		}
	}
	return true
}
