package comet_test

import (
	"testing"

	abciclient "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

type notingMempool struct {
	mempool.NopMempool
	calls chan string
}

func (m *notingMempool) Lock()   { m.calls <- "Lock" }
func (m *notingMempool) Unlock() { m.calls <- "Unlock" }

func (m *notingMempool) Update(int64, cmttypes.Txs, []*abci.ExecTxResult, mempool.PreCheckFunc, mempool.PostCheckFunc) error {
	m.calls <- "Update"
	return nil
}

// From CometBFT 0.39 on the last two come from another goroutine, after Commit has returned. So only the mempool's lock shows that it is up to date.
func TestAMempoolStaysLockedFromACommitUntilItIsUpdated(t *testing.T) {
	pool := &notingMempool{calls: make(chan string, 3)}
	app := proxy.NewAppConnConsensus(abciclient.NewLocalClient(nil, abci.BaseApplication{}), proxy.NopMetrics())
	validators, _ := cmttypes.RandValidatorSet(1, 1)
	_, err := sm.NewBlockExecutor(nil, log.NewNopLogger(), app, pool, sm.EmptyEvidencePool{}, nil).Commit(
		sm.State{LastValidators: validators, Validators: validators, NextValidators: validators, ConsensusParams: *cmttypes.DefaultConsensusParams()},
		&cmttypes.Block{}, &abci.ResponseFinalizeBlock{})
	require.NoError(t, err)
	require.NotEmpty(t, pool.calls)
	require.Equal(t, []string{"Lock", "Update", "Unlock"}, []string{<-pool.calls, <-pool.calls, <-pool.calls})
}
