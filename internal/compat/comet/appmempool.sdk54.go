//go:build ignore

package comet

import (
	"cmp"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
)

// Reaper returns how to ask an application for the transactions that peers have yet to be sent, and how often.
// reap is nil unless the application handles ReapTxs. It must have just been built, and so hold none.
func Reaper(built any, c *config.MempoolConfig) (reap func() ([][]byte, error), every time.Duration) {
	app, ok := built.(interface {
		ReapTxs(*abci.RequestReapTxs) (*abci.ResponseReapTxs, error)
	})
	if !ok {
		return nil, 0
	}
	reap = func() ([][]byte, error) {
		res, err := app.ReapTxs(&abci.RequestReapTxs{MaxBytes: c.ReapMaxBytes, MaxGas: c.ReapMaxGas})
		return res.GetTxs(), err
	}
	if _, err := reap(); err != nil { // BaseApp has the method, with a handler or without
		return nil, 0
	}
	return reap, cmp.Or(c.ReapInterval, config.DefaultMempoolConfig().ReapInterval)
}
