package heartbeat

import (
	"context"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/x/changeover/types"
)

// PrepareProposal offers the application the heartbeats ahead of the mempool's transactions. Package wiring gives them their place in the block.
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
	offer.Txs = slices.Concat(heartbeats, slices.DeleteFunc(slices.Clone(req.Txs), types.IsHeartbeatTx)) // those are in the lane too
	// The SDK proposes the offer as it is if the application's handler fails, so it must fit.
	room := req.MaxTxBytes
	for i, tx := range offer.Txs {
		if room -= cmttypes.ComputeProtoSizeForTxs(cmttypes.Txs{tx}); room < 0 {
			offer.Txs = offer.Txs[:i]
			break
		}
	}
	return l.Application.PrepareProposal(ctx, &offer)
}
