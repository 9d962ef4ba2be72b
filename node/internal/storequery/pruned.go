package storequery

import (
	"strings"

	pruningtypes "cosmossdk.io/store/pruning/types"
	"cosmossdk.io/store/rootmulti"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/compat/cosmos"
)

// mayBePruned is asked once a height has been read. IAVL prunes with no regard for readers, and ends a list, with no error, at the first node that is gone.
//
// It goes by the SDK's schedule. IAVL itself owns to having lost a version only when it has deleted all of it.
func mayBePruned(store *rootmulti.Store, height int64) bool {
	options, latest := store.GetPruning(), store.LatestVersion()
	if options.GetPruningStrategy() == pruningtypes.PruningNothing || options.Interval == 0 {
		return false
	}
	lastRound := latest - int64(uint64(latest)%options.Interval)
	return height < lastRound && uint64(lastRound-height) > options.KeepRecent
}

// GuardServices has a service's query fail if its height was pruned before it ended. It comes before any is served.
func GuardServices(app *baseapp.BaseApp) error {
	store, stock := app.CommitMultiStore().(*rootmulti.Store)
	if !stock {
		return nil
	}
	return cosmos.HookQueries(app.GRPCQueryRouter(), func(method string, query sdk.Context, answer func(sdk.Context) error) error {
		err := answer(query)
		if readsState(method) && mayBePruned(store, query.BlockHeight()) {
			return status.Errorf(codes.FailedPrecondition, "the state of height %d was pruned before this query ended: ask a node with a greater pruning-keep-recent", query.BlockHeight())
		}
		return err
	})
}

// readsState is false of the services that ask the node. A broadcast that has taken effect must not be said to have failed.
func readsState(method string) bool {
	return !strings.HasPrefix(method, "/cosmos.tx.") && !strings.HasPrefix(method, "/cosmos.base.")
}
