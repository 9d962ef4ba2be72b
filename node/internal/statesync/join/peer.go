package join

import (
	"context"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/swarm"
)

// AwaitFollower returns once the node has a peer that follows the chain, and is not itself looking for a state. It calls complain meanwhile.
func AwaitFollower(ctx context.Context, config Config, complain func()) error {
	snapshots := newReactor(config)
	disconnect, err := connect(ctx, config, snapshots, swarm.NewAnnouncer(0))
	if err != nil {
		return err
	}
	defer disconnect()
	follows := func(peer p2p.Peer) bool {
		info, ok := peer.NodeInfo().(p2p.DefaultNodeInfo)
		return ok && info.HasChannel(consensus.DataChannel)
	}
	for due := time.Now().Add(time.Second); wait.Sleep(ctx, retryInterval); {
		if slices.ContainsFunc(snapshots.Switch.Peers().List(), follows) {
			return nil
		}
		if time.Now().After(due) {
			due = time.Now().Add(complainInterval)
			complain()
		}
	}
	return ctx.Err()
}
