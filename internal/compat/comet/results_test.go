package comet_test

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

type notedResults struct {
	comet.StateStore
	encoded map[int64][]byte
}

func (n notedResults) SaveFinalizeBlockResponse(height int64, results *abci.ResponseFinalizeBlock) (err error) {
	if n.encoded[height], err = results.Marshal(); err != nil {
		return err
	}
	return n.StateStore.SaveFinalizeBlockResponse(height, results)
}

func TestTheExecutorSavesResultsThroughItsStoreAsTheyAreEncoded(t *testing.T) {
	c := build(t)
	env, err := c.ConfigureRPC()
	require.NoError(t, err)
	executor, err := comet.ExecutorOf(env.ConsensusState.(*comet.Consensus))
	require.NoError(t, err)
	noted := notedResults{executor.Store(), map[int64][]byte{}}
	require.NoError(t, comet.ReplaceStore(executor, noted))
	c.runTo(t, 2)

	stored, err := c.databases["state"].Get(comet.ResultsKey(2))
	require.NoError(t, err)
	require.NotEmpty(t, stored)
	require.Equal(t, noted.encoded[2], stored)
	c.has(t, "state", comet.LastResultsKey)
}
