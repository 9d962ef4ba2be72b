package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"changeover/internal/wait"
)

const (
	redialInterval = 500 * time.Millisecond
	pollInterval   = time.Second
	// silentSeconds is how long a peer may send not one byte, though it is asked
	// something every second. CometBFT would keep such a connection for over a
	// minute and a half, and meanwhile refuse the peer's new one as a duplicate.
	silentSeconds = 8
)

var errSilent = errors.New("the peer has sent nothing for too long")

// keepPeers keeps a switch connected to its persistent peers until ctx ends.
// CometBFT's own attempts are seconds apart at first, then hours, and then stop.
func (n *node) keepPeers(ctx context.Context, sw *p2p.Switch) {
	var dialers sync.WaitGroup
	defer dialers.Wait()
	for _, peer := range commaSeparated(n.comet.P2P.PersistentPeers) {
		dialers.Go(func() {
			// The jitter parts two nodes that dial each other at once, which fails both.
			for pause := rand.N(redialInterval / 10); wait.Sleep(ctx, pause); pause = redialInterval + rand.N(redialInterval) {
				if address, err := p2p.NewNetAddressString(peer); err == nil {
					_ = sw.DialPeerWithAddress(address) // fails at once if it is connected
				}
			}
		})
	}
}

// watchPeers keeps the node connected, and its knowledge of its peers' heights fresh.
func (f *follower) watchPeers(ctx context.Context) {
	go f.keepPeers(ctx, f.cmt.Switch())
	go f.dropSilentPeers(ctx)
	// Block sync looks once a second whether it has caught up. If it always looked
	// just after the reports came in, on a fast chain it would never think so.
	for wait.Sleep(ctx, pollInterval/2+rand.N(pollInterval)) {
		f.peers.Poll()
	}
}

func (f *follower) dropSilentPeers(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		// Executing a block holds the lock that receiving needs. This waits for it.
		f.env.ConsensusState.GetLastHeight()
		for _, peer := range f.peers.Silent(silentSeconds) {
			f.cmt.Switch().StopPeerForError(peer, errSilent)
		}
	}
}
