package ibcclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/stretchr/testify/require"
)

func TestASilentEndpointIsWaitedForOnceInAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, err := Dial("alder-1", "silent:1", "honest:1")
		require.NoError(t, err)
		wait := func(answer error) time.Duration {
			began := time.Now()
			_, err := Call(t.Context(), chain, func(ctx context.Context, rpc *rpchttp.HTTP) (struct{}, error) {
				if rpc == chain.endpoints[0].rpc {
					<-ctx.Done()
					return struct{}{}, ctx.Err()
				}
				return struct{}{}, answer
			})
			require.ErrorIs(t, err, answer)
			return time.Since(began)
		}
		require.Equal(t, attemptTimeout, wait(nil))
		chain.Rotate()
		require.Zero(t, wait(nil))
		require.Zero(t, wait(&Refusal{Log: "no"}))

		time.Sleep(benchTime)
		chain.Rotate()
		require.Equal(t, attemptTimeout, wait(nil), "it gets another chance")
	})
}
