package stock

import (
	"context"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool/budget"
	"example.org/changeover/node/internal/mempool/budget/budgettest"
)

var burst = slices.Repeat([][]byte{make([]byte, cmttypes.BlockPartSizeBytes)}, 64)

func proposedAfterLostRounds(t *testing.T, app abci.Application) int {
	a := &checkedApp{Application: app, budget: budget.New(0)}
	_, err := a.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 1})
	require.NoError(t, err)
	for round := range int32(4) {
		a.budget.Stepped(budgettest.Round(1, round, uint32(len(burst))))
	}
	proposal, err := a.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 1, Txs: burst, MaxTxBytes: 20 << 20})
	require.NoError(t, err)
	return len(proposal.Txs)
}

func TestTheApplicationIsOfferedLessAsRoundsAreLost(t *testing.T) {
	require.Equal(t, 1, proposedAfterLostRounds(t, abci.BaseApplication{}))
}

type ownMempool struct{ abci.BaseApplication }

func (a ownMempool) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return a.BaseApplication.PrepareProposal(ctx, &abci.RequestPrepareProposal{Txs: burst, MaxTxBytes: req.MaxTxBytes})
}

func TestProposalsFromTheApplicationsOwnMempoolShrinkToo(t *testing.T) {
	require.Less(t, proposedAfterLostRounds(t, ownMempool{}), len(burst), "it offers as much again")
}

type insistent struct{ ownMempool }

func (insistent) ProcessProposal(context.Context, *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
}

func TestAnApplicationThatHasRejectedABlockHasAllOfItsRoom(t *testing.T) {
	require.Equal(t, len(burst), proposedAfterLostRounds(t, insistent{}))
}
