package genesis

import (
	"bytes"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"changeover/larkspur"
	"changeover/rehearsal/layout"
	"changeover/rehearsal/scenario"
)

func TestTheChainStartsOnExactlyTheListedPowers(t *testing.T) {
	s, err := scenario.Parse("chain = { power = [1, 7, 1000000007], accounts = 10, state = '10kB' }\nhub.shared = 1")
	require.NoError(t, err)
	l := layout.New(s, layout.Host{})
	file, err := Builder{Scenario: s, Layout: l, Time: time.Unix(1e9, 0)}.Chain()
	require.NoError(t, err)
	genesis, err := genutiltypes.AppGenesisFromReader(bytes.NewReader(file))
	require.NoError(t, err)

	app, err := larkspur.NewInMemory(genesis.ChainID)
	require.NoError(t, err)
	started, err := app.InitChain(&abci.RequestInitChain{
		ChainId:         genesis.ChainID,
		Time:            genesis.GenesisTime,
		ConsensusParams: new(genesis.Consensus.Params.ToProto()),
		AppStateBytes:   genesis.AppState,
	})
	require.NoError(t, err)
	member := func(name string, power int64) abci.ValidatorUpdate {
		return abci.Ed25519ValidatorUpdate(l.Process(name).ConsensusKey().PubKey().Bytes(), power)
	}
	require.ElementsMatch(t, []abci.ValidatorUpdate{member("old0", 1000000007), member("old1", 7), member("new4", 1)}, started.Validators)
}

func TestASettingThatTheApplicationLacksIsAnError(t *testing.T) {
	_, err := edit([]byte(`{"staking": {"params": {}}}`), "umer", settings{"staking.params.max_entries": 1})
	require.ErrorContains(t, err, "has no staking.params.max_entries")
}
