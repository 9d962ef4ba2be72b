package node

import (
	"cosmossdk.io/log"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// takeParamsFromState gives a node that has just joined the consensus parameters in its verified state. A signed hash covers only
// the block's limits, so until now the rest are an RPC server's word. From the next block on, the application hands them over itself.
func (n *node) takeParamsFromState(app servertypes.Application) error {
	states, blocks, err := n.Recovery.CometStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	keeper, keepsThem := app.(interface {
		GetConsensusParams(sdk.Context) cmtproto.ConsensusParams
	})
	if err != nil || !keepsThem || blocks.Height() > 0 || state.LastBlockHeight == 0 || state.LastBlockHeight != n.executedHeight(app) {
		return err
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
