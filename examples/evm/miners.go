package main

import (
	"context"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/client"
	sdk "github.com/cosmos/cosmos-sdk/types"
	grpctypes "github.com/cosmos/cosmos-sdk/types/grpc"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

// This file is for changeover. cosmos/evm asks a block's state for its miner, and takes any failure for the zero address.
// So each block names its miner in an event, which outlasts the state and is in no hash.

const (
	minerQuery     = "/cosmos.evm.vm.v1.Query/ValidatorAccount"
	minerAttribute = "account"
)

// Tests change it, to make blocks with no record.
var minerEvent = "evm_miner"

// beginBlock records the miner once the modules have had their turns, as the block's first transaction sees it.
func (a *app) beginBlock(ctx sdk.Context) (sdk.BeginBlock, error) {
	begun, err := a.modules.BeginBlock(ctx)
	if err != nil {
		return begun, err
	}
	proposer := &vmtypes.QueryValidatorAccountRequest{ConsAddress: sdk.ConsAddress(ctx.BlockHeader().ProposerAddress).String()}
	if miner, err := a.evm.ValidatorAccount(ctx, proposer); err == nil { // no record is worth halting for
		begun.Events = append(begun.Events, abci.Event(sdk.NewEvent(minerEvent, sdk.NewAttribute(minerAttribute, miner.AccountAddress))))
	}
	return begun, nil
}

// withRecordedMiners answers from those events, and passes other queries on. Its connection is never dialled.
func withRecordedMiners(node client.Context) (client.Context, error) {
	answer := func(ctx context.Context, method string, request, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, options ...grpc.CallOption) error {
		height := queriedHeight(ctx)
		if method != minerQuery || height <= 0 {
			return node.Invoke(ctx, method, request, reply, options...)
		}
		miner := reply.(*vmtypes.QueryValidatorAccountResponse)
		if miner.AccountAddress = recordedMiner(ctx, node.Client, height); miner.AccountAddress == "" {
			_ = node.Invoke(ctx, method, request, reply, options...) // cosmos/evm would hide the error, but fails at an empty address
		}
		return nil
	}
	connection, err := grpc.NewClient("passthrough:///unused", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(answer))
	return node.WithGRPCClient(connection), err
}

// queriedHeight is 0 for the latest.
func queriedHeight(ctx context.Context) (height int64) {
	headers, _ := metadata.FromOutgoingContext(ctx)
	if named := headers.Get(grpctypes.GRPCBlockHeightHeader); len(named) > 0 {
		height, _ = strconv.ParseInt(named[0], 10, 64)
	}
	return height
}

// recordedMiner is empty if the node can read no record.
func recordedMiner(ctx context.Context, node client.CometRPC, height int64) string {
	results, err := node.BlockResults(ctx, &height)
	if err != nil {
		return ""
	}
	for _, event := range results.FinalizeBlockEvents {
		for _, attribute := range event.Attributes {
			if event.Type == minerEvent && attribute.Key == minerAttribute {
				return attribute.Value
			}
		}
	}
	return ""
}
