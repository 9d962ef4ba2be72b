package node

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/seam"
)

const checkTime = 10 * time.Millisecond

// slowApp admits everything, as a node does that is short of cores.
type slowApp struct {
	abci.BaseApplication
	checked []string
}

func (a *slowApp) CheckTx(_ context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	time.Sleep(checkTime)
	a.checked = append(a.checked, string(req.Tx))
	return &abci.ResponseCheckTx{}, nil
}

// crowded is a standard node's mempool with more clients than it can serve.
type crowded struct {
	*stockMempool
	app     slowApp
	clients sync.WaitGroup
}

func newCrowded(size int) *crowded {
	c, config := &crowded{}, cmtconfig.TestConfig()
	config.Mempool.Size, config.RPC.MaxRequestBatchSize = size, 100
	admitted := newAdmissions(&c.app)
	admitted.lastBlock = func() seam.Block { return seam.Block{Height: 1} }
	app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, admitted), proxy.NopMetrics())
	host := seam.Host{AdmitTx: func() error { return nil }, Waiters: rpc.NewWaiters(0)}
	c.stockMempool = &stockMempool{
		Mempool: mempool.NewCListMempool(config.Mempool, app, 0), host: host,
		admissionQueue: newAdmissionQueue(), doors: newDoors(config, admitted.has), admitted: admitted,
	}
	return c
}

func (c *crowded) request(ctx context.Context, txs ...string) []rpctypes.RPCResponse {
	var calls []rpctypes.RPCRequest
	for i, tx := range txs {
		params, _ := json.Marshal([][]byte{[]byte(tx)})
		calls = append(calls, rpctypes.NewRPCRequest(rpctypes.JSONRPCIntID(i), "broadcast_tx_sync", params))
	}
	return c.answerBroadcasts(ctx, calls)
}

// send returns once the request is being served, or waits.
func (c *crowded) send(ctx context.Context, txs ...string) {
	c.clients.Go(func() { c.request(ctx, txs...) })
	synctest.Wait()
}

// sendEach is for as many clients.
func (c *crowded) sendEach(ctx context.Context, txs []string) {
	for _, tx := range txs {
		c.send(ctx, tx)
	}
}

func numbered(name string, n int) (txs []string) {
	for i := range n {
		txs = append(txs, fmt.Sprint(name, i))
	}
	return txs
}

func TestABusyAccountsBatchKeepsItsPlaceAheadOfLaterClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, batch, later := newCrowded(120), numbered("busy", 100), numbered("idle", 200)
		c.send(t.Context(), batch...)
		c.sendEach(t.Context(), later)
		c.clients.Wait()
		require.Equal(t, slices.Concat(batch, later[:20]), c.app.checked, "the room goes to those who asked first")
	})
}

func TestARelayDoesNotWaitForACrowdOfWallets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(1000)
		c.sendEach(t.Context(), numbered("payment", 200))
		began := time.Now()
		answer := c.request(t.Context(), "/ibc.core.channel.v1.MsgRecvPacket")[0]
		waited := time.Since(began)
		c.clients.Wait()
		require.Nil(t, answer.Error)
		require.LessOrEqual(t, waited, 2*checkTime)
	})
}

func TestAClientThatCannotBeServedInTimeIsToldSoAndNothingOfItsIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(5000)
		for i := range 15 {
			c.send(t.Context(), numbered(fmt.Sprint(i, "-"), 90)...) // so that no turn ends just as the wait does
		}
		began := time.Now()
		answer := c.request(t.Context(), "late")[0]
		waited := time.Since(began)
		c.clients.Wait()
		require.Less(t, waited, 10*time.Second)
		require.ErrorContains(t, answer.Error, ErrCatchingUp.Error())
		require.NotContains(t, c.app.checked, "late")
	})
}

func TestNothingIsCheckedForAClientThatHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(1000)
		connected, hangUp := context.WithCancel(t.Context())
		c.send(connected, "first", "second")
		c.send(connected, "third")
		hangUp()
		c.clients.Wait()
		require.Equal(t, []string{"first"}, c.app.checked)
	})
}

// payments are an account's, from one sequence number to just before another.
func payments(t *testing.T, account string, from, to uint64) (txs []string) {
	for sequence := from; sequence < to; sequence++ {
		auth, err := (&txtypes.AuthInfo{SignerInfos: []*txtypes.SignerInfo{{PublicKey: &codectypes.Any{Value: []byte(account)}, Sequence: sequence}}}).Marshal()
		require.NoError(t, err)
		tx, err := (&txtypes.TxRaw{AuthInfoBytes: auth}).Marshal()
		require.NoError(t, err)
		txs = append(txs, string(tx))
	}
	return txs
}

