package fast

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	"github.com/cosmos/cosmos-sdk/server"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	mempool "example.org/changeover/node/internal/mempool/pool"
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

	shared := share(server.NewCometABCIWrapper(app), app.BaseApp, mempool.New(app.BaseApp, app.Codec, mempool.Limits{}))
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

func TestTheServiceABCIQueryWaitsForACommit(t *testing.T) {
	app, shared := newShared(t, larkspur.Plain)
	app.RegisterTendermintService(client.Context{})
	for path, lock := range map[string]*sync.RWMutex{"/store/acc/key": &shared.committed, mempool.SimulatePath: &shared.working} {
		request := &abci.RequestQuery{Path: mempool.ABCIQueryMethod, Data: app.Codec.MustMarshal(&cmtservice.ABCIQueryRequest{Path: path, Data: []byte{1}})}
		var answer atomic.Pointer[abci.ResponseQuery]
		answered := func() bool { return answer.Load() != nil }
		lock.Lock()
		go func() {
			res, _ := shared.Query(t.Context(), request)
			answer.Store(res)
		}()
		require.Never(t, answered, 200*time.Millisecond, time.Millisecond, path)
		lock.Unlock()
		require.Eventually(t, answered, time.Minute, time.Millisecond, path)
		require.Zero(t, answer.Load().Code, answer.Load().Log)
	}
}

func TestAQueryOfTheChunkedStoreHoldsUpNoCommit(t *testing.T) {
	store, err := multistore.Open(t.TempDir(), multistore.Options{})
	require.NoError(t, err)
	db := store.Beside(dbm.NewMemDB())
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	_, shared := newSharedOn(t, larkspur.Plain, db)

	defer shared.DirectQuery("/store/ibc/key", []byte{1})()
	require.True(t, shared.committed.TryLock())
	defer shared.committed.Unlock()
	res, err := shared.Query(t.Context(), &abci.RequestQuery{Path: "/store/acc/key", Data: []byte{1}})
	require.NoError(t, err)
	require.Zero(t, res.Code, res.Log)
}

// newShared has committed its first block.
func newShared(t *testing.T, variant *larkspur.Variant) (*larkspur.App, *sharedApp) {
	return newSharedOn(t, variant, dbm.NewMemDB())
}

func newSharedOn(t *testing.T, variant *larkspur.Variant, db dbm.DB) (*larkspur.App, *sharedApp) {
	app, err := variant.New(log.NewNopLogger(), db, viper.New(), multistore.Option(db), baseapp.SetChainID(larkspurtest.ChainID))
	require.NoError(t, err)
	genesis := larkspurtest.Genesis(t, population.New(1, 3, 0), ed25519.GenPrivKey().PubKey())
	_, err = app.InitChain(&abci.RequestInitChain{
		ChainId: larkspurtest.ChainID, AppStateBytes: genesis.AppState, InitialHeight: 1, ConsensusParams: new(genesis.Consensus.Params.ToProto()),
	})
	require.NoError(t, err)
	pool := mempool.New(app.BaseApp, app.Codec, mempool.Limits{Txs: 100, Bytes: 1 << 20, TxBytes: 10_000, BlockBytes: 1 << 20})
	shared := share(pool.Wrap(server.NewCometABCIWrapper(app)), app.BaseApp, pool)
	_, err = shared.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 1})
	require.NoError(t, err)
	_, err = shared.Commit(t.Context(), &abci.RequestCommit{})
	require.NoError(t, err)
	return app, shared
}
