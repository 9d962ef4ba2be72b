package comet

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// ApplyDecidedBlock has nothing to do on CometBFT 0.38, which takes a block's time by either rule.
func ApplyDecidedBlock(_ context.Context, _ *config.Config, _ abci.Application, databases config.DBProvider) (config.DBProvider, error) {
	return databases, nil
}

// AcceptEitherTime has nothing to do either.
func AcceptEitherTime(*Consensus, StateStore, func() int64) (func(*cmtproto.Block), error) {
	return func(*cmtproto.Block) {}, nil
}