func (c *crowded) requireRefused(t *testing.T, txs ...string) {
	began := time.Now()
	require.ErrorContains(t, c.request(t.Context(), txs...)[0].Error, "mempool is full")
	require.Less(t, time.Since(began), 5*time.Second)
}

// makeRoom is a block that takes the oldest transactions. It returns those that have come in their place.
func (c *crowded) makeRoom(t *testing.T, n int) (admitted []string) {
	for _, tx := range c.ReapMaxTxs(n)[:n] {
		require.NoError(t, c.RemoveTxByKey(tx.Key()))
	}
	stayed := c.Size()
	c.clients.Wait()
	for _, tx := range c.ReapMaxTxs(-1)[stayed:] {
		admitted = append(admitted, string(tx))
	}
	return admitted
}

func newFull(t *testing.T) *crowded {
	c := newCrowded(500)
	c.request(t.Context(), numbered("earlier", 500)...)
	return c
}

func TestRoomInAFullMempoolGoesToTheAccountThatHasAskedForLongest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, newcomers := newFull(t), numbered("newcomer", 50)
		c.requireRefused(t, payments(t, "unlucky", 0, 1)...)
		c.sendEach(t.Context(), newcomers)
		c.send(t.Context(), payments(t, "unlucky", 0, 2)...)
		require.Equal(t, slices.Concat(newcomers[:1], payments(t, "unlucky", 0, 2)), c.makeRoom(t, 3), "only one that had been called already stays ahead")

		c.sendEach(t.Context(), newcomers[1:])
		c.send(t.Context(), payments(t, "unlucky", 2, 3)...)
		require.Equal(t, newcomers[1:4], c.makeRoom(t, 3), "its ticket is spent")
	})
}

func TestAnAccountKeepsItsPlaceForMoreThanOneRequestHoldsButNotForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFull(t)
		c.requireRefused(t, payments(t, "busy", 0, 100)...)
		gotIn := func(from uint64) bool {
			newcomers, batch := numbered(fmt.Sprint("newcomer of ", from), 200), payments(t, "busy", from, from+100)
			c.sendEach(t.Context(), newcomers)
			c.send(t.Context(), batch...)
			return slices.Contains(c.makeRoom(t, 101), batch[99])
		}
		require.True(t, gotIn(0))
		require.True(t, gotIn(100))

		list, batch := newWaitingList(100, func(cmttypes.TxKey) bool { return false }), cmttypes.Txs{[]byte(payments(t, "flood", 0, 1)[0])}
		list.apply(fair.Client{}, batch).leave(0)
		time.Sleep(time.Second)
		first := list.apply(fair.Client{}, batch)
		require.Equal(t, time.Second, time.Since(first.since))
		first.leave(100)
		require.Zero(t, time.Since(list.apply(fair.Client{}, batch).since), "a hundred have worn its ticket out")
	})
}

func TestAFullMempoolSaysAtOnceWhatItHoldsAlready(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newFull(t), time.Now()
		require.ErrorContains(t, c.request(t.Context(), "earlier7")[0].Error, mempool.ErrTxInCache.Error())
		require.Zero(t, time.Since(began))
		answers := c.request(t.Context(), "earlier7", "new")
		require.ErrorContains(t, answers[0].Error, mempool.ErrTxInCache.Error())
		require.ErrorContains(t, answers[1].Error, "mempool is full")

		c.Flush()
		c.request(t.Context(), numbered("later", 500)...)
		c.requireRefused(t, "earlier7")
	})
}

func TestARelayDoesNotWaitBehindWalletsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const relay = "/ibc.core.channel.v1.MsgRecvPacket"
		c := newFull(t)
		c.sendEach(t.Context(), append(numbered("payment", 50), relay))
		require.Contains(t, c.makeRoom(t, 3), relay)
	})
}

func TestABusyWaitingListKeepsNobodyFromAMempoolWithPlentyOfRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(500)
		defer c.doors.wallets.list.apply(fair.Client{}, cmttypes.Txs{[]byte("junk")}).leave(0)
		require.Nil(t, c.request(t.Context(), "payment")[0].Error)
	})
}
