package decided

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
)

// MayBeRefused is false on CometBFT 0.38, whose latest takes a block's time by either rule.
const MayBeRefused = false

// Apply has nothing to do.
func Apply(_ context.Context, _ *config.Config, _ abci.Application, databases config.DBProvider) (config.DBProvider, error) {
	return databases, nil
}

// ApplyOnDisk has nothing to do.
func ApplyOnDisk(context.Context, *config.Config, abci.Application) (applied bool, _ error) {
	return false, nil
}
