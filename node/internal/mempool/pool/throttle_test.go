package pool

import (
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/larkspur"
)

// Links that could not carry a proposal in its round cannot carry the same in the next.
func TestProposalsShrinkAsRoundsAreLost(t *testing.T) {
	c, app := newWrapped(t, larkspur.Plain)
	c.submit(stream(t, 400)...)
	var sizes []int
	for round := range int32(10) {
		state := &comet.RoundState{Height: 2, Round: round}
		c.throttle.Stepped(state)
		proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 2, MaxTxBytes: 1 << 20})
		require.NoError(t, err)
		sizes = append(sizes, len(proposal.Txs))
		parts := cmttypes.NewPartSetFromData(slices.Concat(proposal.Txs...), cmttypes.BlockPartSizeBytes)
		state.Proposal = &cmttypes.Proposal{BlockID: cmttypes.BlockID{PartSetHeader: parts.Header()}}
		c.throttle.Stepped(state)
	}
	require.Less(t, sizes[9], sizes[0], "it offers as much again")
}
