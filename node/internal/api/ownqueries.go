package api

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/proxy"

	"example.org/changeover/internal/compat/cosmos"
)

// OwnQueries is the application as the node itself asks it. No limit that is meant for clients applies, not even query-gas-limit.
type OwnQueries struct{ proxy.AppConnQuery }

type ownKey struct{}

// Query implements [proxy.AppConnQuery].
func (o OwnQueries) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	defer cosmos.NoteCaller(context.WithValue(ctx, ownKey{}, true), req)()
	return o.AppConnQuery.Query(ctx, req)
}
