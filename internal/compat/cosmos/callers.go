package cosmos

import (
	"context"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// callers has the context of each ABCI query that a client is waiting for, by its request. BaseApp drops the one, and passes on the other.
var callers sync.Map

// NoteCaller comes before a client's ABCI query is given to the application, and forget after it.
func NoteCaller(caller context.Context, req *abci.RequestQuery) (forget func()) {
	callers.Store(req, caller)
	return func() { callers.Delete(req) }
}

type callerKey struct{}

// CallerOf gives a [QueryHook] the context of the call by gRPC, or the one that was noted. It is nil for a query of the node's own.
func CallerOf(query sdk.Context) context.Context {
	caller, _ := query.Value(callerKey{}).(context.Context)
	return caller
}

func withNotedCaller(query sdk.Context, req *abci.RequestQuery) sdk.Context {
	if caller, noted := callers.Load(req); noted {
		return query.WithValue(callerKey{}, caller)
	}
	return query
}
