package storequery

import (
	"context"
	"testing"

	"cosmossdk.io/log"
	pruningtypes "cosmossdk.io/store/pruning/types"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"
)

const owners = 64

// prunedApp changes every key in every block, and has services in the midst of which blocks go by.
type prunedApp struct {
	banktypes.UnimplementedQueryServer
	txtypes.UnimplementedServiceServer
	stockApp
	base      *baseapp.BaseApp
	bank      *storetypes.KVStoreKey
	meanwhile int
}

func newPrunedApp(t *testing.T, options pruningtypes.PruningOptions) *prunedApp {
	base := baseapp.NewBaseApp("", log.NewNopLogger(), dbm.NewMemDB(), nil, baseapp.SetPruning(options),
		baseapp.SetIAVLCacheSize(0), baseapp.SetIAVLDisableFastNode(true), baseapp.SetIAVLSyncPruning(true))
	app := &prunedApp{stockApp: stockApp{base, base.CommitMultiStore().(*rootmulti.Store)}, base: base, bank: storetypes.NewKVStoreKey("bank")}
	base.MountStores(app.bank)
	base.SetInterfaceRegistry(codectypes.NewInterfaceRegistry())
	banktypes.RegisterQueryServer(base.GRPCQueryRouter(), app)
	txtypes.RegisterServiceServer(base.GRPCQueryRouter(), app)
	require.NoError(t, base.LoadLatestVersion())
	require.NoError(t, GuardServices(base))
	return app
}

func (a *prunedApp) commit(blocks int) {
	for range blocks {
		for owner := range byte(owners) {
			a.store.GetKVStore(a.bank).Set([]byte{1, owner}, []byte{byte(a.store.LatestVersion())})
		}
		a.store.Commit()
	}
}

func (a *prunedApp) DenomOwners(ctx context.Context, _ *banktypes.QueryDenomOwnersRequest) (*banktypes.QueryDenomOwnersResponse, error) {
	list, found := sdk.UnwrapSDKContext(ctx).KVStore(a.bank).Iterator(nil, nil), &banktypes.QueryDenomOwnersResponse{}
	for a.commit(a.meanwhile); list.Valid(); list.Next() {
		found.DenomOwners = append(found.DenomOwners, &banktypes.DenomOwner{})
	}
	return found, list.Close()
}

func (a *prunedApp) BroadcastTx(context.Context, *txtypes.BroadcastTxRequest) (*txtypes.BroadcastTxResponse, error) {
	a.commit(a.meanwhile)
	return &txtypes.BroadcastTxResponse{}, nil
}

// ask goes by the router, as gRPC and a fast node do, since BaseApp refuses a broadcast by ABCI.
func (a *prunedApp) ask(t *testing.T, method string, meanwhile int) (*abci.ResponseQuery, error) {
	height := a.store.LatestVersion()
	ctx, err := a.base.CreateQueryContext(height, false)
	require.NoError(t, err)
	a.meanwhile = meanwhile
	return a.base.GRPCQueryRouter().Route(method)(ctx, &abci.RequestQuery{Height: height})
}

func TestAListIsWholeOrRefusedIfItsHeightIsPrunedMeanwhile(t *testing.T) {
	for meanwhile, pruned := range map[int]bool{0: false, 11: false, 12: true} {
		app := newPrunedApp(t, pruningtypes.NewPruningOptions(pruningtypes.PruningEverything))
		app.commit(8) // the round at 10 spares this height, and the round at 20 does not
		res, err := app.ask(t, "/cosmos.bank.v1beta1.Query/DenomOwners", meanwhile)
		if pruned {
			require.ErrorContains(t, err, "pruned", "after %d blocks", meanwhile)
			continue
		}
		require.NoError(t, err)
		var found banktypes.QueryDenomOwnersResponse
		require.NoError(t, found.Unmarshal(res.Value))
		require.Len(t, found.DenomOwners, owners)
	}
}

func TestABroadcastDoesNotFailForPruning(t *testing.T) {
	app := newPrunedApp(t, pruningtypes.NewPruningOptions(pruningtypes.PruningEverything))
	app.commit(1)
	_, err := app.ask(t, baseapp.QueryPathBroadcastTx, 20)
	require.NoError(t, err)
}

func TestTheScheduleOfPruningIsTheSDKs(t *testing.T) {
	for _, options := range []pruningtypes.PruningOptions{
		pruningtypes.NewPruningOptions(pruningtypes.PruningNothing), pruningtypes.NewPruningOptions(pruningtypes.PruningDefault),
		pruningtypes.NewPruningOptions(pruningtypes.PruningEverything), pruningtypes.NewCustomPruningOptions(13, 11),
	} {
		app := newPrunedApp(t, options)
		for latest := int64(1); latest < 40; latest++ {
			app.commit(1)
			for height := int64(1); height <= latest; height++ {
				_, lacks := app.store.CacheMultiStoreWithVersion(height)
				require.Equal(t, lacks != nil, mayBePruned(app.store, height), "%d at %d, with %v", height, latest, options)
			}
		}
	}
}

// IAVL says that it has a version for as long as it is deleting it.
func TestAStoreIsNotReadAtAHeightThatIsDueToBePruned(t *testing.T) {
	app := newPrunedApp(t, pruningtypes.NewPruningOptions(pruningtypes.PruningNothing))
	app.commit(10)
	app.store.SetPruning(pruningtypes.NewPruningOptions(pruningtypes.PruningEverything))
	for _, req := range []abci.RequestQuery{{Path: "/store/bank/subspace"}, {Path: "/store/bank/key"}, {Path: "/store/bank/key", Prove: true}} {
		for _, req.Height = range []int64{7, 8} {
			req.Data = []byte{1, 0}
			res, err := app.Query(t.Context(), &req)
			require.NoError(t, err)
			require.Equal(t, req.Height == 7, res.IsErr(), req.String())
		}
	}
}
