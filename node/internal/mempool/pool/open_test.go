package pool

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/larkspur"
)

// Links that could not carry a proposal in its round cannot carry the same in the next.
func TestProposalsShrinkAsRoundsAreLost(t *testing.T) {
	if knownbug.Open(t, "V74", "it offers as much again") {
		return
	}
	c, app := newWrapped(t, larkspur.Plain)
	c.limits.BlockBytes = 10 * len(pay(t, 1, 0))
	c.submit(stream(t, 30)...)
	var sizes []int
	for range 10 {
		proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 2, MaxTxBytes: 1 << 20})
		require.NoError(t, err)
		sizes = append(sizes, len(proposal.Txs))
	}
	require.Less(t, sizes[9], sizes[0], "it offers as much again")
}
