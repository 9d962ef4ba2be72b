package swarm

import (
	"context"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/libs/log"

	"example.org/changeover/internal/wait"
)

// AwaitChangesets reports whether, before ctx ends, a listed peer says that it has so many changesets after a height.
func AwaitChangesets(ctx context.Context, chain string, listed func() []string, height, count int64) bool {
	peers := newPeers(chain, "", log.NewNopLogger())
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() { peers.watch(ctx, listed, listed) })
	for wait.Sleep(ctx, pollInterval/10) {
		if slices.ContainsFunc(peers.usable(), func(p peer) bool { return p.changesetsAfter(height) >= count }) {
			return true
		}
	}
	return false
}
