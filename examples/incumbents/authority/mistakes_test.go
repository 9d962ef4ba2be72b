package main

import (
	"encoding/json"
	"testing"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/runtime"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/testutil/sims"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"incumbents/authority/poa"
	"incumbents/daemon"

	"example.org/changeover/x/changeover/changeovertest"
	"example.org/changeover/x/changeover/wiring"
)

func TestTheConformanceTestFindsAFalseSource(t *testing.T) {
	type set = []abci.ValidatorUpdate
	for said, spoil := range map[string]func(sdk.Context, *runtime.App, set) set{
		"is not what that module's validator updates add up to": func(_ sdk.Context, _ *runtime.App, current set) set { return current[1:] },
		"writes to the state when it is asked for its offer": func(ctx sdk.Context, app *runtime.App, current set) set {
			store, key := ctx.KVStore(app.UnsafeFindStoreKey(poa.ModuleName)), []byte("asked")
			store.Set(key, append([]byte{1}, store.Get(key)...))
			return current
		},
	} {
		spoilt := daemon.Open(func(logger log.Logger, db dbm.DB, settings servertypes.AppOptions, options ...func(*baseapp.BaseApp)) (daemon.Chain, error) {
			chain, changeover, err := build(logger, db, settings, options...)
			require.NoError(t, err)
			source := poaSource(chain)
			truth := source.Current
			source.Current = func(ctx sdk.Context) (set, error) {
				current, err := truth(ctx)
				return spoil(ctx, chain.App.(*runtime.App), current), err
			}
			changeover.SetIncumbent(source)
			return chain, changeover.Load()
		})
		require.ErrorContains(t, changeovertest.Check(t.TempDir(), spoilt.NewApp, changeovertest.Setting(daemon.Authority, authority), changeovertest.Incumbent(found)), said)
	}
}

func TestTheIncumbentIsPartOfTheState(t *testing.T) {
	settings, params := sims.AppOptionsMap{daemon.Authority: authority}, cmttypes.DefaultConsensusParams().ToProto()
	founders := []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(make([]byte, 32), 5)}
	var genesis map[string]json.RawMessage
	var db dbm.DB
	for range 2 { // the second time from an export
		db = dbm.NewMemDB()
		chain, err := open(log.NewNopLogger(), db, settings)
		require.NoError(t, err)
		if genesis == nil {
			genesis = chain.Basics.DefaultGenesis(chain.Codec)
			found(chain.Codec, genesis, founders)
		}
		state, err := json.Marshal(genesis)
		require.NoError(t, err)
		started, err := chain.App.InitChain(&abci.RequestInitChain{AppStateBytes: state, ConsensusParams: &params})
		require.NoError(t, err)
		require.Equal(t, founders, started.Validators)
		_, err = chain.App.FinalizeBlock(&abci.RequestFinalizeBlock{Height: 1})
		require.NoError(t, err)
		_, err = chain.App.Commit()
		require.NoError(t, err)
		genesis, err = chain.Modules.ExportGenesis(chain.App.(*runtime.App).NewContext(true), chain.Codec)
		require.NoError(t, err)
		require.Contains(t, string(genesis[wiring.ModuleName]), `"incumbent":"poa"`)
	}

	later, forgetful, err := build(log.NewNopLogger(), db, settings)
	require.NoError(t, err)
	delete(later.Modules.Modules, poa.ModuleName)
	require.ErrorContains(t, forgetful.Load(), "cannot take validators from x/poa")
}
