package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"cosmossdk.io/log"
	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/tip"
)

const checkTime = 10 * time.Millisecond

// slowApp admits all but what is forged, as a node does that is short of cores.
type slowApp struct{ abci.BaseApplication }

func (slowApp) CheckTx(_ context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if time.Sleep(checkTime); bytes.HasPrefix(req.Tx, []byte("forged")) {
		return &abci.ResponseCheckTx{Code: 4}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

// crowded is a standard node's mempool with many clients, and no peers.
type crowded struct {
	*stockMempool
	clients sync.WaitGroup
}

func newCrowded(size int) *crowded {
	config := cmtconfig.TestMempoolConfig()
	config.Size = size
	admitted := newAdmissions(slowApp{})
	admitted.open(func() tip.Block { return tip.Block{Height: 1} })
	app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, admitted), proxy.NopMetrics())
	host := seam.Host{AdmitTx: func() error { return nil }, BlockIsOverdue: func() bool { return false }, LastBlock: admitted.lastBlock}
	host.VetCode = func(fair.Client, cmttypes.Tx, *abci.ResponseCheckTx) error { return nil }
	return &crowded{stockMempool: &stockMempool{Mempool: mempool.NewCListMempool(config, app, 0), host: host, admissionQueue: newAdmissionQueue(), admitted: admitted, carrier: carrier{unpacked: true}}}
}

// request serves a batch as CometBFT's RPC does, and returns what got a yes.
func (c *crowded) request(txs ...string) (accepted []string) {
	for _, tx := range txs {
		_ = c.CheckTx(cmttypes.Tx(tx), func(verdict *abci.ResponseCheckTx) {
			if verdict.IsOK() {
				accepted = append(accepted, tx)
			}
		}, mempool.TxInfo{})
	}
	return accepted
}

// keepOn does something on so many connections, again and again, until stop is called.
func (c *crowded) keepOn(connections int, do func()) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	for range connections {
		c.clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				do()
			}
		})
	}
	return stop
}

func numbered(name string, n int) (txs []string) {
	for i := range n {
		txs = append(txs, fmt.Sprint(name, i))
	}
	return txs
}

func TestNoYesIsGivenOnceTheNodeHasBegunToHandOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, accepted := newCrowded(1000), make([][]string, 4)
		for i := range accepted {
			c.clients.Go(func() { accepted[i] = c.request(numbered(fmt.Sprint(i, "-"), 20)...) })
		}
		time.Sleep(10*checkTime + checkTime/2)
		owed := c.Size()
		c.HandOn()
		c.clients.Wait()
		require.Len(t, slices.Concat(accepted...), owed)
		require.Equal(t, owed+1, c.Size(), "only the check that had begun went on")
	})
}

func TestOneLateBlockDoesNotEndTheHandingOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(10)
		require.NotEmpty(t, c.request("payment"))
		c.gossips, c.host.BlockIsOverdue = true, func() bool { return true }
		c.host.LastBlock = func() tip.Block { return tip.Block{Height: -1} } // at which nothing is sent, for it has no switch
		began := time.Now()
		c.HandOn()
		require.Greater(t, time.Since(began), 4*time.Second, "a second round would have brought a block")
	})
}

// stopWhileBlocksCome returns how long a node stays for a payment that none of the blocks takes, which come for so long.
func stopWhileBlocksCome(t *testing.T, released bool, blocksFor time.Duration) (stayed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(10)
		c.Drained(released)
		require.NotEmpty(t, c.request("payment"))
		began, ended := time.Now(), make(chan error)
		n := &node{Home: &home.Home{Log: log.NewNopLogger(), StillParting: make(chan struct{}, 1)}}
		c.gossips, c.stillParting = true, n.StillParting
		c.host.LastBlock = func() tip.Block {
			return tip.Block{Height: -1, Committed: began.Add(min(time.Since(began), blocksFor).Truncate(5 * time.Second))}
		}
		go func() { c.HandOn(); close(ended) }()
		n.awaitStop(ended)
		stayed = time.Since(began)
		require.NoError(t, <-ended)
	})
	return stayed
}

func TestANodeThatMayLeaveHandsOnForAsLongAsBlocksCome(t *testing.T) {
	require.Equal(t, 20*time.Second+partingTimeout, stopWhileBlocksCome(t, true, 20*time.Second))
	require.Equal(t, longestParting, stopWhileBlocksCome(t, true, time.Hour))
	require.Equal(t, partingTimeout, stopWhileBlocksCome(t, false, time.Hour), "a validator that is needed must get back soon")
}

