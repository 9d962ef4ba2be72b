// Package storequery has stock IAVL answer a query for the height that it names, or fail, as the chunked store does.
//
// Left alone, it reads a prefix from the block in progress, calls a key absent at a height that it lacks, and cuts a list short as it prunes.
// The multistore itself cannot be wrapped, since BaseApp looks for its type.
package storequery

import (
	"context"

	iavlstore "cosmossdk.io/store/iavl"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/iavl"

	"example.org/changeover/internal/subspace"
)

// ABCI returns an application as CometBFT calls it.
func ABCI(app servertypes.Application) abci.Application {
	if stock, ok := app.CommitMultiStore().(*rootmulti.Store); ok {
		return server.NewCometABCIWrapper(stockApp{app, stock})
	}
	return server.NewCometABCIWrapper(app)
}

// RegisterTendermintService stands in for the application's method, which would have the service's ABCIQuery go round [ABCI].
func RegisterTendermintService(app servertypes.Application, ctx client.Context) {
	_, stock := app.CommitMultiStore().(*rootmulti.Store)
	routed, ok := app.(interface {
		GRPCQueryRouter() *baseapp.GRPCQueryRouter
	})
	if !stock || !ok {
		app.RegisterTendermintService(ctx)
		return
	}
	cmtservice.RegisterTendermintService(ctx, routed.GRPCQueryRouter(), ctx.InterfaceRegistry, ABCI(app).Query)
}

type stockApp struct {
	servertypes.ABCI
	store *rootmulti.Store
}

func (a stockApp) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	path := baseapp.SplitABCIQueryPath(req.Path)
	if len(path) == 0 || path[0] != baseapp.QueryPathStore {
		return a.ABCI.Query(ctx, req)
	}
	res, err := a.queryStore(ctx, path, req)
	if err == nil && res.IsOK() && (res.Log == iavl.ErrVersionDoesNotExist.Error() || mayBePruned(a.store, res.Height)) {
		return lacking(res.Height), nil
	}
	return res, err
}

func (a stockApp) queryStore(ctx context.Context, path []string, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	// A proof is left to the SDK, which cannot make one without the height's tree.
	if len(path) == 3 && (path[2] == "subspace" || path[2] == "key" && !req.Prove) {
		if tree, ok := a.store.GetStoreByName(path[1]).(*iavlstore.Store); ok {
			height := req.Height
			if height == 0 {
				height = a.store.LatestVersion()
			}
			if !a.hasCommitted(height) {
				return lacking(height), nil
			}
			return read(tree, &storetypes.RequestQuery{Path: "/" + path[2], Data: req.Data, Height: height}), nil
		}
	}
	return a.ABCI.Query(ctx, req)
}

// hasCommitted is false below an imported snapshot, where a tree may load all the same: IAVL files the
// root that it imports under the version that made that node, in which it may have been only a part of the tree.
func (a stockApp) hasCommitted(height int64) bool {
	if height == a.store.LatestVersion() { // whose record may not be written yet
		return true
	}
	_, err := a.store.GetCommitInfo(height)
	return err == nil
}

// read loads the height's tree first. IAVL's word that it has a version is not enough: it may give that below an imported snapshot.
func read(tree *iavlstore.Store, req *storetypes.RequestQuery) (res *abci.ResponseQuery) {
	defer func() { // as BaseApp does for any query
		if cause := recover(); cause != nil {
			res = sdkerrors.QueryResult(sdkerrors.ErrPanic.Wrapf("%v", cause), false)
		}
	}()
	version, err := tree.GetImmutable(req.Height)
	if err != nil {
		return lacking(req.Height)
	}
	found := &storetypes.ResponseQuery{Key: req.Data, Height: req.Height}
	if req.Path == "/subspace" && len(req.Data) > 0 { // which the SDK would read whole, however large
		found.Value, err = subspace.Encode(storetypes.KVStorePrefixIterator(version, req.Data))
	} else {
		found, err = version.Query(req)
	}
	if err != nil {
		return sdkerrors.QueryResult(err, false)
	}
	return (*abci.ResponseQuery)(found)
}

func lacking(height int64) *abci.ResponseQuery {
	return sdkerrors.QueryResult(sdkerrors.ErrInvalidHeight.Wrapf("this node does not have the state of height %d", height), false)
}
