package genesis

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

var founded = time.Unix(1e9, 0)

func initChain(t *testing.T, text string) (*larkspur.App, *layout.Layout, *abci.ResponseInitChain) {
	t.Helper()
	s, err := scenario.Parse(text)
	require.NoError(t, err)
	l := layout.New(s, layout.Host{})
	defaults, err := json.Marshal(larkspur.DefaultGenesis())
	require.NoError(t, err)
	file, err := Builder{Scenario: s, Layout: l, Time: founded}.Chain(defaults)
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
	return app, l, started
}

func TestTheChainStartsOnExactlyTheListedPowers(t *testing.T) {
	_, l, started := initChain(t, "chain = { power = [1, 7, 1000000007], accounts = 10, state = '10kB' }\nhub.shared = 1")
	member := func(name string, power int64) abci.ValidatorUpdate {
		return abci.Ed25519ValidatorUpdate(l.Process(name).ConsensusKey().PubKey().Bytes(), power)
	}
	require.ElementsMatch(t, []abci.ValidatorUpdate{member("old0", 1000000007), member("old1", 7), member("new4", 1)}, started.Validators)
}

func TestABlockMintsItsShareOfAYearsInflation(t *testing.T) {
	app, _, _ := initChain(t, "chain = { inflation = '10%', block_time = '5s', accounts = 10, state = '10kB' }")
	supplyAfter := func(height int64) float64 {
		_, err := app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: founded})
		require.NoError(t, err)
		_, err = app.Commit()
		require.NoError(t, err)
		return app.BankKeeper.GetSupply(app.NewContext(true), layout.ChainDenom).Amount.ToLegacyDec().MustFloat64()
	}
	before := supplyAfter(1)
	require.InEpsilon(t, 0.1*5/year.Seconds(), supplyAfter(2)/before-1, 0.001)
}

func TestASettingThatTheApplicationLacksIsAnError(t *testing.T) {
	_, err := edit([]byte(`{"staking": {"params": {}}}`), settings{"staking.params.max_entries": 1})
	require.ErrorContains(t, err, "has no staking.params.max_entries")
}
