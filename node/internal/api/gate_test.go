package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/tip"
)

// A query may wait for a slow commit, and then for a quorum. Here it waits for two quorums.
func TestAQuerysWaitsTogetherEndBeforeHermesGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, began := tip.New(4), time.Now()
		a, ctx := New(nil, chain, nil), tip.Patient(t.Context())
		require.ErrorIs(t, a.hold(ctx, 5), tip.ErrCatchingUp)
		require.ErrorIs(t, a.hold(tip.Patient(ctx), 5), tip.ErrCatchingUp)
		require.Less(t, time.Since(began), 10*time.Second)
	})
}

func TestANodeThatIsBehindGivesAnOldBlocksResultsByGRPC(t *testing.T) {
	require.NoError(t, New(nil, tip.New(4), nil).gate(t.Context(), cometService+"GetBlockResults", 0, func(int64) error { return nil }))
}
