package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	rpctypes "github.com/cosmos/evm/rpc/types"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
)

// This file is for changeover. cosmos/evm answers null whenever the node refuses it, and to a wallet that says that
// there is no such transaction or block. These methods stand before its own, and let a null pass only if it is true.

// longestDoubt is how long a call waits for a node that is catching up, since ethers gives up at an error. It is within the server's usual timeout.
const longestDoubt = 15 * time.Second

// nulls is a service of the JSON-RPC server, and so is each of its exported methods.
type nulls struct {
	node     rpcclient.Client
	accounts authtypes.QueryClient
	pool     *ethPool
	// pendingAt returns a height below which no block has a transaction, if the node has found that valid.
	pendingAt func(common.Hash) (int64, bool)
	// awaitBlocks is [node.Running.AwaitBlocks].
	awaitBlocks func(context.Context) error
	stock       *ethrpc.Client
	gas         *cumulativeGas
}

// GetTransactionByHash looks in the pool too. cosmos/evm looks only at the first page of the node's mempool.
func (n nulls) GetTransactionByHash(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	waiting := n.pool.Get(hash) // first, since a block may take it during the call
	switch answer, err := n.ask(ctx, n.tx(hash), "eth_getTransactionByHash", hash); {
	case err != nil || string(answer) != "null":
		return answer, err
	case waiting != nil:
		return json.Marshal(rpctypes.NewRPCPendingTransaction(waiting, nil, vmtypes.GetEthChainConfig()))
	}
	return n.afterThePool(ctx, hash)
}

// afterThePool is for what neither the pool nor a search has. If the pool had it, it may be in a block that is yet to be vouched for.
func (n nulls) afterThePool(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	if _, seen := n.pendingAt(hash); !seen {
		return json.RawMessage("null"), nil
	}
	brief, cancel := context.WithTimeout(ctx, longestDoubt)
	defer cancel()
	if n.awaitBlocks(brief) != nil {
		return nil, errors.New("catching up: the transaction may be in a block that this node does not serve yet")
	}
	return n.ask(ctx, n.tx(hash), "eth_getTransactionByHash", hash)
}

func (n nulls) GetTransactionLogs(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	return n.ask(ctx, n.tx(hash), "eth_getTransactionLogs", hash)
}

func (n nulls) GetBlockByNumber(ctx context.Context, number json.RawMessage, full bool) (json.RawMessage, error) {
	return n.ask(ctx, n.blockAt(number), "eth_getBlockByNumber", number, full)
}

func (n nulls) GetHeaderByNumber(ctx context.Context, number json.RawMessage) (json.RawMessage, error) {
	return n.ask(ctx, n.blockAt(number), "eth_getHeaderByNumber", number)
}

func (n nulls) GetBlockTransactionCountByNumber(ctx context.Context, number json.RawMessage) (json.RawMessage, error) {
	return n.ask(ctx, n.blockAt(number), "eth_getBlockTransactionCountByNumber", number)
}

func (n nulls) GetTransactionByBlockNumberAndIndex(ctx context.Context, number json.RawMessage, index hexutil.Uint) (json.RawMessage, error) {
	return n.ask(ctx, n.blockAt(number), "eth_getTransactionByBlockNumberAndIndex", number, index)
}

func (n nulls) GetBlockByHash(ctx context.Context, hash common.Hash, full bool) (json.RawMessage, error) {
	return n.ask(ctx, n.block(hash), "eth_getBlockByHash", hash, full)
}

func (n nulls) GetHeaderByHash(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	return n.ask(ctx, n.block(hash), "eth_getHeaderByHash", hash)
}

func (n nulls) GetBlockTransactionCountByHash(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	return n.ask(ctx, n.block(hash), "eth_getBlockTransactionCountByHash", hash)
}

func (n nulls) GetTransactionByBlockHashAndIndex(ctx context.Context, hash common.Hash, index hexutil.Uint) (json.RawMessage, error) {
	return n.ask(ctx, n.block(hash), "eth_getTransactionByBlockHashAndIndex", hash, index)
}

