//go:build ignore

package api

import (
	"context"

	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
)

func (a *API) gateBlockResults(check func(context.Context, int64) error) {
	Intercept(a, cometService+"GetBlockResults", after[*cmtservice.GetBlockResultsRequest, *cmtservice.GetBlockResultsResponse](check))
}
