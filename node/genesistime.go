package node

import (
	"context"
	"time"

	"example.org/changeover/internal/wait"
)

// startComet waits for the genesis time in CometBFT's place. That would sleep once, deaf to signals and to a clock that is
// set right, even on a chain that has long had blocks.
func (f *follower) startComet(ctx context.Context) error {
	genesis := f.cmt.GenesisDoc()
	begins := genesis.GenesisTime
	switch {
	case time.Until(begins) <= 0:
	case f.tip.Last().Height > 0:
		f.Log.Error("The chain's genesis time is in the future: check this machine's clock", "genesis_time", begins)
		genesis.GenesisTime = time.Time{}
		defer func() { genesis.GenesisTime = begins }()
	default:
		f.Log.Info("Genesis time is in the future. Waiting until then", "genesis_time", begins)
		for time.Until(begins) > 0 {
			if !wait.Sleep(ctx, min(time.Second, time.Until(begins))) {
				return ctx.Err()
			}
		}
	}
	return f.cmt.Start()
}
