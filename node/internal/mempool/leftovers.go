package mempool

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/tip"
)

const (
	// A leftover that the application refuses may be valid again after a top-up. As version 0.3.0 promised, it is given up only
	// after so long, and so many blocks.
	lapseTime, lapseBlocks = time.Hour, 100
	// Between two rounds of offers the node rests for restFactor times as long as the last took, within these bounds.
	restFactor, shortestRest, longestRest = 10, 250 * time.Millisecond, 8 * time.Second
)

// leftovers are the transactions that an earlier version left on the disk. That version may have given them code 0 before any block.
// Their files are never written, and are removed once no transaction in them can run.
type leftovers struct {
	paths   []string
	waiting []*leftover // only [Front.offerLeftovers] uses it
	// unoffered is set until the backend has been offered each, and unsettled while a block could take any.
	unoffered, unsettled atomic.Bool
}

type leftover struct {
	tx    cmttypes.Tx
	key   cmttypes.TxKey
	terms terms
	// refusedSince is zero unless the backend has refused every offer since then, and not for want of room.
	refusedSince moment
}

func (l *leftovers) open(dir string, ledger *Ledger) error {
	txs, paths, err := readLeftovers(dir)
	for _, tx := range txs {
		l.waiting = append(l.waiting, &leftover{tx: tx, key: tx.Key(), terms: ledger.termsOf(tx)})
	}
	l.paths = paths
	l.unoffered.Store(len(txs) > 0)
	l.unsettled.Store(len(txs) > 0)
	return err
}

// Restored reports whether the backend has been offered what an earlier version left.
func (f *Front) Restored() bool { return !f.leftovers.unoffered.Load() }

// Settled reports whether blocks have taken all that an earlier version left, and that the application does not refuse.
func (f *Front) Settled() bool { return !f.leftovers.unsettled.Load() }

// drainLeftovers returns once none is left, or ctx ends.
func (f *Front) drainLeftovers(ctx context.Context) {
	for len(f.leftovers.waiting)+len(*f.saved.Load()) > 0 {
		began := time.Now()
		if f.behind() == nil {
			f.offerLeftovers(ctx)
			f.offerSaved(ctx)
		}
		if !wait.Sleep(ctx, min(max(restFactor*time.Since(began), shortestRest), longestRest)) {
			return
		}
	}
	for _, path := range f.leftovers.paths {
		_ = os.Remove(path) // to read it again would do no harm
	}
}

// offerLeftovers forgets those that can no longer run, and offers the backend the others that it lacks, oldest first.
func (f *Front) offerLeftovers(ctx context.Context) {
	l, last, backendOpen := &f.leftovers, f.vouched(), true
	l.waiting = slices.DeleteFunc(l.waiting, func(e *leftover) bool {
		if ctx.Err() != nil {
			return false
		} else if f.hasEnded(ctx, e, last) {
			return true
		}
		err := f.Backend.Admit(ctx, Offer{Tx: e.tx, Key: e.key, Since: time.Now(), Leftover: true})
		backendOpen = backendOpen && !errors.Is(err, ErrClosed)
		return f.hasLapsed(e, err, last.Height)
	})
	if backendOpen {
		l.unoffered.Store(false)
	}
	l.unsettled.Store(slices.ContainsFunc(l.waiting, func(e *leftover) bool { return e.refusedSince.time.IsZero() }))
}

// hasEnded reports whether a leftover has run by a block, or never can after it.
func (f *Front) hasEnded(ctx context.Context, e *leftover, last tip.Block) bool {
	if height := f.Blocks.ranAt(e.key); height > 0 {
		return height <= last.Height
	}
	if f.Ledger.fateOf(e.terms, last).end != nil {
		return true
	}
	if e.terms.traceable() || f.Index == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, searchPatience) // the state does not show the end of an Ethereum transaction
	defer cancel()
	found, _, _ := f.Index.Tx(ctx, e.key[:]) // after a failure it stays
	return found != nil && ran(&found.Result)
}

// hasLapsed is told what the backend made of an offer.
func (f *Front) hasLapsed(e *leftover, refusal error, height int64) bool {
	switch {
	case refusal == nil, isPutOff(refusal):
		e.refusedSince = moment{}
	case e.refusedSince.time.IsZero():
		e.refusedSince = moment{time.Now(), height}
	case e.refusedSince.isOlderThan(lapseTime, lapseBlocks, height):
		f.Log.Error("Giving up a transaction that an earlier version accepted, and that is no longer valid", "hash", fmt.Sprintf("%X", e.key), "err", refusal)
		return true
	}
	return false
}

// isPutOff is true of a refusal that says nothing of the transaction.
func isPutOff(refusal error) bool {
	return errors.Is(refusal, ErrFull) || errors.Is(refusal, ErrClosed) || errors.Is(refusal, context.Canceled)
}
