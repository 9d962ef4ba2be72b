package comet

import (
	"reflect"
	"testing"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/internal/private"
)

func TestCometBFTsMempoolStillIndexesWhatItHoldsByKey(t *testing.T) {
	app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, abci.BaseApplication{}), proxy.NopMetrics())
	list, tx := mempool.NewCListMempool(config.TestMempoolConfig(), app, 0), cmttypes.Tx("payment")
	holds, err := MempoolIndex(list)
	require.NoError(t, err)
	require.False(t, holds(tx.Key()))
	require.NoError(t, list.CheckTx(tx, nil, mempool.TxInfo{}))
	require.True(t, holds(tx.Key()))
	require.NoError(t, list.RemoveTxByKey(tx.Key()))
	require.False(t, holds(tx.Key()))
}

func TestConsensusStillHearsOfTransactionsByANotifier(t *testing.T) {
	state := &Consensus{}
	require.NoError(t, SetTxNotifier(state, &mempool.NopMempool{}))
	require.False(t, private.Value(reflect.ValueOf(state), "txNotifier").IsNil())
}
