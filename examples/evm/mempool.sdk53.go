package main

import (
	"cmp"
	"context"
	"errors"
	"math/big"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkmempool "github.com/cosmos/cosmos-sdk/types/mempool"
	evmconfig "github.com/cosmos/evm/config"
	"github.com/cosmos/evm/mempool"
	"github.com/cosmos/evm/mempool/txpool"
	"github.com/cosmos/evm/x/vm"
	vmtypes "github.com/cosmos/evm/x/vm/types"

	"example.org/changeover/node"
)

const mempoolType = "flood" // in config.toml

// evmMempool refuses a transaction that comes ahead of its nonce, and keeps it. Once the gap is filled it promotes it, and only then can peers be sent it.
type evmMempool struct {
	*mempool.ExperimentalEVMMempool
}

func (a *app) wireMempool(settings servertypes.AppOptions) {
	logger := a.Logger()
	a.pool = newEthPool(a.TxConfig, evmconfig.GetLegacyPoolConfig(settings, logger))
	pool := mempool.NewExperimentalEVMMempool(a.CreateQueryContext, logger, a.evm, a.feeMarket, a.TxConfig, client.Context{}, &mempool.EVMMempoolConfig{
		AnteHandler: a.AnteHandler(), LegacyPoolConfig: a.pool.limits,
		BlockGasLimit: evmconfig.GetBlockGasLimit(settings, logger), MinTip: evmconfig.GetMinTip(settings, logger),
		// For changeover: the default is a broadcast, which would wait for a block while CheckTx waits for it.
		BroadCastTxFn: a.pool.announce,
	}, 0)
	a.mempool, a.pool.TxPool = &evmMempool{pool}, pool.GetTxPool()
	proposals := baseapp.NewDefaultProposalHandler(pool, a)
	proposals.SetSignerExtractionAdapter(mempool.NewEthSignerExtractionAdapter(sdkmempool.NewDefaultSignerExtractionAdapter()))
	a.SetPrepareProposal(proposals.PrepareProposalHandler())
	a.SetCheckTxHandler(a.pool.checkTx(mempool.NewCheckTxHandler(pool)))
	a.SetMempool(a.mempool)
}

// Insert lets a promoted transaction pass CheckTx, though the pool has it.
func (m *evmMempool) Insert(ctx context.Context, tx sdk.Tx) error {
	if err := m.ExperimentalEVMMempool.Insert(ctx, tx); !errors.Is(err, txpool.ErrAlreadyKnown) {
		return err
	}
	return nil
}

// checkTx is for changeover. cosmos/evm's handler goes by the order of arrival, so it keeps a transaction that has been replaced, and refuses the replacement.
func (p *ethPool) checkTx(stock sdk.CheckTxHandler) sdk.CheckTxHandler {
	return func(run sdk.RunTx, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
		msg := p.unwrap(req.Tx)
		switch {
		case msg == nil:
			return stock(run, req)
		case !p.started():
			return verdictOf(errPoolStarting), nil
		case (req.Type == abci.CheckTxType_Recheck || p.replaced.Contains(msg.Hash())) && !p.Has(msg.Hash()):
			return verdictOf(errNotInPool), nil
		}
		defer p.watchRival(msg)()
		res, err := stock(run, req)
		if err != nil || res.IsOK() {
			return res, err
		}
		refusal := errors.New(res.Log)
		if (isOutOfTurn(refusal) || says(refusal, txpool.ErrAlreadyKnown.Error())) && p.standing(msg.Hash()) == nil && p.hasAs(msg.Hash(), req.Tx) {
			return &abci.ResponseCheckTx{GasWanted: int64(msg.GetGas())}, nil
		}
		return res, nil
	}
}

// isOutOfTurn goes by the words, as the JSON-RPC server does.
func isOutOfTurn(err error) bool {
	return says(err, mempool.ErrNonceGap.Error()) || says(err, mempool.ErrNonceLow.Error())
}

// keepingClient is for changeover: the JSON-RPC server takes a nonce that is out of turn for a yes, so that transaction must outlive this node too.
type keepingClient struct {
	rpcclient.Client
	app     *app
	running node.Running
	// lowest is the least that a block has lately taken. Each validator has its own evm.min-tip.
	lowest atomic.Pointer[takenTip]
}

type takenTip struct {
	tip *big.Int
	at  time.Time
}

// tipTrustedFor is how long a block's taking a tip shows that others will.
const tipTrustedFor = 10 * time.Minute

func (c *keepingClient) blocksTake(tip *big.Int) bool {
	lowest := c.lowest.Load()
	return tip != nil && lowest != nil && time.Since(lowest.at) < tipTrustedFor && tip.Cmp(lowest.tip) >= 0
}

// tipOf is what a transaction offers over the base fee. It is nil if that is unknown, or no later block can run it.
func (a *app) tipOf(msg *vmtypes.MsgEthereumTx) *big.Int {
	state, err := a.latestState()
	if err != nil || msg.AsTransaction().Nonce() < a.evm.GetNonce(state, msg.GetSender()) {
		return nil
	}
	return a.tipAt(state, msg)
}

// BroadcastTxSync avoids a broadcast if it can. That waits for a block, and the server runs a batch's calls one by one.
func (c *keepingClient) BroadcastTxSync(ctx context.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	pool := c.app.pool
	msg := pool.unwrap(tx)
	if msg == nil {
		return c.Client.BroadcastTxSync(ctx, tx)
	}
	if err := pool.awaitStart(ctx); err != nil {
		return nil, err
	}
	tip := c.app.tipOf(msg)
	if c.blocksTake(tip) {
		if err := c.running.Offer(tx); err == nil || isOutOfTurn(err) {
			return &coretypes.ResultBroadcastTx{Hash: tx.Hash()}, pool.keep(ctx, c.running, msg, tx)
		}
	}
	result, err := c.Client.BroadcastTxSync(ctx, tx)
	if isOutOfTurn(err) {
		err = cmp.Or(pool.keep(ctx, c.running, msg, tx), err)
	} else if err == nil && result.Code == 0 && tip != nil && !c.blocksTake(tip) {
		c.lowest.Store(&takenTip{tip, time.Now()})
	}
	return result, err
}

// forJSONRPC returns the pool and the client as that server is to use them.
func (a *app) forJSONRPC(running node.Running, clientCtx client.Context) (*mempool.ExperimentalEVMMempool, client.Context) {
	if state, err := a.latestState(); err == nil { // or else genesis sets the EVM's globals, which the server needs before any block
		_, _ = a.modules.Modules["evm"].(vm.AppModule).PreBlock(state) // which does only that, and never fails
	}
	return a.mempool.ExperimentalEVMMempool, clientCtx.WithClient(&keepingClient{Client: clientCtx.Client.(rpcclient.Client), app: a, running: running})
}
