package tip

import "context"

// Vouched is [Snapshot.Vouched], and costs less. It is never above the last commit.
func (t *Tip) Vouched() int64 { return t.Last().Height }

// NextVouched is closed when [Tip.Vouched] next rises. Call it before reading that.
func (t *Tip) NextVouched() <-chan struct{} { return t.Next() }

// AwaitVouched returns once what a height came to may be served, or with ctx's error. Its caller must hold none of the application's locks.
func (t *Tip) AwaitVouched(ctx context.Context, height int64) error { return t.Await(ctx, height) }
