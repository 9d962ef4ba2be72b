package outcome

import (
	"fmt"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

func TestResultsAreSavedInCometBFTsOwnBytes(t *testing.T) {
	for _, count := range []int{0, 1, resultsPerCore, resultsPerCore + 1, 5000} {
		results := &abci.ResponseFinalizeBlock{
			Events: []abci.Event{{Type: "block"}}, ValidatorUpdates: []abci.ValidatorUpdate{{Power: 3}},
			ConsensusParamUpdates: &cmtproto.ConsensusParams{}, AppHash: []byte("hash"),
		}
		for i := range count {
			results.TxResults = append(results.TxResults, &abci.ExecTxResult{GasUsed: int64(i), Events: []abci.Event{{Type: fmt.Sprint(i)}}})
		}
		want, err := results.Marshal()
		require.NoError(t, err)
		got, err := marshal(results)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}
