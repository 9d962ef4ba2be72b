package tip

import "context"

// Vouched is [Snapshot.Vouched], and costs less. It is the last commit's height, or the one before.
func (t *Tip) Vouched() int64 { return t.last.Load().vouched() }

func (p *position) vouched() int64 { return min(p.Height, p.agreed) }

// NextVouched is closed when [Tip.Vouched] next changes. Call it before reading that.
func (t *Tip) NextVouched() <-chan struct{} { return t.last.Load().nextVouched }

// AwaitVouched returns once what a height came to may be served, or with ctx's error. Its caller must hold none of the application's locks.
func (t *Tip) AwaitVouched(ctx context.Context, height int64) error {
	for {
		last := t.last.Load()
		if last.vouched() >= height {
			return nil
		}
		select {
		case <-last.nextVouched:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Executing withholds a block until [Tip.Vouch]. CometBFT executes one only if a quorum has
// signed its header, and that agrees with the node on the block before, which is thereby vouched for.
func (t *Tip) Executing(height int64) {
	t.move(func(p *position) { p.agreed, p.begun = height-1, height })
}

// Begun is the highest block whose outcome the application may have. It has that a moment before [Tip.Commit].
func (t *Tip) Begun() int64 {
	last := t.last.Load()
	return max(last.Height, last.begun)
}

// Vouch says that a quorum has signed what the node made of a block. It may come before the commit.
func (t *Tip) Vouch(height int64) {
	t.move(func(p *position) { p.agreed, p.signed = max(p.agreed, height), max(p.signed, height) })
}

// Executed says that the application has a block's outcome, which it has yet to commit.
func (t *Tip) Executed(height int64) { t.move(func(p *position) { p.ended = height }) }

// Newest is the last block whose state a simulation may have read.
func (t *Tip) Newest() int64 {
	last := t.last.Load()
	return max(last.Height, last.ended)
}

// Halt says that the application has refused a block, as it does for an upgrade.
func (t *Tip) Halt() { t.move(func(p *position) { p.halted, p.begun = true, 0 }) }
