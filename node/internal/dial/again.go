package dial

import (
	"context"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/wait"
)

const (
	redialFor = 10 * time.Minute
	// A peer that has not noticed the end of the old connection hangs up on a new one, so that must last for some pauses.
	settledAfter = 3
)

// Again dials a peer that was dropped for its silence, until it is back or other peers have filled its place. The peer
// exchange would wait half a minute, and longer after each failure. Whoever dialled the lost connection dials again.
func Again(ctx context.Context, sw *p2p.Switch, lost p2p.Peer) {
	if !lost.IsOutbound() || lost.IsPersistent() { // Keep dials the latter
		return
	}
	ctx, cancel := context.WithTimeout(ctx, redialFor)
	defer cancel()
	for held := 0; held < settledAfter && wait.Sleep(ctx, pause()); {
		switch outbound, _, _ := sw.NumPeers(); {
		case sw.Peers().Has(lost.ID()):
			held++
		case outbound >= sw.MaxNumOutboundPeers():
			return
		default:
			held = 0
			_ = sw.DialPeerWithAddress(lost.SocketAddr())
		}
	}
}
