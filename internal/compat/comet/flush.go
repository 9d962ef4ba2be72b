package comet

import (
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/compat/internal/private"
)

// Flush has a peer's connection write out what is queued, which CometBFT would keep for flush_throttle_timeout.
// It waits for the connection for at most patience. It reports false if that was not enough, or the peer is not one of CometBFT's own.
func Flush(peer p2p.Peer, patience time.Duration) bool {
	flush, err := private.Field[chan struct{}](peer, "mconn", "flushTimer", "Ch")
	queued, otherErr := private.Field[chan struct{}](peer, "mconn", "send")
	if err != nil || otherErr != nil {
		return false
	}
	for late := time.After(patience); ; {
		taken := len(*queued) == 0 // one goroutine serves both, so the flush then comes after that message
		select {
		case *flush <- struct{}{}:
			if taken {
				return true
			}
		case <-late:
			return false
		}
	}
}
