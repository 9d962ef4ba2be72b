package node_test

import (
	"os"
	"testing"

	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"
)

func TestTheOnlyValidatorOfAChainWithVoteExtensionsMendsItself(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, follower := nodes[0], nodes[1]
	genesis, err := genutiltypes.AppGenesisFromFile(validator.config.GenesisFile())
	require.NoError(t, err)
	genesis.Consensus.Params.ABCI.VoteExtensionsEnableHeight = 1
	for _, p := range nodes {
		require.NoError(t, genesis.SaveAs(p.config.GenesisFile()))
	}
	validator.config.StateSync.RPCServers = []string{"http://" + follower.rpc, "http://" + follower.rpc}
	start(nodes...)
	follower.awaitReady(2 * snapshotEvery)
	validator.awaitAnchor()
	left := validator.stopAndTellHeight()

	require.NoError(t, os.RemoveAll(validator.path("data", "blockstore.db")))
	start(validator)
	validator.await("go on or fail", func() bool { return follower.status().Height > left+3 || validator.logLines("FAILURE") != "" })
	require.Empty(t, validator.logLines("FAILURE"))
	require.Positive(t, validator.status().StateBytesFetched)
}
