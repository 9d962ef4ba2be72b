package statesync

import (
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/node/internal/statesync/join"
)

const (
	// offersKey is set on a peer to the snapshots that it has last named.
	offersKey = "statesync.offers"
	maxOffers = 10 // as many as CometBFT lists
	// offerLife is how long one counts before the peer is asked again, since it may have pruned that.
	offerLife = 5 * time.Second
)

type offer struct {
	height int64
	heard  time.Time
}

func noteOffer(peer p2p.Peer, height int64) {
	earlier, _ := peer.Get(offersKey).([]offer)
	peer.Set(offersKey, append([]offer{{height, time.Now()}}, earlier[:min(len(earlier), maxOffers-1)]...))
}

// offersUsable reports whether a peer, whose last block is tip, has such a snapshot.
func offersUsable(peer p2p.Peer, upgraded, tip int64) bool {
	offers, _ := peer.Get(offersKey).([]offer)
	return slices.ContainsFunc(offers, func(o offer) bool { return time.Since(o.heard) < offerLife && isUsable(o.height, upgraded, tip) })
}

// isUsable reports whether the chain's binary can go on from the state of a height, and whether that can be proven with no block after tip.
func isUsable(height, upgraded, tip int64) bool {
	return height >= max(upgraded, 1) && height <= tip-join.ProofBlocks
}
