package changeover_test

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	govv1beta1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1beta1"
	"github.com/stretchr/testify/require"
)

func TestGovV1beta1ListsAPlansProposal(t *testing.T) {
	c := newChain(t, oldSet)
	c.enact(c.draft(paidList(listedSet)))
	answer := must(c.app.Query(t.Context(), &abci.RequestQuery{Path: "/cosmos.gov.v1beta1.Query/Proposals"}))
	require.Zero(t, answer.Code, answer.Log)
	var listed govv1beta1.QueryProposalsResponse
	require.NoError(t, listed.Unmarshal(answer.Value))
	require.Len(t, listed.Proposals, 1)
}
