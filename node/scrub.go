package node

import (
	"context"

	"example.org/changeover/internal/wait"
)

// scrub looks for damage in data that nothing else reads.
func (f *follower) scrub(ctx context.Context) {
	for verified := f.arrival.verified; ; verified = false {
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
