package node

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// oneAccount accepts the transactions 0, 1, 2... in that order only.
type oneAccount struct {
	abci.BaseApplication
	sequence int
}

func (a *oneAccount) CheckTx(_ context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if string(req.Tx) != strconv.Itoa(a.sequence) {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	a.sequence++
	return &abci.ResponseCheckTx{}, nil
}

func stockMempool(config *cmtconfig.MempoolConfig) *mempool.CListMempool {
	app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, &oneAccount{}), proxy.NopMetrics())
	return mempool.NewCListMempool(config, app, 0)
}

func sequence(count int) (txs cmttypes.Txs) {
	for i := range count {
		txs = append(txs, cmttypes.Tx(strconv.Itoa(i)))
	}
	return txs
}

func TestTheMempoolKeepsAnAccountsOrder(t *testing.T) {
	config, txs := cmtconfig.DefaultMempoolConfig(), sequence(4000)
	pool := newIntake(stockMempool(config))
	var peers sync.WaitGroup
	for range 8 {
		peers.Go(func() {
			for _, tx := range txs {
				_ = pool.CheckTx(tx, nil, mempool.TxInfo{})
			}
		})
	}
	peers.Wait()
	require.True(t, slices.EqualFunc(txs, pool.ReapMaxTxs(-1), func(a, b cmttypes.Tx) bool { return a.Key() == b.Key() }))
}

func TestAValidatorMayLeaveOnceWhatItHeldIsGone(t *testing.T) {
	pool, txs := stockMempool(cmtconfig.DefaultMempoolConfig()), sequence(2)
	var leaving departure
	require.False(t, leaving.update(false, pool))

	require.NoError(t, pool.CheckTx(txs[0], nil, mempool.TxInfo{}))
	require.False(t, leaving.update(true, pool))
	require.NoError(t, pool.CheckTx(txs[1], nil, mempool.TxInfo{}))
	require.False(t, leaving.update(true, pool))

	require.NoError(t, pool.RemoveTxByKey(txs[0].Key()))
	require.True(t, leaving.update(true, pool), "a busy chain's mempool is never empty")
	require.False(t, leaving.update(false, pool), "a new plan wants it back")
}
