package node

import (
	"context"
	"sync"
	"sync/atomic"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	lru "github.com/hashicorp/golang-lru/v2"

	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
	"example.org/changeover/x/changeover/types"
)

// admissionsKept is many minutes of the busiest chain that CometBFT's mempool can carry.
const admissionsKept = 100_000

// admissions notes what the application lets into CometBFT's mempool, which cannot be asked for one transaction, and what blocks have failed.
type admissions struct {
	abci.Application
	lastBlock func() tip.Block // nil until CometBFT is built, and nothing is checked before
	recent    *lru.Cache[cmttypes.TxKey, admission]
	seals     copies.Admitted
	doubted   sync.Map // of the keys whose next recheck is to be in full
	failures  failures.Record
	index     failures.Search
	room      blockRoom
	halted    atomic.Bool // the application has refused a block, as at an upgrade, so this process will see no other
}

type admission struct {
	height int64
	// lapsed is set once the transaction has failed a later check. CometBFT then checks every copy anew.
	lapsed bool
}

func newAdmissions(app abci.Application) *admissions {
	recent, _ := lru.New[cmttypes.TxKey, admission](admissionsKept) // fails only for a size of 0
	return &admissions{Application: app, recent: recent, seals: copies.NewAdmitted(admissionsKept)}
}

// open comes before anything is checked.
func (a *admissions) open(lastBlock func() tip.Block) {
	a.lastBlock = lastBlock
	a.failures.Open(lastBlock().Height)
}

func (a *admissions) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := a.Application.FinalizeBlock(ctx, req)
	if a.halted.Store(err != nil); err == nil {
		a.noteFailures(req.Height, req.Txs, res.TxResults)
	}
	return res, err
}

func (a *admissions) noteFailures(height int64, txs [][]byte, results []*abci.ExecTxResult) {
	a.failures.Open(height - 1) // a block that is replayed at the start comes before open, and a peer may have halted just short of it
	a.failures.Begin(height)
	for i, result := range results {
		if txindex.ChangedNothing(&abci.TxResult{Result: *result}) && !types.IsHeartbeatTx(txs[i]) {
			a.failures.Add(cmttypes.Tx(txs[i]).Key(), height)
		}
	}
}

// mayHaveFailed reports whether a block may have failed a transaction since a peer saw it wait.
func (a *admissions) mayHaveFailed(key cmttypes.TxKey, seen failures.Sighting) bool {
	if a.has(key) { // a stranger takes no turn for that, and so must cost no search
		return a.failures.MayBeAfter(seen, key, nil)
	}
	return a.failures.MayBeAfter(seen, key, a.index)
}

// failedSinceAdmitted is false again once a client has brought the transaction back.
func (a *admissions) failedSinceAdmitted(key cmttypes.TxKey) bool {
	return a.failures.Last(key) > a.validAt(key)
}

func (a *admissions) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	res, err := a.check(ctx, req)
	switch {
	case err != nil:
	case res.IsErr():
		a.lapse(cmttypes.Tx(req.Tx).Key())
	case req.Type == abci.CheckTxType_New:
		a.recent.Add(cmttypes.Tx(req.Tx).Key(), admission{height: a.lastBlock().Height})
		a.seals.Add(req.Tx)
	}
	return res, err
}

// doubt has each of the transactions checked after the next block as if it were new, which is how a peer that lacks it checks it.
//
// A recheck may leave out what can change. ibc-go's ignores a packet's deadline, so a node that proposes no blocks would hold a relay
// that has expired for good. All later transactions of that account would wait behind it, and other relayers' would seem redundant.
func (a *admissions) doubt(txs cmttypes.Txs) {
	a.doubted.Clear()
	for _, tx := range txs {
		a.doubted.Store(tx.Key(), nil)
	}
}

func (a *admissions) check(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if req.Type != abci.CheckTxType_Recheck {
		return a.Application.CheckTx(ctx, req)
	}
	// CometBFT saves a block's state after the recheck, so this goes by the state before, which names the next block's set.
	if err := a.room.check(req.Tx, a.lastBlock().Height-1); err != nil {
		return sdkerrors.ResponseCheckTxWithEvents(sdkerrors.ErrTxTooLarge.Wrap(err.Error()), 0, 0, nil, false), nil
	}
	if _, doubted := a.doubted.LoadAndDelete(cmttypes.Tx(req.Tx).Key()); !doubted {
		return a.Application.CheckTx(ctx, req)
	}
	res, err := a.Application.CheckTx(ctx, &abci.RequestCheckTx{Tx: req.Tx, Type: abci.CheckTxType_New})
	if err == nil && res.Codespace == errorsmod.UndefinedCodespace {
		// So the SDK's mempools refuse to take it again, if they are full or allow no replacement. That is no fault of the transaction's.
		return &abci.ResponseCheckTx{GasWanted: res.GasWanted}, nil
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

// hasCopy reports whether a copy of a transaction was admitted, and so waits or has run.
func (a *admissions) hasCopy(tx cmttypes.Tx) bool {
	return a.seals.HasCopy(tx, func(key cmttypes.TxKey) bool { return a.has(key) && !a.failedSinceAdmitted(key) })
}
