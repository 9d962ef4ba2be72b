package courier

import (
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func TestOnlyAProofThatAnEndpointIsBehindTakesItsTurns(t *testing.T) {
	t.Parallel()
	node, forged := ibcclienttest.Start(t, "alder-1"), ibcclienttest.Start(t, "alder-1")
	old, err := node.Latest(t.Context())
	require.NoError(t, err)
	old.Time = old.Time.Add(-time.Minute)
	node.SwapValidators()
	_, err = forged.WaitFor(t.Context(), node.WaitBlocks(3))
	require.NoError(t, err)

	beside := func(other *ibcclienttest.Chain) (hasItsTurn func(own *cmttypes.Header, after time.Duration) bool) {
		chain, err := ibcclient.Dial(node.ID(), stuckAt(t, node.RPC, old.Height), other.RPC)
		require.NoError(t, err)
		newest, err := other.Latest(t.Context())
		require.NoError(t, err)
		behind, began := newLaggards(chain), time.Now()
		return func(own *cmttypes.Header, after time.Duration) bool {
			behind.judge(t.Context(), []*cmttypes.Header{own, newest}, began.Add(after))
			chain.Leave(1)
			height, err := chain.Height(t.Context())
			require.NoError(t, err)
			return height == old.Height
		}
	}
	require.True(t, beside(forged)(old, 0), "a liar has shut it out")

	hasItsTurn := beside(node)
	require.False(t, hasItsTurn(old, 0))
	require.True(t, hasItsTurn(old, pardonEvery+time.Second))
	require.False(t, hasItsTurn(old, pardonEvery+2*time.Minute))
	caughtUp, err := node.Latest(t.Context())
	require.NoError(t, err)
	require.True(t, hasItsTurn(caughtUp, pardonEvery+3*time.Minute))
}

func TestALagOfSecondsCostsAnEndpointItsTurnsForMinutes(t *testing.T) {
	t.Parallel()
	node := ibcclienttest.Start(t, "alder-1")
	old, err := node.Latest(t.Context())
	require.NoError(t, err)
	node.WaitBlocks(3)
	newest, err := node.Latest(t.Context())
	require.NoError(t, err)
	old.Time = newest.Time.Add(-10 * time.Second)
	judged := func(endpoint string, after ...time.Duration) bool {
		chain, err := ibcclient.Dial(node.ID(), endpoint, stuckAt(t, node.RPC, newest.Height))
		require.NoError(t, err)
		behind, began := newLaggards(chain), time.Now()
		for _, passed := range after {
			behind.judge(t.Context(), []*cmttypes.Header{old, newest}, began.Add(passed))
		}
		return behind.lags[0].lacks != nil
	}
	require.True(t, judged(stuckAt(t, node.RPC, old.Height), 0))
	require.False(t, judged(stuckAt(t, node.RPC, old.Height), 0, 5*time.Minute), "a liar that is only a little ahead has it shut out for long")
	require.True(t, judged(inFrontOf(t, node.RPC, func(q *question) any { return map[string]any{"header": "overloaded"}[q.Method] }), 0), "a failure acquits it")
	require.False(t, judged(node.RPC, 0), "it had only answered sooner than the other")
}

func TestAnEndpointThatHasFallenFurtherBehindGetsNoTurnYet(t *testing.T) {
	t.Parallel()
	node := ibcclienttest.Start(t, "alder-1")
	old, err := node.Latest(t.Context())
	require.NoError(t, err)
	node.WaitBlocks(3)
	newest, err := node.Latest(t.Context())
	require.NoError(t, err)
	chain, err := ibcclient.Dial(node.ID(), stuckAt(t, node.RPC, old.Height), stuckAt(t, node.RPC, newest.Height))
	require.NoError(t, err)
	behind, began := newLaggards(chain), time.Now()
	for _, passed := range []time.Duration{0, 5 * time.Minute} {
		old.Time = newest.Time.Add(-10*time.Second - passed)
		behind.judge(t.Context(), []*cmttypes.Header{old, newest}, began.Add(passed))
		require.NotNil(t, behind.lags[0].lacks, passed)
	}
}
