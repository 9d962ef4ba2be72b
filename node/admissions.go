package node

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"example.org/changeover/node/internal/seam"
)

// admissionsKept is many minutes of the busiest chain that CometBFT's mempool can carry.
const admissionsKept = 100_000

// admissions notes what the application lets into CometBFT's mempool, which cannot be asked for one transaction.
type admissions struct {
	abci.Application
	lastBlock func() seam.Block // nil until CometBFT is built, and nothing is checked before
	heights   *lru.Cache[cmttypes.TxKey, int64]
}

func newAdmissions(app abci.Application) *admissions {
	heights, _ := lru.New[cmttypes.TxKey, int64](admissionsKept) // fails only for a size of 0
	return &admissions{Application: app, heights: heights}
}

func (a *admissions) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	res, err := a.Application.CheckTx(ctx, req)
	if err == nil && res.IsOK() && req.Type == abci.CheckTxType_New {
		a.heights.Add(cmttypes.Tx(req.Tx).Key(), a.lastBlock().Height)
	}
	return res, err
}

func (a *admissions) validAt(key cmttypes.TxKey) int64 {
	height, _ := a.heights.Peek(key)
	return height
}

func (a *admissions) has(key cmttypes.TxKey) bool { return a.heights.Contains(key) }
