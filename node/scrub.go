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
		for !slices.ContainsFunc(f.view().Peers, func(peer catchup.Report) bool { return peer.Height > 0 }) {
			if !wait.Sleep(ctx, 100*time.Millisecond) {
				return
			}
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
