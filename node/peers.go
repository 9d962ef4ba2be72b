package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"changeover/internal/wait"
)

const (
	pollInterval = time.Second
	// silentSeconds is how long a peer may send not one byte, though it is asked
	// something every second. CometBFT would keep such a connection for over a
	// minute and a half, and meanwhile refuse the peer's new one as a duplicate.
	silentSeconds = 8
)

var errSilent = errors.New("the peer has sent nothing for too long")

// watchPeers drops dead connections, and keeps the peers' heights fresh. The guard does the dialling.
func (f *follower) watchPeers(ctx context.Context) {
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