// FeeHistory has no true null.
func (n nulls) FeeHistory(ctx context.Context, count, last json.RawMessage, percentiles []float64) (answer json.RawMessage, err error) {
	if err = n.stock.CallContext(ctx, &answer, "eth_feeHistory", count, last, percentiles); err == nil && string(answer) == "null" {
		return nil, errors.New("this node cannot serve one of those blocks, or its results")
	}
	return answer, err
}

// A probe reports whether the chain has something. It fails if the node cannot tell, or cannot serve it.
type probe func(context.Context) (exists bool, _ error)

// ask probes only after a null. If the thing exists it asks again, and then a null is cosmos/evm's own, as for a transaction with no logs.
func (n nulls) ask(ctx context.Context, probe probe, method string, args ...any) (json.RawMessage, error) {
	for deadline, existed := time.Now().Add(longestDoubt), false; ; {
		var answer json.RawMessage
		if err := n.stock.CallContext(ctx, &answer, method, args...); err != nil || string(answer) != "null" {
			return answer, err
		}
		exists, err := probe(ctx)
		for ; says(err, "catching up") && ctx.Err() == nil && time.Now().Before(deadline); exists, err = probe(ctx) {
			existed = false
			time.Sleep(time.Second / 4)
		}
		if err != nil || !exists || existed {
			return answer, err
		}
		existed = true
	}
}

// says goes by the words that node/internal/api/README.md lists.
func says(err error, words string) bool { return err != nil && strings.Contains(err.Error(), words) }

func (n nulls) tx(hash common.Hash) probe {
	n.pendingAt(hash) // now too, since it may leave the pool during the call
	return func(ctx context.Context) (bool, error) {
		height, err := n.heightOf(ctx, hash)
		if err != nil || height == 0 {
			return false, err
		}
		_, err = n.node.BlockResults(ctx, &height)
		return true, err
	}
}

// heightOf returns 0 if no block has the transaction. It needs no old blocks for one that the node has seen pending.
// So a wallet can wait for its own on a node that has joined.
func (n nulls) heightOf(ctx context.Context, hash common.Hash) (int64, error) {
	query := fmt.Sprintf("%s.%s='%s'", vmtypes.TypeMsgEthereumTx, vmtypes.AttributeKeyEthereumTxHash, hash.Hex())
	found, err := n.node.TxSearch(ctx, query, false, nil, nil, "")
	if since, seen := n.pendingAt(hash); seen && says(err, "blocks below") {
		found, err = n.node.TxSearch(ctx, fmt.Sprintf("%s AND tx.height>=%d", query, since), false, nil, nil, "")
	}
	if err != nil || len(found.Txs) == 0 {
		return 0, err
	}
	return found.Txs[0].Height, nil
}

func (n nulls) blockAt(named json.RawMessage) probe {
	return func(ctx context.Context) (bool, error) {
		var number rpctypes.BlockNumber
		status, err := n.node.Status(ctx)
		if err = errors.Join(err, json.Unmarshal(named, &number)); err != nil {
			return false, err
		}
		height, chain := int64(number), status.SyncInfo
		switch {
		case number == rpctypes.EthEarliestBlockNumber:
			height = chain.EarliestBlockHeight
		case number == 0:
			height = 1
		case chain.CatchingUp && (height < 0 || height > chain.LatestBlockHeight):
			return false, fmt.Errorf("catching up: this node is at height %d, and the chain may be further on", chain.LatestBlockHeight)
		case height > chain.LatestBlockHeight:
			return false, nil
		case height < 0: // "latest", and its like
			height = chain.LatestBlockHeight
		}
		_, err = n.node.BlockResults(ctx, &height)
		return true, err
	}
}

func (n nulls) block(hash common.Hash) probe {
	return func(ctx context.Context) (bool, error) {
		found, err := n.node.HeaderByHash(ctx, hash.Bytes())
		if err != nil || found.Header == nil {
			return false, err
		}
		_, err = n.node.BlockResults(ctx, &found.Header.Height)
		return true, err
	}
}
