package api

import (
	"context"
	"fmt"
	"runtime"
	"sync"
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

	"example.org/changeover/node/internal/background"
	"example.org/changeover/node/internal/fair"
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

func TestAQueryThatHoldsUpBlocksWaitsForNoTurn(t *testing.T) {
	router := baseapp.NewGRPCQueryRouter()
	router.SetInterfaceRegistry(codectypes.NewInterfaceRegistry())
	banktypes.RegisterQueryServer(router, slowBank{})
	require.NoError(t, BoundQueries(router, true))
	synctest.Test(t, func(t *testing.T) {
		var flood sync.WaitGroup
		defer flood.Wait()
		caller, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began, query := time.Now(), sdk.Context{}.WithContext(t.Context()).WithIsCheckTx(true).WithGasMeter(storetypes.NewInfiniteGasMeter())
		_, _ = New(nil, nil, nil).overABCI(caller, &abci.RequestQuery{Path: "/cosmos.bank.v1beta1.Query/TotalSupply"},
			func(ctx context.Context, req *abci.RequestQuery) (res *abci.ResponseQuery, err error) {
				err = asQuery(ctx, req.Path, func() (err error) {
					for i := range runtime.NumCPU() {
						flood.Go(func() {
							turn := background.Turn{Client: fair.ClientAt(fmt.Sprintf("10.0.%d.%d:1", i/256, i%256))}
							for caller.Err() == nil && turn.Take(caller) == nil {
								time.Sleep(7 * time.Millisecond)
							}
							turn.End()
						})
					}
					res, err = router.Route(req.Path)(query, req)
					return err
				})
				return res, err
			})
		require.Equal(t, 4*chargesAtATime*time.Millisecond, time.Since(began), "it works until it sees that its client has gone")
	})
}
