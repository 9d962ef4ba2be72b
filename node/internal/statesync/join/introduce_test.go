package join

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// The first server is of a chain that has the same id, and a validator of its own.
func TestAServerThatIsNamedFirstCannotHideTheBlockThatTheProviderVouchesFor(t *testing.T) {
	pair := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	provider, chain := pair.A, pair.B
	impostor := ibcclienttest.Start(t, chain.ID())
	impostor.WaitBlocks(chain.WaitBlocks(1))

	trust, err := TrustProvider(t.Context(), provider.RPC, pair.Link.A.ClientID, chain.ID(), []string{impostor.RPC, chain.RPC})
	require.NoError(t, err)
	block, err := chain.LightBlock(t.Context(), trust.Height)
	require.NoError(t, err)
	require.EqualValues(t, block.Hash(), trust.Hash)
}
