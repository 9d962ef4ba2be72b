package main

import (
	"context"
	"errors"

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
	ethtypes "github.com/ethereum/go-ethereum/core/types"

	"example.org/changeover/node"
)

const mempoolType = "flood" // in config.toml

// evmMempool refuses a transaction that comes ahead of its nonce, and keeps it. Once the gap is filled it promotes it, and only then can peers be sent it.
type evmMempool struct {
	*mempool.ExperimentalEVMMempool
	promoted chan []*ethtypes.Transaction
}

// promotionsKept is more than the pool has transactions by default.
const promotionsKept = 1 << 14

// announce never waits, since CheckTx may be its caller.
func (m *evmMempool) announce(txs []*ethtypes.Transaction) error {
	select {
	case m.promoted <- txs:
		return nil
	default:
		return errors.New("too many transactions wait to be sent")
	}
}

// offerPromoted is for changeover. It gives the node's mempool what has become pending, until ctx ends.
func (a *app) offerPromoted(ctx context.Context, running node.Running) {
	for {
		select {
		case <-ctx.Done():
			return
		case txs := <-a.mempool.promoted:
			for _, tx := range txs {
				if wrapped, err := wrap(a.TxConfig, tx); err == nil && a.pool.Has(tx.Hash()) {
					_ = running.Offer(wrapped) // a block may have taken it since
				}
			}
		}
	}
}

func (a *app) wireMempool(settings servertypes.AppOptions) {
	logger := a.Logger()
	a.pool = &ethPool{config: a.TxConfig, limits: evmconfig.GetLegacyPoolConfig(settings, logger)}
	a.mempool = &evmMempool{promoted: make(chan []*ethtypes.Transaction, promotionsKept)}
	pool := mempool.NewExperimentalEVMMempool(a.CreateQueryContext, logger, a.evm, a.feeMarket, a.TxConfig, client.Context{}, &mempool.EVMMempoolConfig{
		AnteHandler: a.AnteHandler(), LegacyPoolConfig: a.pool.limits,
		BlockGasLimit: evmconfig.GetBlockGasLimit(settings, logger), MinTip: evmconfig.GetMinTip(settings, logger),
		// For changeover: the default is a broadcast, which would wait for a block while CheckTx waits for it.
		BroadCastTxFn: a.mempool.announce,
	}, 0)
	a.mempool.ExperimentalEVMMempool, a.pool.TxPool = pool, pool.GetTxPool()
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
		case req.Type == abci.CheckTxType_Recheck && !p.Has(msg.Hash()):
			return verdictOf(errNotInPool), nil
		}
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

// committingClient is for changeover: the JSON-RPC server gives a hash as soon as its broadcast returns, even if the nonce is out of turn.
type committingClient struct {
	rpcclient.Client
	sender sender
}

func (c committingClient) BroadcastTxSync(ctx context.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	msg := c.sender.app.pool.unwrap(tx)
	if msg == nil {
		return c.Client.BroadcastTxSync(ctx, tx)
	}
	return &coretypes.ResultBroadcastTx{Hash: tx.Hash()}, c.sender.send(ctx, msg, func() error {
		if err := c.sender.node.Offer(tx); !isOutOfTurn(err) { // which the server would take for a yes
			return err
		}
		return nil
	})
}

// forJSONRPC returns the pool and the client as that server is to use them.
func (a *app) forJSONRPC(ctx context.Context, sender sender, clientCtx client.Context) (*mempool.ExperimentalEVMMempool, client.Context) {
	if state, err := a.latestState(); err == nil { // or else genesis sets the EVM's globals, which the server needs before any block
		_, _ = a.modules.Modules["evm"].(vm.AppModule).PreBlock(state) // which does only that, and never fails
	}
	go a.offerPromoted(ctx, sender.node)
	return a.mempool.ExperimentalEVMMempool, clientCtx.WithClient(committingClient{clientCtx.Client.(rpcclient.Client), sender})
}
