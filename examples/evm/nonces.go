package main

import (
	"context"
	"encoding/json"
	"fmt"

	sdk "github.com/cosmos/cosmos-sdk/types"
	grpctypes "github.com/cosmos/cosmos-sdk/types/grpc"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	rpctypes "github.com/cosmos/evm/rpc/types"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// GetTransactionCount is for changeover. cosmos/evm answers 0 whenever the node refuses it.
// For "pending" it counts the first page of the node's mempool, whatever the nonces there.
func (n nulls) GetTransactionCount(ctx context.Context, account common.Address, named json.RawMessage) (hexutil.Uint64, error) {
	if err := n.numberEarliest(ctx, &named); err != nil {
		return 0, err
	}
	var block rpctypes.BlockNumberOrHash
	if err := json.Unmarshal(named, &block); err != nil {
		return 0, err
	}
	if block.BlockNumber != nil && *block.BlockNumber == rpctypes.EthPendingBlockNumber {
		committed, err := n.nonceAt(ctx, account, 0)
		return hexutil.Uint64(n.pool.nextNonce(account, uint64(committed))), err
	}
	var count hexutil.Uint64
	if err := n.stock.CallContext(ctx, &count, "eth_getTransactionCount", account, named); err != nil || count > 0 {
		return count, err
	}
	switch latest, err := n.nonceAt(ctx, account, 0); {
	case err != nil || latest == 0: // and so at every height, even one that is pruned
		return 0, err
	case block.BlockNumber != nil:
		return n.nonceAt(ctx, account, block.BlockNumber.Int64())
	case block.BlockHash == nil:
		return latest, nil
	}
	found, err := n.node.HeaderByHash(ctx, block.BlockHash.Bytes())
	if err != nil {
		return 0, err
	} else if found.Header == nil {
		return 0, fmt.Errorf("there is no block %s", block.BlockHash)
	}
	return n.nonceAt(ctx, account, found.Header.Height)
}

// nonceAt takes 0 for the latest height.
func (n nulls) nonceAt(ctx context.Context, account common.Address, height int64) (hexutil.Uint64, error) {
	ctx = metadata.AppendToOutgoingContext(ctx, grpctypes.GRPCBlockHeightHeader, fmt.Sprint(height))
	found, err := n.accounts.AccountInfo(ctx, &authtypes.QueryAccountInfoRequest{Address: sdk.AccAddress(account.Bytes()).String()})
	if status.Code(err) == codes.NotFound {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return hexutil.Uint64(found.Info.Sequence), nil
}
