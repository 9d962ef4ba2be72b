package main

import (
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/cosmos/evm/mempool"
	evmrpc "github.com/cosmos/evm/rpc"
	"github.com/cosmos/evm/rpc/stream"
	rpctypes "github.com/cosmos/evm/rpc/types"
	evmtypes "github.com/cosmos/evm/server/types"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
)

// expectedFailure is the log of a failed transaction that cosmos/evm does not pass over.
const expectedFailure = rpctypes.ExceedBlockGasLimitError

func (c *checkedAPIs) namespace(
	serverCtx *server.Context, clientCtx client.Context, events *stream.RPCStream, unprotected bool, indexer evmtypes.EVMTxIndexer, pool *mempool.ExperimentalEVMMempool,
) []ethrpc.API {
	return c.before(events, evmrpc.GetRPCAPIs(serverCtx, clientCtx, events, unprotected, indexer, c.namespaces, pool))
}
