package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/dial"
)

const (
	pollInterval = time.Second
	// silentSeconds is how long a peer may send not one byte, though it is asked
	// something every second. CometBFT would keep such a connection for over a
	// minute and a half, and meanwhile refuse the peer's new one as a duplicate.
	silentSeconds = 8
)

var errSilent = errors.New("the peer has sent nothing for too long")

// watchPeers drops dead connections, and keeps the peers' heights fresh and proven. The guard dials the listed peers.
func (f *follower) watchPeers(ctx context.Context) {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	helpers.Go(func() { f.peers.Run(ctx, f.view) })
	helpers.Go(func() { f.peers.Feed(ctx, f.view, f.held.Receive) })
	helpers.Go(func() { f.askServersForProof(ctx) })
	go f.dropSilentPeers(ctx)
	go dial.Keep(ctx, f.cmt.Switch(), f.introducer)
	// Block sync looks once a second whether it has caught up. If it always looked
	// just after the reports came in, on a fast chain it would never think so.
	for wait.Sleep(ctx, pollInterval/2+rand.N(pollInterval)) {
		f.peers.Poll()
	}
}

// askServersForProof is for a node whose peers are cut off with it, or have pruned every commit that it could check, as after
// a handoff. The servers in config.toml are believed no more than peers are, but they may have an archive.
// They also tell the time, which a node needs if it is its own clock that makes every block seem old.
func (f *follower) askServersForProof(ctx context.Context) {
	var servers []*rpchttp.HTTP
	for _, address := range slices.Compact(slices.Clone(f.comet.StateSync.RPCServers)) {
		if server, err := admit.DialDated(address, f.clock.Compare); err == nil {
			servers = append(servers, server)
		}
	}
	for turn := 0; len(servers) > 0 && wait.Sleep(ctx, pollInterval); turn++ {
		if view := f.view(); view.WantsProof() {
			height := max(view.Height+1, f.genesis.InitialHeight) + 1
			asking, cancel := context.WithTimeout(ctx, rpcTimeout)
			if answer, err := servers[turn%len(servers)].Commit(asking, &height); err == nil {
				f.peers.Consider(answer.Commit)
			}
			cancel()
		}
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
