package wiring

import (
	"math"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/x/changeover/types"
)

// A block is what the application proposed, and then the heartbeats. The application's handlers are shown the first
// part alone, as a block with that much less room, so whatever they expect at its start or at its end is there.
// Heartbeats get half of a block at most, since the application may need room for what every block must have.

func aroundPrepare(own sdk.PrepareProposalHandler, rejected *rejections) sdk.PrepareProposalHandler {
	return func(ctx sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
		if !slices.ContainsFunc(req.Txs, types.IsHeartbeatTx) {
			return own(ctx, req)
		}
		var heartbeats, others [][]byte
		for _, tx := range req.Txs {
			if types.IsHeartbeatTx(tx) {
				heartbeats = append(heartbeats, tx)
			} else {
				others = append(others, tx)
			}
		}
		heartbeats = heartbeats[:min(len(heartbeats), mostHeartbeats(ctx))]
		heartbeats = fitting(heartbeats, req.MaxTxBytes/2, math.MaxInt64)

		smaller, offer := withRoomFor(ctx, len(heartbeats)), *req
		offer.MaxTxBytes -= sizeOf(heartbeats...)
		offer.Txs = fitting(others, offer.MaxTxBytes, gasLimit(smaller))
		res, err := own(smaller, &offer)
		if err != nil {
			return res, err
		}
		// A handler may take more than it was given, and if it always did, the chain would never change hands.
		// But one that insists on its whole block must not stall the chain, so it has its way after one rejection.
		proposed := res.Txs
		if !rejected.at(req.Height) {
			proposed = makingRoom(proposed, offer.MaxTxBytes, gasLimit(smaller))
		}
		// CometBFT stops on a proposal of too many bytes, and the SDK rejects one of too much gas.
		block := slices.Concat(proposed, heartbeats)
		return &abci.ResponsePrepareProposal{Txs: block[:max(len(proposed), len(fitting(block, req.MaxTxBytes, gasLimit(ctx))))]}, nil
	}
}

// makingRoom leaves out the last of users' transactions until the rest fit, as any proposer may. What wants no gas is the application's own, and stays.
func makingRoom(txs [][]byte, bytes, gas int64) [][]byte {
	if len(fitting(txs, bytes, gas)) == len(txs) {
		return txs
	}
	own := slices.DeleteFunc(slices.Clone(txs), func(tx []byte) bool { return gasOf(tx) > 0 })
	users := slices.DeleteFunc(slices.Clone(txs), func(tx []byte) bool { return gasOf(tx) == 0 })
	room := len(fitting(users, bytes-sizeOf(own...), gas))
	var kept [][]byte
	for _, tx := range txs {
		if gasOf(tx) > 0 {
			if room--; room < 0 {
				continue
			}
		}
		kept = append(kept, tx)
	}
	return kept
}

// aroundProcess does not judge the heartbeats. A bad one fails in the block, and costs what a good one does.
func aroundProcess(own sdk.ProcessProposalHandler) sdk.ProcessProposalHandler {
	return func(ctx sdk.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
		proposal := *req
		proposal.Txs = beforeHeartbeats(ctx, req.Txs)
		return own(withRoomFor(ctx, len(req.Txs)-len(proposal.Txs)), &proposal)
	}
}

func aroundPreBlock(own sdk.PreBlocker) sdk.PreBlocker {
	return func(ctx sdk.Context, req *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
		block := *req
		block.Txs = beforeHeartbeats(ctx, req.Txs)
		heartbeats := req.Txs[len(block.Txs):]
		res, err := own(ctx, &block)
		req.Txs = slices.Concat(block.Txs, heartbeats) // BaseApp executes whatever a pre-blocker leaves there
		return res, err
	}
}

// beforeHeartbeats leaves in any that a proposer has put elsewhere, for the application to make of what it will.
func beforeHeartbeats(ctx sdk.Context, txs [][]byte) [][]byte {
	for room := mostHeartbeats(ctx); room > 0 && len(txs) > 0 && types.IsHeartbeatTx(txs[len(txs)-1]); room-- {
		txs = txs[:len(txs)-1]
	}
	return slices.Clip(txs)
}

func mostHeartbeats(ctx sdk.Context) int {
	return int(min(gasLimit(ctx)/2/types.HeartbeatGas, math.MaxInt32))
}

func gasLimit(ctx sdk.Context) int64 {
	if block := ctx.ConsensusParams().Block; block != nil && block.MaxGas > 0 {
		return block.MaxGas
	}
	return math.MaxInt64
}

// withRoomFor lowers the block's limit on gas by that of so many heartbeats.
func withRoomFor(ctx sdk.Context, heartbeats int) sdk.Context {
	if heartbeats == 0 || gasLimit(ctx) == math.MaxInt64 {
		return ctx
	}
	params := ctx.ConsensusParams()
	params.Block = new(*params.Block)
	params.Block.MaxGas -= int64(heartbeats) * types.HeartbeatGas
	return ctx.WithConsensusParams(params)
}

// fitting returns the first so many transactions as fit.
func fitting(txs [][]byte, bytes, gas int64) [][]byte {
	limited := gas < math.MaxInt64
	for i, tx := range txs {
		if bytes -= sizeOf(tx); limited {
			gas -= gasOf(tx)
		}
		if bytes < 0 || gas < 0 {
			return txs[:i]
		}
	}
	return txs
}

func sizeOf(txs ...[]byte) int64 { return cmttypes.ComputeProtoSizeForTxs(cmttypes.ToTxs(txs)) }

// gasOf is 0 for what is no transaction of the SDK's. It reads the fee alone: the signers' modes can be nested until they overflow the stack.
func gasOf(tx []byte) int64 {
	const feeField = 2
	var raw txtypes.TxRaw
	var fee txtypes.Fee
	if raw.Unmarshal(tx) != nil {
		return 0
	}
	for auth := raw.AuthInfoBytes; len(auth) > 0; {
		field, _, size := protowire.ConsumeField(auth)
		if size < 0 || field == feeField && (&txtypes.AuthInfo{Fee: &fee}).Unmarshal(auth[:size]) != nil {
			return 0
		}
		auth = auth[size:]
	}
	return int64(min(fee.GasLimit, math.MaxInt64))
}
