package statesync

import (
	"cosmossdk.io/log"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/compat/comet"
)

// takeParamsFromState gives a node that has just joined the consensus parameters in its verified state. A signed hash covers only
// the block's limits, so until now the rest are an RPC server's word. From the next block on, the application hands them over itself.
func takeParamsFromState(app servertypes.Application, states comet.StateStore, state comet.State) error {
	keeper, keepsThem := app.(interface {
		GetConsensusParams(sdk.Context) cmtproto.ConsensusParams
	})
	if !keepsThem {
		return nil
	}
	kept := keeper.GetConsensusParams(sdk.NewContext(app.CommitMultiStore().CacheMultiStore(), cmtproto.Header{}, false, log.NewNopLogger()))
	if kept.Block == nil { // it stores none
		return nil
	}
	// A chain that is older than these two may not have stored them.
	params := state.ConsensusParams
	params.ABCI, params.Version = cmttypes.ABCIParams{}, cmttypes.VersionParams{App: state.Version.Consensus.App}
	state.ConsensusParams, state.LastHeightConsensusParamsChanged = params.Update(&kept), state.LastBlockHeight+1
	return states.Bootstrap(state)
}
