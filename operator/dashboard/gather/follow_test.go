package gather

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func TestOnlyAFalseUpgradeIsCalledForged(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	tip, err := p.B.Tip(t.Context())
	require.NoError(t, err)
	last, height := *tip.Header, tip.Height+2
	p.B.WaitBlocks(3)
	compare := func() Comparison {
		p.A.UpgradeClient(p.Link.A.ClientID, last, height)
		comparison, err := Network{Chain: p.A.Chain, Provider: p.B.Chain}.CompareClient(t.Context(), p.Link.A.ClientID)
		require.NoError(t, err)
		return comparison
	}
	require.Zero(t, compare())
	last.NextValidatorsHash = tmhash.Sum(nil)
	require.Equal(t, []int64{height}, compare().Forged)
}
