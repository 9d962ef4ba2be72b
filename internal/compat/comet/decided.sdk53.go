package comet

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
)

// ApplyDecidedBlock has nothing to do on CometBFT 0.38, which takes a block's time by either rule.
func ApplyDecidedBlock(_ context.Context, _ *config.Config, _ abci.Application, databases config.DBProvider) (config.DBProvider, error) {
	return databases, nil
}
