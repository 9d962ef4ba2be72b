//go:build ignore

package main

import (
	"cmp"
	"context"
	"errors"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	sdkmempool "github.com/cosmos/cosmos-sdk/types/mempool"
	"github.com/cosmos/evm/mempool"
	"github.com/cosmos/evm/mempool/txpool"
	evmserver "github.com/cosmos/evm/server"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
)

const mempoolType = "app" // in config.toml

type evmMempool = mempool.Mempool

// wireMempool is as on any chain, but for CheckTx. The node sees the handler of ReapTxs, and carries heartbeats beside this mempool.
func (a *app) wireMempool(settings servertypes.AppOptions) {
	logger, ante := a.Logger(), a.AnteHandler()
	rechecker := func() *mempool.TxRechecker { return mempool.NewTxRechecker(ante, mempool.NewTxEncoder(a.TxConfig)) }
	config := evmserver.ResolveMempoolConfig(ante, settings, logger)
	a.mempool = mempool.NewMempool(a.CreateQueryContext, logger, a.evm, a.feeMarket, a.TxConfig, rechecker(), rechecker(), config, 0)
	a.pool = &ethPool{TxPool: a.mempool.GetTxPool(), config: a.TxConfig, limits: config.LegacyPoolConfig}
	proposals := baseapp.NewDefaultProposalHandler(a.mempool, a)
	proposals.SetSignerExtractionAdapter(mempool.NewEthSignerExtractionAdapter(sdkmempool.NewDefaultSignerExtractionAdapter()))
	a.SetPrepareProposal(proposals.PrepareProposalHandler())
	a.SetCheckTxHandler(a.pool.checkTx(a.mempool.NewCheckTxHandler(a.TxDecode, evmserver.GetMempoolCheckTxTimeout(settings, logger))))
	a.SetInsertTxHandler(a.mempool.NewInsertTxHandler(a.TxDecode))
	a.SetReapTxsHandler(a.mempool.NewReapTxsHandler())
	a.SetMempool(a.mempool)
}

// checkTx is for changeover. cosmos/evm's handler says yes before the pool has judged a transaction, and no to one that is pending already.
func (p *ethPool) checkTx(stock sdk.CheckTxHandler) sdk.CheckTxHandler {
	return func(run sdk.RunTx, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
		if msg := p.unwrap(req.Tx); msg != nil {
			return verdictOf(p.admit(msg, req.Tx)), nil
		}
		return stock(run, req)
	}
}

// RecheckTx is for changeover: the node asks after each block whether a transaction still waits.
func (a *app) RecheckTx(tx []byte) *abci.ResponseCheckTx {
	if msg := a.pool.unwrap(tx); msg != nil {
		return verdictOf(a.pool.standing(msg.Hash()))
	}
	return nil
}

// admit says yes to a nonce that is ahead only as it is queued.
func (p *ethPool) admit(msg *vmtypes.MsgEthereumTx, encoded []byte) error {
	switch {
	case !p.started():
		return errPoolStarting
	case p.hasAs(msg.Hash(), encoded):
		return p.unlessFull(p.standing(msg.Hash()))
	case !p.hasRoomFor(msg):
		return p.unlessFull(mempool.ErrNonceGap)
	}
	err := p.Add([]*ethtypes.Transaction{msg.AsTransaction()}, true)[0]
	if err == nil && !p.Has(msg.Hash()) || errors.Is(err, txpool.ErrUnderpriced) {
		return p.unlessFull(cmp.Or(err, errNotInPool))
	}
	return err
}

// unlessFull blames the pool for a refusal, if that may have dropped a valid transaction, or one before it.
func (p *ethPool) unlessFull(refusal error) error {
	if refusal == nil {
		return nil
	}
	if pending, _ := p.Stats(); uint64(pending) >= p.limits.GlobalSlots {
		return sdkerrors.ErrMempoolIsFull
	}
	return refusal
}

// hasRoomFor is false if a nonce is ahead, and the pool would check all that the account has queued, only to drop something.
func (p *ethPool) hasRoomFor(msg *vmtypes.MsgEthereumTx) bool {
	gap := p.gapBefore(msg)
	if gap == 0 || gap > p.limits.AccountQueue {
		return gap == 0
	}
	_, queued := p.Stats()
	return uint64(queued) < p.limits.GlobalQueue
}

// committingMempool is for changeover: the JSON-RPC server makes no broadcast, and gives a hash as soon as Insert returns.
type committingMempool struct {
	*evmMempool
	sender sender
}

func (m committingMempool) Insert(ctx context.Context, tx sdk.Tx) error {
	msg := tx.GetMsgs()[0].(*vmtypes.MsgEthereumTx) // the server inserts nothing else
	return m.sender.send(ctx, msg, func() error { return m.evmMempool.Insert(ctx, tx) })
}

// forJSONRPC returns the pool and the client as that server is to use them.
func (a *app) forJSONRPC(_ context.Context, sender sender, clientCtx client.Context) (committingMempool, client.Context) {
	return committingMempool{a.mempool, sender}, clientCtx
}
