package stock

import (
	"context"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/node/internal/mempool"
)

// PrepareProposal leaves out what has expired by the block, which would keep its sequence, and so all that follows it too.
// Those would fail out of their turn, and have a code in this block's results though a later one may run them.
func (a *checkedApp) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	offer := *req
	offer.Txs, _ = a.splitExpired(req.Txs, req.Height, req.Time)
	return a.prepareWithin(ctx, offer, a.budget.Bytes(int(req.MaxTxBytes)))
}

func (a *checkedApp) splitExpired(txs [][]byte, height int64, blockTime time.Time) (timely, outdated [][]byte) {
	stopped := map[string]bool{}
	for _, tx := range txs {
		follows := len(stopped) > 0 && slices.ContainsFunc(a.claims(tx), func(c mempool.Claim) bool { return stopped[c.Account] })
		if !follows && !mempool.HasExpired(tx, height, blockTime) {
			timely = append(timely, tx)
			continue
		}
		outdated = append(outdated, tx)
		for _, c := range a.claims(tx) {
			stopped[c.Account] = true
		}
	}
	return timely, outdated
}

// evictExpired is for a mempool with no rechecks, which would hold for good what no proposal takes.
func (b *Backend) evictExpired() {
	if b.limits.Recheck {
		return
	}
	last := b.config.Tip.Last()
	_, outdated := b.app.splitExpired(b.ReapMaxTxs(-1).ToSliceOfBytes(), last.Height+1, last.Time)
	if len(outdated) == 0 {
		return
	}
	failures := slices.Repeat([]*abci.ExecTxResult{{Code: sdkerrors.ErrTxTimeout.ABCICode()}}, len(outdated))
	b.Lock()
	defer b.Unlock()
	_ = b.Update(b.config.Tip.Last().Height, cmttypes.ToTxs(outdated), failures, nil, nil) // which never fails, and alone clears the cache too
}
