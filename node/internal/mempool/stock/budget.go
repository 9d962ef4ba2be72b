package stock

import (
	"context"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/x/changeover/types"
)

// prepareWithin offers the application no more than a limit. One that fills the block from its own mempool is asked again, with room only
// for the start of what it has proposed. That is not done after a rejection, in case it insists on a block that needs more.
func (a *checkedApp) prepareWithin(ctx context.Context, offer abci.RequestPrepareProposal, limit int) (*abci.ResponsePrepareProposal, error) {
	offer.Txs = upTo(limit, offer.Txs)
	res, err := a.Application.PrepareProposal(ctx, new(offer))
	if err != nil || a.rejected == offer.Height {
		return res, err
	}
	start := upTo(limit, res.Txs)
	if len(start) == len(res.Txs) {
		return res, nil
	}
	heartbeats := slices.DeleteFunc(slices.Clone(res.Txs[len(start):]), func(tx []byte) bool { return !types.IsHeartbeatTx(tx) })
	offer.MaxTxBytes = min(offer.MaxTxBytes, sizeInBlock(start)+sizeInBlock(heartbeats))
	for size := sizeInBlock(offer.Txs); size > offer.MaxTxBytes; offer.Txs = offer.Txs[:len(offer.Txs)-1] {
		size -= sizeInBlock(offer.Txs[len(offer.Txs)-1:])
	}
	return a.Application.PrepareProposal(ctx, &offer)
}

// ProcessProposal notes rejections.
func (a *checkedApp) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	res, err := a.Application.ProcessProposal(ctx, req)
	if err != nil || !res.IsAccepted() {
		a.rejected = req.Height
	}
	return res, err
}

// upTo returns the first transactions, of which the last may pass the limit.
func upTo(limit int, txs [][]byte) [][]byte {
	for i, tx := range txs {
		if limit -= len(tx); limit <= 0 {
			return txs[:i+1]
		}
	}
	return txs
}

func sizeInBlock(txs [][]byte) int64 { return cmttypes.ComputeProtoSizeForTxs(cmttypes.ToTxs(txs)) }
