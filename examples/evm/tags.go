package main

import (
	"context"
	"encoding/json"

	rpctypes "github.com/cosmos/evm/rpc/types"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// This file is for changeover. These methods give cosmos/evm a block's number in place of a tag that it misreads.
// It takes "earliest" for the latest state, looks "latest" up twice for receipts, and takes any tag for a proof's height.

func (n nulls) GetBlockReceipts(ctx context.Context, block json.RawMessage) (json.RawMessage, error) {
	return n.askAt(ctx, n.numberAny, &block, "eth_getBlockReceipts", &block)
}

func (n nulls) GetProof(ctx context.Context, account, keys, block json.RawMessage) (json.RawMessage, error) {
	if names(&block, 0) { // which is the latest to this method, and block 1 to the others
		block = json.RawMessage(`"0x1"`)
	}
	return n.askAt(ctx, n.numberAny, &block, "eth_getProof", &account, &keys, &block)
}

func (n nulls) GetBalance(ctx context.Context, account, block json.RawMessage) (json.RawMessage, error) {
	return n.askAt(ctx, n.numberEarliest, &block, "eth_getBalance", &account, &block)
}

func (n nulls) GetCode(ctx context.Context, account, block json.RawMessage) (json.RawMessage, error) {
	return n.askAt(ctx, n.numberEarliest, &block, "eth_getCode", &account, &block)
}

func (n nulls) GetStorageAt(ctx context.Context, account, key, block json.RawMessage) (json.RawMessage, error) {
	return n.askAt(ctx, n.numberEarliest, &block, "eth_getStorageAt", &account, &key, &block)
}

func (n nulls) Call(ctx context.Context, call, block json.RawMessage, overrides *json.RawMessage) (json.RawMessage, error) {
	return n.askAt(ctx, n.numberEarliest, &block, "eth_call", &call, &block, overrides)
}

func (n nulls) CreateAccessList(ctx context.Context, call, block json.RawMessage, overrides *json.RawMessage) (json.RawMessage, error) {
	return n.askAt(ctx, n.numberEarliest, &block, "eth_createAccessList", &call, &block, overrides)
}

func (n nulls) EstimateGas(ctx context.Context, call json.RawMessage, block, overrides *json.RawMessage) (json.RawMessage, error) {
	return n.askAt(ctx, n.numberEarliest, block, "eth_estimateGas", &call, block, overrides)
}

// askAt has number rewrite block, which is one of args. An optional argument is nil if it was left out.
func (n nulls) askAt(
	ctx context.Context, number func(context.Context, *json.RawMessage) error, block *json.RawMessage, method string, args ...any,
) (answer json.RawMessage, err error) {
	for args[len(args)-1] == (*json.RawMessage)(nil) {
		args = args[:len(args)-1]
	}
	if err = number(ctx, block); err == nil {
		err = n.stock.CallContext(ctx, &answer, method, args...)
	}
	return answer, err
}

func (n nulls) numberAny(ctx context.Context, block *json.RawMessage) error {
	if names(block, rpctypes.EthLatestBlockNumber) || names(block, rpctypes.EthPendingBlockNumber) {
		return n.stock.CallContext(ctx, block, "eth_blockNumber")
	}
	return n.numberEarliest(ctx, block)
}

// numberEarliest goes by the first block that the node has, as eth_getBlockByNumber does.
func (n nulls) numberEarliest(ctx context.Context, block *json.RawMessage) error {
	if !names(block, rpctypes.EthEarliestBlockNumber) {
		return nil
	}
	status, err := n.node.Status(ctx)
	if err == nil {
		*block, err = json.Marshal(hexutil.Uint64(status.SyncInfo.EarliestBlockHeight))
	}
	return err
}

// names leaves what it cannot read for cosmos/evm to refuse.
func names(block *json.RawMessage, tag rpctypes.BlockNumber) bool {
	var named rpctypes.BlockNumberOrHash
	return block != nil && json.Unmarshal(*block, &named) == nil && named.BlockNumber != nil && *named.BlockNumber == tag
}
