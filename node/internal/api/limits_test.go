package api

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cosmos/cosmos-sdk/types/query"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/rpc"
)

func TestAQueryForALargePageHasNoTurnWhileItWaitsForABlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 3 * largeAtOnce
		request, err := (&banktypes.QueryAllBalancesRequest{Pagination: &query.PageRequest{Limit: smallPage + 1}}).Marshal()
		require.NoError(t, err)
		l, block, done := newLimits(), make(chan struct{}), make(chan struct{})
		var waiting, resumed atomic.Int64
		for range calls {
			go func() {
				_, _ = l.within(t.Context(), fair.Client{}, "/cosmos.bank.v1beta1.Query/AllBalances", request, func(ctx context.Context, _ []byte) ([]byte, error) {
					rpc.EndTurn(ctx)
					waiting.Add(1)
					if <-block; rpc.ResumeTurn(ctx) {
						resumed.Add(1)
					}
					<-done
					return nil, nil
				})
			}()
		}
		synctest.Wait()
		waited := waiting.Load()
		close(block)
		synctest.Wait()
		atOnce := resumed.Load()
		close(done)
		synctest.Wait()
		require.EqualValues(t, calls, waited)
		require.EqualValues(t, largeAtOnce, atOnce)
		require.EqualValues(t, calls, resumed.Load())
	})
}
