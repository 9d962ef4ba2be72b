package tip

import (
	"errors"
	"fmt"
	"time"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/catchup"
)

// ErrCatchingUp begins every refusal of a node that is not at the tip. Another node may answer.
var ErrCatchingUp = errors.New("catching up")

// Standing is how near the tip a node knows itself to be. Each implies those before it.
type Standing = catchup.Standing

// The standings, which [catchup.Standing] describes.
const (
	Behind    = catchup.Behind
	Level     = catchup.Level
	Following = catchup.Following
	Current   = catchup.Current
)

// Snapshot is where the chain is at one moment. It never changes.
type Snapshot struct {
	// Block is the last that the node has committed.
	Block
	// Vouched is the highest block whose state, results and events may be served, since a quorum has signed what it came to.
	Vouched  int64
	Standing Standing
	// Late is set once the next block should have come.
	Late bool
	// Overdue is set if the chain may have gone on without this node. From inside, that looks just like a stall.
	Overdue bool
	// Surveyed is set once each of the rpc_servers has answered, or failed to, when asked for the commit of the next block.
	Surveyed bool
	// Halted is set once the application has refused a block, as it does for an upgrade.
	Halted bool
	// View is the evidence.
	View catchup.View

	inHand time.Time
	// promptly is set if validators sign outcomes, so that a block need not wait for the next to vouch for it.
	promptly bool
}

// Require returns an error that begins with [ErrCatchingUp], unless the node has that standing.
func (s Snapshot) Require(standing Standing) error {
	switch {
	case s.Standing >= standing:
		return nil
	case standing == Current && s.Standing >= Level && s.View.Proven <= s.Height+1:
		return s.mayHaveStalled()
	default:
		return fmt.Errorf("%w: this node is at height %d, and the chain may be further on", ErrCatchingUp, s.Height)
	}
}

// Stalled reports whether a third of the power says that the chain waits at the node's height. That bears no liar, so no answer may rest on it.
func (s Snapshot) Stalled() bool { return s.Standing >= Following && s.View.SeemsStalled() }

// Lags reports whether the node is proven behind though blocks reach it, as when it executes them more slowly than they are made.
func (s Snapshot) Lags() bool {
	getsBlocks := s.View.Executing || s.View.Now.Sub(s.Committed) < catchup.BlockSlack
	return s.Standing < Following && s.View.Proven > s.Height+1 && getsBlocks
}

// Stuck reports whether the last block is not vouched for, though the next should long have come.
func (s Snapshot) Stuck() bool { return s.Overdue && s.superseded() }

// superseded reports whether the chain left the vouched state too long ago, however lately the node has learned of that.
// It did so as the last block was decided. Only where the next must vouch for that is the time between the two allowed as well.
func (s Snapshot) superseded() bool {
	return s.Vouched < s.Height && (s.View.Slow() || s.promptly && !s.View.JustDecided())
}

// Unproven reports whether only the chain's pace says that the vouched state was the latest [catchup.BlockSlack] ago. The chain may have sped up.
func (s Snapshot) Unproven() bool {
	if s.Vouched < s.Height {
		return s.Standing == Current && !s.View.JustDecided()
	}
	return s.Standing == Current && !s.View.Fresh()
}

// Latest returns the height whose state may be called the latest. Its error begins with [ErrCatchingUp].
func (s Snapshot) Latest() (int64, error) {
	if s.Standing == Current && s.superseded() {
		return 0, s.mayHaveStalled()
	}
	return s.Vouched, s.Require(Current)
}

// Reaches says how far the node can answer. It returns nil if an answer that covers the blocks up to a height may end at the vouched one:
// either that is no lower, or it may be called the latest.
func (s Snapshot) Reaches(height int64) error {
	if height <= s.Vouched {
		return nil
	}
	_, err := s.Latest()
	return err
}

// HaltedWithChain reports whether the node has refused a block, hears from its peers, and has been shown no later one.
func (s Snapshot) HaltedWithChain() bool {
	return s.Halted && s.Standing >= Level && s.View.Proven <= s.Height+1
}

func (s Snapshot) mayHaveStalled() error {
	return fmt.Errorf("%w: %s", ErrCatchingUp, nodestatus.MayHaveStalled(s.Vouched))
}
