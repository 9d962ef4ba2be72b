package comet

import cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

// AcceptEitherTime has nothing to do on CometBFT 0.38, which takes a block's time by either rule.
func AcceptEitherTime(*Consensus, StateStore, func() int64) (func(*cmtproto.Block), error) {
	return func(*cmtproto.Block) {}, nil
}
