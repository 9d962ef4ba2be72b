package ready

import (
	"context"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/x/changeover/types"
)

// PrepareProposal offers the application the heartbeats ahead of the mempool's transactions. Package wiring gives them their place in the block.
//
// The mempool's first may need all of a block's bytes or gas, and nothing passes it, while a large set has heartbeats for every block.
// So if they leave room for nothing that waits, they sit this block out. Other proposers may leave them out too, so that is only
// after a block that had some, and never twice running. Turns by height would not do: a validator may propose only even ones.
func (l *Lane) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	maySitOut := l.inLastBlock && !l.satOut
	l.satOut = false
	var heartbeats [][]byte
	waiting, _ := l.Since(0)
	for _, e := range waiting {
		heartbeats = append(heartbeats, e.Tx)
	}
	if len(heartbeats) == 0 {
		return l.Application.PrepareProposal(ctx, req)
	}
	others := slices.DeleteFunc(slices.Clone(req.Txs), types.IsHeartbeatTx) // those are in the lane too
	res, err := l.offer(ctx, *req, slices.Concat(heartbeats, others))
	if err != nil || !maySitOut || len(others) == 0 || hasAny(res.Txs, others) {
		return res, err
	}
	if without, err := l.offer(ctx, *req, others); err == nil && hasAny(without.Txs, others) {
		l.satOut = true
		return without, nil
	}
	return res, nil
}

// FinalizeBlock notes whether heartbeats have had their turn.
func (l *Lane) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	l.inLastBlock = slices.ContainsFunc(req.Txs, types.IsHeartbeatTx)
	return l.Application.FinalizeBlock(ctx, req)
}

func (l *Lane) offer(ctx context.Context, offer abci.RequestPrepareProposal, txs [][]byte) (*abci.ResponsePrepareProposal, error) {
	offer.Txs = slices.Clone(txs) // which the application may edit
	// The SDK proposes the offer as it is if the application's handler fails, so it must fit.
	room := offer.MaxTxBytes
	for i, tx := range offer.Txs {
		if room -= cmttypes.ComputeProtoSizeForTxs(cmttypes.Txs{tx}); room < 0 {
			offer.Txs = offer.Txs[:i]
			break
		}
	}
	return l.Application.PrepareProposal(ctx, &offer)
}

func hasAny(block, txs [][]byte) bool {
	in := map[string]bool{}
	for _, tx := range block {
		in[string(tx)] = true
	}
	return slices.ContainsFunc(txs, func(tx []byte) bool { return in[string(tx)] })
}
