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
	recent    *lru.Cache[cmttypes.TxKey, admission]
}

type admission struct {
	height int64
	// lapsed is set once the transaction has failed a later check. CometBFT then checks every copy anew.
	lapsed bool
}

func newAdmissions(app abci.Application) *admissions {
	recent, _ := lru.New[cmttypes.TxKey, admission](admissionsKept) // fails only for a size of 0
	return &admissions{Application: app, recent: recent}
}

func (a *admissions) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	res, err := a.Application.CheckTx(ctx, req)
	switch {
	case err != nil:
	case res.IsErr():
		a.lapse(cmttypes.Tx(req.Tx).Key())
	case req.Type == abci.CheckTxType_New:
		a.recent.Add(cmttypes.Tx(req.Tx).Key(), admission{height: a.lastBlock().Height})
	}
	return res, err
}

func (a *admissions) lapse(key cmttypes.TxKey) {
	if known, ok := a.recent.Peek(key); ok && !known.lapsed {
		a.recent.Add(key, admission{known.height, true})
	}
}

func (a *admissions) validAt(key cmttypes.TxKey) int64 {
	known, _ := a.recent.Peek(key)
	return known.height
}

// has reports whether a transaction was admitted, and has failed no check since.
func (a *admissions) has(key cmttypes.TxKey) bool {
	known, ok := a.recent.Peek(key)
	return ok && !known.lapsed
}
