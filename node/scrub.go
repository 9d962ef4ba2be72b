package node

import (
	"context"
	"slices"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/catchup"
)

// scrub looks for damage in data that nothing else reads. A node that is alone does not look: it could
// not replace its data, and would stop for what a stock node never notices.
func (f *follower) scrub(ctx context.Context) {
	for verified := f.arrival.verified; ; verified = false {
		if !f.awaitMender(ctx) {
			return
		}
		if f.app.chunked != nil && !verified {
			_ = f.app.chunked.DB().Scrub(ctx) // it reports damage to onDamage
		}
		f.data.Scrub(ctx)
		f.app.scrubSnapshots(ctx)
		if !wait.Sleep(ctx, f.config.ScrubInterval) {
			return
		}
	}
}

// mendWhatRequestsMeet goes on with damage that only a client or a peer has read, for as long as nobody could mend it.
func (f *follower) mendWhatRequestsMeet(ctx context.Context) {
	select {
	case <-ctx.Done():
	case damage := <-f.data.Met():
		f.log.Error("A request has failed on damaged data, which the node will mend once a peer can give it the chain", "why", damage)
		if f.awaitMender(ctx) {
			f.data.Report(damage)
		}
	}
}

// awaitMender waits for a peer that has come as far as the node is now, and whose state it could verify or whose blocks it could replay.
func (f *follower) awaitMender(ctx context.Context) bool {
	height := max(1, f.app.progress().Height)
	mends := func(peer catchup.Report) bool {
		return peer.Height >= height && (peer.Base <= f.genesis.InitialHeight || len(f.comet.StateSync.RPCServers) > 0)
	}
	for !slices.ContainsFunc(f.view().Peers, mends) {
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
	return true
}
