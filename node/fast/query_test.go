package fast

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cosmos/cosmos-sdk/server"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

func TestAQueryIsAnsweredAsBaseAppWouldAnswerIt(t *testing.T) {
	app, err := larkspur.NewInMemory(larkspurtest.ChainID)
	require.NoError(t, err)
	genesis := larkspurtest.Genesis(t, population.New(1, 1, 0), ed25519.GenPrivKey().PubKey())
	params := genesis.Consensus.Params.ToProto()
	_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: genesis.AppState, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(t, err)
	_, err = app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: 1})
	require.NoError(t, err)
	_, err = app.Commit()
	require.NoError(t, err)

	shared := share(server.NewCometABCIWrapper(app), app.BaseApp, nil)
	account := func(address string) []byte {
		return app.Codec.MustMarshal(&authtypes.QueryAccountRequest{Address: address})
	}
	const accounts = "/cosmos.auth.v1beta1.Query/Account"
	for name, request := range map[string]abci.RequestQuery{
		"found":         {Path: accounts, Data: account(authtypes.NewModuleAddress("distribution").String())},
		"not found":     {Path: accounts, Data: account(authtypes.NewModuleAddress("nobody").String())},
		"bad argument":  {Path: accounts, Data: account("")},
		"plain error":   {Path: accounts, Data: account("!")},
		"garbled":       {Path: accounts, Data: []byte{0xff}},
		"future height": {Path: accounts, Height: 1000},
		"broadcast":     {Path: "/cosmos.tx.v1beta1.Service/BroadcastTx"},
		"no such path":  {Path: "/nothing"},
	} {
		want, err := app.Query(t.Context(), new(request))
		require.NoError(t, err)
		got, err := shared.Query(t.Context(), new(request))
		require.NoError(t, err)
		require.Equal(t, want, got, name)
	}
}
