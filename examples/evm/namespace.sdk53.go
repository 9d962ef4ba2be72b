package main

import (
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/cosmos/evm/mempool"
	evmrpc "github.com/cosmos/evm/rpc"
	"github.com/cosmos/evm/rpc/stream"
	evmtypes "github.com/cosmos/evm/server/types"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
)

func (n nulls) namespace(
	serverCtx *server.Context, clientCtx client.Context, events *stream.RPCStream, unprotected bool, indexer evmtypes.EVMTxIndexer, pool *mempool.ExperimentalEVMMempool,
) []ethrpc.API {
	return n.before(evmrpc.GetRPCAPIs(serverCtx, clientCtx, events, unprotected, indexer, []string{evmrpc.EthNamespace}, pool))
}
