package node_test

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"
)

// To a clock that has been reset, the genesis time lies ahead. The test moves CometBFT's record of that time instead.
func TestANodeThatHasBlocksDoesNotWaitForTheGenesisTime(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, reset := nodes[0], nodes[1]
	start(nodes...)
	reset.awaitReady(3)
	reset.stop()

	states, err := dbm.NewDB("state", dbm.BackendType(reset.config.DBBackend), reset.config.DBDir())
	require.NoError(t, err)
	key, genesis := []byte("genesisDoc"), new(cmttypes.GenesisDoc)
	encoded, err := states.Get(key)
	require.NoError(t, err)
	require.NoError(t, cmtjson.Unmarshal(encoded, genesis))
	genesis.GenesisTime = time.Now().AddDate(1, 0, 0).UTC()
	encoded, err = cmtjson.Marshal(genesis)
	require.NoError(t, err)
	require.NoError(t, states.SetSync(key, encoded))
	require.NoError(t, states.Close())

	start(reset)
	reset.awaitReady(validator.status().Height + 2)
}

func TestANodeThatWaitsForTheGenesisTimeStopsCleanly(t *testing.T) {
	early := newNetwork(t, 1, 0)[0]
	genesis, err := genutiltypes.AppGenesisFromFile(early.config.GenesisFile())
	require.NoError(t, err)
	genesis.GenesisTime = time.Now().Add(time.Hour).UTC()
	require.NoError(t, genesis.SaveAs(early.config.GenesisFile()))
	start(early)
	early.awaitLog("Genesis time is in the future")
	early.stop()
}
