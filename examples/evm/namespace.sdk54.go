//go:build ignore

package main

import (
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	evmrpc "github.com/cosmos/evm/rpc"
	"github.com/cosmos/evm/rpc/backend"
	"github.com/cosmos/evm/rpc/stream"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
)

// expectedFailure is the log of a failed transaction that cosmos/evm does not pass over.
const expectedFailure = vmtypes.ExceedBlockGasLimitError

func (c *checkedAPIs) namespace(serverCtx *server.Context, clientCtx client.Context, events *stream.RPCStream, chain backend.BackendI) []ethrpc.API {
	return c.before(events, evmrpc.BuildRPCs(c.namespaces, serverCtx, clientCtx, events, chain))
}