func TestANodeThatMayLeaveTakesNoYesAwayInAStall(t *testing.T) {
	if knownbug.Open(t, "V46") {
		return
	}
	require.Greater(t, stopWhileBlocksCome(t, true, 0), 30*time.Second, "the block that made room at its peers would have come then")
}

// haltedApp refuses every block, as the SDK does from an upgrade's height or halt-height on.
type haltedApp struct{ slowApp }

func (haltedApp) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return nil, errors.New("upgrade needed")
}

func TestANodeThatHasHaltedForAnUpgradeWaitsForNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(10)
		require.NotEmpty(t, c.request("payment"))
		c.gossips, c.admitted.Application = true, haltedApp{}
		c.host.LastBlock = func() tip.Block { return tip.Block{Height: -1} }
		_, err := c.admitted.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{})
		require.Error(t, err)
		began := time.Now()
		c.HandOn()
		require.Less(t, time.Since(began), time.Second)
	})
}

func TestForgedPaymentsKeepNobodyFromAMempoolThatHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(100)
		c.request(numbered("earlier", 100)...)
		stop := c.keepOn(20, func() { c.request(numbered("forged", 100)...) })
		time.Sleep(5 * time.Second)
		for _, tx := range c.ReapMaxTxs(30) {
			require.NoError(t, c.RemoveTxByKey(tx.Key()))
		}
		time.Sleep(5 * time.Second)
		accepted := c.request("payment")
		stop()
		c.clients.Wait()
		require.NotEmpty(t, accepted)
	})
}

func TestJunkBehindSlowQueriesHoldsUpNoWallet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const simulation = 500 * time.Millisecond
		c := newCrowded(1000)
		stopQueries := c.keepOn(3, func() {
			defer c.admissionQueue.query()()
			time.Sleep(simulation)
		})
		stopJunk := c.keepOn(1, func() { c.request(numbered("forged", 100)...) })
		time.Sleep(5 * time.Second)
		began := time.Now()
		accepted := c.request("payment")
		waited := time.Since(began)
		stopQueries()
		stopJunk()
		c.clients.Wait()
		require.NotEmpty(t, accepted)
		require.Less(t, waited, 3*simulation)
	})
}

// By gRPC and REST "full" is a code, and so final.
func TestAFullMempoolSaysWhatItHoldsAlready(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(2)
		c.request("first", "second")
		require.ErrorIs(t, c.CheckTx([]byte("second"), nil, mempool.TxInfo{}), mempool.ErrTxInCache)
		require.NoError(t, c.RemoveTxByKey(cmttypes.Tx("second").Key()))
		c.request("third")
		require.ErrorContains(t, c.CheckTx([]byte("second"), nil, mempool.TxInfo{}), "mempool is full")
	})
}

func TestAStandardNodeGivesNoCodeToAPaymentWhileItsCopyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, err := (&txtypes.TxRaw{BodyBytes: []byte("payment"), Signatures: [][]byte{[]byte("signature")}}).Marshal()
		require.NoError(t, err)
		b, copied := newBesieged(t), append([]byte{0x0a, 0}, original...)
		host := newCrowded(1).host
		b.host.AdmitTx, b.host.BlockIsOverdue, b.host.VetCode, b.carrier.unpacked = host.AdmitTx, host.BlockIsOverdue, host.VetCode, true
		b.hear(b.meet(), copied)
		b.app.refuses.Store(true)
		require.ErrorIs(t, b.CheckTx(original, nil, mempool.TxInfo{}), copies.ErrCopied)
		b.fail(t, 2, copied)
		require.NoError(t, b.CheckTx(original, nil, mempool.TxInfo{}), "the code is its own now")
	})
}

// Fast validators would never take it, and its account's next would wait behind it.
func TestAStandardNodeGivesNoYesToAPaddedEnvelope(t *testing.T) {
	original, err := (&txtypes.TxRaw{BodyBytes: []byte("payment"), Signatures: [][]byte{[]byte("signature")}}).Marshal()
	require.NoError(t, err)
	c := newCrowded(2)
	require.ErrorContains(t, c.CheckTx(append([]byte{0x0a, 0}, original...), nil, mempool.TxInfo{}), "envelope")
	require.Len(t, c.request(string(original)), 1)
}
