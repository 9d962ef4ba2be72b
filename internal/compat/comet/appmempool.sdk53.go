package comet

import (
	"time"

	"github.com/cometbft/cometbft/config"
)

// Reaper returns nil: ABCI has no ReapTxs before CometBFT 0.39.
func Reaper(any, *config.MempoolConfig) (reap func() ([][]byte, error), every time.Duration) {
	return nil, 0
}
