// Package history keeps what a node's operator has asked it to keep, when the node mends itself.
//
// A node that fetches a newer state begins its block store again, since CometBFT's cannot have a gap. So a node
// that is an archive does not do that to catch up, and any other puts its former databases on a shelf, from
// which it goes on serving their blocks until it would have pruned them.
package history

import "fmt"

// Window is how many of the newest heights are to be kept.
type Window int64

// All is what app.toml means by 0.
const All Window = 0

// margin is what any node keeps just in order to work. Whoever asks for more wants it for its own sake.
const margin = 1000

// Long reports whether the window is history.
func (w Window) Long() bool { return w == All || w > margin }

func (w Window) covers(height, tip int64) bool { return w == All || height > tip-int64(w) }

// oldest is the first height that it covers.
func (w Window) oldest(first, tip int64) int64 {
	if w == All {
		return first
	}
	return max(first, tip-int64(w)+1)
}

// Retention is what app.toml asks for.
type Retention struct {
	Blocks   Window // min-retain-blocks
	Versions Window // of the application's state: pruning, and pruning-keep-recent
	// ByDefault is set if Versions is only the SDK's default. They are kept all the same, but a node is not left behind for the sake of having no gap in them.
	ByDefault bool
}

// Span is the heights that a block store has. The zero value has none.
type Span struct{ Base, Height int64 }

// Forbids returns why a node may not skip from the blocks that it holds to the tip, or nil. first is the chain's first block.
//
// Since min-retain-blocks is 0 unless it is set, that alone does not make an archive. A node that
// has never held its whole window, having joined from a snapshot, is mended like any other.
func (r Retention) Forbids(held Span, first, tip int64) error {
	if held.Height == 0 {
		return nil
	}
	if whole := held.Base <= first || !r.Blocks.covers(held.Base-1, held.Height); whole && r.Blocks.Long() && r.Blocks.covers(held.Height, tip) {
		return fmt.Errorf("it has every block from %d to %d, and min-retain-blocks = %d asks it to keep them", held.Base, held.Height, r.Blocks)
	}
	if !r.ByDefault && r.Versions.Long() && r.Versions.covers(held.Height, tip) {
		return fmt.Errorf("pruning in app.toml asks it to keep the state of height %d and earlier", held.Height)
	}
	return nil
}
