package heartbeat

import (
	"context"
	"math"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/x/changeover/types"
)

// PrepareProposal offers the application the heartbeats ahead of the mempool's transactions, and leaves the choice to it.
//
// With Appends it puts them at the end of what the application has chosen instead. It does that only in a
// height's first proposal, so an application that rejects such a block loses a round, and never halts.
func (l *Lane) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	var heartbeats [][]byte
	waiting, _ := l.since(0)
	for _, e := range waiting {
		heartbeats = append(heartbeats, e.tx)
	}
	if len(heartbeats) == 0 {
		return l.Application.PrepareProposal(ctx, req)
	}
	offer := *req
	offer.Txs = slices.DeleteFunc(slices.Clone(req.Txs), types.IsHeartbeatTx) // those are in the lane too
	if !l.Appends {
		offer.Txs = (&blockSpace{req.MaxTxBytes, math.MaxInt64}).take(append(heartbeats, offer.Txs...))
	}
	res, err := l.Application.PrepareProposal(ctx, &offer)
	if err == nil && l.Appends && l.debated < req.Height && l.maxGas != 0 {
		left := blockSpace{req.MaxTxBytes, l.maxGas}
		heartbeats = left.take(heartbeats)
		res.Txs = slices.Concat(left.take(res.Txs), heartbeats)
	}
	return res, err
}

// ProcessProposal only notes the height.
func (l *Lane) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	l.debated = req.Height
	return l.Application.ProcessProposal(ctx, req)
}

// FinalizeBlock only notes the limit on gas, which the SDK reports with every block.
func (l *Lane) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := l.Application.FinalizeBlock(ctx, req)
	if limits := res.GetConsensusParamUpdates().GetBlock(); limits != nil {
		if l.maxGas = limits.MaxGas; l.maxGas <= 0 {
			l.maxGas = math.MaxInt64
		}
	}
	return res, err
}

// blockSpace is what is left of a block.
type blockSpace struct{ bytes, gas int64 }

// take returns the first so many transactions as fit.
func (r *blockSpace) take(txs [][]byte) [][]byte {
	for i, tx := range txs {
		left := blockSpace{r.bytes - cmttypes.ComputeProtoSizeForTxs(cmttypes.Txs{tx}), r.gas}
		if r.gas < math.MaxInt64 {
			left.gas -= gasOf(tx)
		}
		if left.bytes < 0 || left.gas < 0 {
			return txs[:i]
		}
		*r = left
	}
	return txs
}

// gasOf is 0 for what is no transaction of the SDK's, such as vote extensions.
func gasOf(tx []byte) int64 {
	var raw txtypes.TxRaw
	var auth txtypes.AuthInfo
	if raw.Unmarshal(tx) != nil || auth.Unmarshal(raw.AuthInfoBytes) != nil {
		return 0
	}
	return int64(min(auth.GetFee().GetGasLimit(), math.MaxInt64))
}
