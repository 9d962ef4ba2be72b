//go:build ignore

package main

import (
	"context"

	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkmempool "github.com/cosmos/cosmos-sdk/types/mempool"
	"github.com/cosmos/evm/mempool"
	evmserver "github.com/cosmos/evm/server"

	"example.org/changeover/node"
)

const mempoolType = "app" // in config.toml

type evmMempool = mempool.Mempool

// wireMempool has nothing for changeover. The node sees the handler of ReapTxs, and carries heartbeats beside this mempool.
func (a *app) wireMempool(settings servertypes.AppOptions) {
	logger, ante := a.Logger(), a.AnteHandler()
	rechecker := func() *mempool.TxRechecker { return mempool.NewTxRechecker(ante, mempool.NewTxEncoder(a.TxConfig)) }
	a.mempool = mempool.NewMempool(a.CreateQueryContext, logger, a.evm, a.feeMarket, a.TxConfig,
		rechecker(), rechecker(), evmserver.ResolveMempoolConfig(ante, settings, logger), 0)
	proposals := baseapp.NewDefaultProposalHandler(a.mempool, a)
	proposals.SetSignerExtractionAdapter(mempool.NewEthSignerExtractionAdapter(sdkmempool.NewDefaultSignerExtractionAdapter()))
	a.SetPrepareProposal(proposals.PrepareProposalHandler())
	a.SetCheckTxHandler(a.mempool.NewCheckTxHandler(a.TxDecode, evmserver.GetMempoolCheckTxTimeout(settings, logger)))
	a.SetInsertTxHandler(a.mempool.NewInsertTxHandler(a.TxDecode))
	a.SetReapTxsHandler(a.mempool.NewReapTxsHandler())
	a.SetMempool(a.mempool)
}

// keepingMempool is for changeover: the JSON-RPC server makes no broadcast, and what it accepts must outlive this node.
type keepingMempool struct {
	*evmMempool
	encode  sdk.TxEncoder
	running node.Running
}

func (m keepingMempool) Insert(ctx context.Context, tx sdk.Tx) error {
	encoded, err := m.encode(tx)
	if err != nil {
		return err
	}
	if err := m.evmMempool.Insert(ctx, tx); err != nil {
		return err
	}
	return m.running.Keep(ctx, encoded)
}

// startMempool returns the pool and the client as the JSON-RPC server is to use them.
func (a *app) startMempool(_ context.Context, running node.Running, clientCtx client.Context) (keepingMempool, client.Context) {
	return keepingMempool{a.mempool, a.TxConfig.TxEncoder(), running}, clientCtx
}
