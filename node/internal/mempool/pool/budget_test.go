package pool

import (
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/node/internal/mempool/budget"
	"example.org/changeover/node/internal/mempool/budget/budgettest"
)

// Links that could not carry a proposal in its round cannot carry the same in the next.
func TestProposalsShrinkAsRoundsAreLost(t *testing.T) {
	c, app := newWrapped(t, larkspur.Plain)
	c.submit(stream(t, 400)...)
	c.limits.Budget = budget.New(0)
	var sizes []int
	for round := range int32(10) {
		c.limits.Budget.Stepped(budgettest.Round(2, round, 0))
		proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 2, MaxTxBytes: 1 << 20})
		require.NoError(t, err)
		sizes = append(sizes, len(proposal.Txs))
		parts := cmttypes.NewPartSetFromData(slices.Concat(proposal.Txs...), cmttypes.BlockPartSizeBytes)
		c.limits.Budget.Stepped(budgettest.Round(2, round, parts.Total()))
	}
	require.Less(t, sizes[9], sizes[0], "it offers as much again")
}
