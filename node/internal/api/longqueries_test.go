package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"
)

// slowBank takes an hour over its store, and answers with what it has if it is interrupted.
type slowBank struct {
	*banktypes.UnimplementedQueryServer
}

func (slowBank) TotalSupply(ctx context.Context, _ *banktypes.QueryTotalSupplyRequest) (reply *banktypes.QueryTotalSupplyResponse, _ error) {
	defer func() { _, reply = recover(), &banktypes.QueryTotalSupplyResponse{} }()
	for range time.Hour / time.Millisecond {
		time.Sleep(time.Millisecond)
		sdk.UnwrapSDKContext(ctx).GasMeter().ConsumeGas(1, "a step")
	}
	return nil, nil
}

func TestAQueryEndsWhenItsClientHasGoneOrItHasRunTooLong(t *testing.T) {
	for name, c := range map[string]struct {
		locked      bool
		stays, runs time.Duration
	}{
		"the client goes":    {false, time.Second, time.Second},
		"it holds up blocks": {true, 2 * time.Hour, longestUnderLock},
		"it runs by itself":  {false, 2 * time.Hour, longestQuery},
	} {
		t.Run(name, func(t *testing.T) {
			router := baseapp.NewGRPCQueryRouter()
			router.SetInterfaceRegistry(codectypes.NewInterfaceRegistry())
			banktypes.RegisterQueryServer(router, slowBank{})
			require.NoError(t, BoundQueries(router, c.locked))
			synctest.Test(t, func(t *testing.T) {
				caller, cancel := context.WithTimeout(t.Context(), c.stays)
				defer cancel()
				began, query := time.Now(), sdk.Context{}.WithContext(t.Context()).WithIsCheckTx(true).WithGasMeter(storetypes.NewInfiniteGasMeter())
				res, err := New(nil, nil, nil).overABCI(caller, &abci.RequestQuery{Path: "/cosmos.bank.v1beta1.Query/TotalSupply"},
					func(_ context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
						return router.Route(req.Path)(query, req)
					})
				require.InDelta(t, c.runs, time.Since(began), float64(time.Second))
				require.True(t, err != nil || res.IsErr(), "a part was given for the whole")
			})
		})
	}
}
