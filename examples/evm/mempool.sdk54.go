//go:build ignore

package main

import (
	"context"

	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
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

// startMempool returns the pool as the JSON-RPC server wants it.
func (a *app) startMempool(context.Context, node.Running) *evmMempool { return a.mempool }
