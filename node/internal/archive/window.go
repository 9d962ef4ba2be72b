package archive

import (
	"context"
	"time"

	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// A window is the stretch of history that still matters. No light client may trust a header for
// longer than the unbonding period, and CometBFT takes evidence until it is too old both in time
// and in blocks.
type window struct {
	tipHeight int64
	tipTime   time.Time
	blocks    int64
	age       time.Duration
}

func (a *Archive) window(ctx context.Context, state comet.State) (window, error) {
	unbonding, err := a.ledger.UnbondingPeriod(ctx)
	evidence := state.ConsensusParams.Evidence
	return window{
		tipHeight: state.LastBlockHeight,
		tipTime:   state.LastBlockTime,
		blocks:    evidence.MaxAgeNumBlocks,
		age:       max(unbonding, evidence.MaxAgeDuration),
	}, err
}

func (w window) excludes(header *cmt.Header) bool {
	return w.tipHeight-header.Height > w.blocks && w.tipTime.Sub(header.Time) > w.age
}

// withSlack returns what a node keeps: more than it needs, for the sake of peers that trail it.
func (w window) withSlack() window {
	w.tipHeight -= w.blocks / 16
	w.tipTime = w.tipTime.Add(-w.age / 16)
	return w
}

// hasExpired reports whether the archive lacks a height because that has left the window. Governance may have widened it since.
func (a *Archive) hasExpired(height int64) bool {
	extent := a.Extent()
	return extent.BlocksComplete && extent.Lowest > max(height, a.config.Since)
}
