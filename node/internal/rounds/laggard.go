package rounds

import (
	"bytes"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

const (
	// leastGrace is a distant proposer's way here, and its time to build a block.
	leastGrace = 250 * time.Millisecond
	// vouchPoll is how often a node that waits for a proposer that is behind looks whether a quorum is ready.
	vouchPoll = 20 * time.Millisecond
)

// quorumReady is when the node first saw that a quorum had executed the block before a height.
type quorumReady struct {
	height int64
	at     time.Time
}

// outruns reports whether a live proposer is too far behind to be waited for, or else when to ask again, or zero. Its own pulses say how far it is.
//
// The time runs from when a quorum has executed the last block. Until then no round could end without those that are as slow,
// and the quickest nodes' votes for no block would only spoil a proposal that is about to come. See journal/a-proposer-that-is-behind.md.
func (r *Rounds) outruns(proposer *cmttypes.Validator, state *comet.RoundState, due time.Time) (outrun bool, again time.Time) {
	life, now := r.pulses(proposer.Address), time.Now()
	if !life.Promised || life.Height == 0 || life.Height >= state.Height || bytes.Equal(proposer.Address, r.self) {
		return false, time.Time{}
	}
	if r.ready.height != state.Height {
		if r.Vouched() < state.Height-1 {
			return false, now.Add(vouchPoll)
		}
		r.ready = quorumReady{state.Height, now}
	}
	grace := max(leastGrace, r.timers.TimeoutPropose/8) + r.slack()/2
	if limit := later(r.ready.at, due).Add(grace); now.Before(limit) {
		return false, limit
	}
	return !r.isNeeded(proposer, state), time.Time{}
}
