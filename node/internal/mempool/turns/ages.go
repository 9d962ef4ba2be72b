package turns

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"maps"
	"os"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool"
)

const (
	// An age is forgotten once its transaction has not been sent for so long. No more than mostAges are kept.
	ageKept  = 90 * time.Second
	mostAges = 100_000

	// What an account has waiting beyond a full batch is taken to have been due at this interval, but no longer ago than longestBacklog.
	// So an account gains at most 40 places a second by claiming a backlog, and none over what has really waited longer.
	backlogPace    = 25 * time.Millisecond
	longestBacklog = 40 * time.Second
	// A backlog is forgotten once no full batch has shown it for so long.
	backlogKept = 30 * time.Second

	saveEvery = time.Second
)

// Ages remembers since when transactions have been waiting for room. It decides only their order, so it may forget any.
type Ages struct {
	mu      sync.Mutex
	known   known
	changed bool
}

// known is what the file has.
type known struct {
	Txs map[cmttypes.TxKey]age
	// Backlogs is by account. A batch that is as long as a request may be shows only the front of what its wallet has waiting.
	// The rest would otherwise count as new when its turn came, and the busiest account would get one batch for each wait in line.
	Backlogs map[string]age
}

type age struct {
	Since, Seen int64  // in Unix nanoseconds
	Sequence    uint64 // of a backlog's first transaction
}

func newAges() *Ages {
	return &Ages{known: known{map[cmttypes.TxKey]age{}, map[string]age{}}}
}

// rank returns since when a transaction has been waiting, given when its request came.
func (a *Ages) rank(offer mempool.Offer, since time.Time, signer func(cmttypes.Tx) (mempool.Claim, bool)) time.Time {
	var claim mempool.Claim
	signed := signer != nil && (offer.Patient || offer.FullBatch)
	if signed {
		claim, signed = signer(offer.Tx)
	}
	key, now := offer.Tx.Key(), since.UnixNano()
	a.mu.Lock()
	defer a.mu.Unlock()
	rank := now
	earlier, met := a.known.Txs[key]
	if met {
		rank = min(rank, earlier.Since)
	}
	if signed && offer.FullBatch {
		rank = min(rank, a.inBacklog(claim, rank, now))
	} else if signed {
		delete(a.known.Backlogs, claim.Account)
	}
	if met || len(a.known.Txs) < mostAges {
		a.known.Txs[key], a.changed = age{Since: rank, Seen: now}, true
	}
	return since.Add(time.Duration(rank - now))
}

func (a *Ages) inBacklog(claim mempool.Claim, rank, now int64) int64 {
	backlog, known := a.known.Backlogs[claim.Account]
	if !known && len(a.known.Backlogs) >= mostAges {
		return rank
	} else if !known {
		backlog = age{Since: rank, Sequence: claim.Sequence}
	}
	backlog.Seen = now
	a.known.Backlogs[claim.Account] = backlog
	behind := min(claim.Sequence-min(claim.Sequence, backlog.Sequence), 1<<30)
	return max(backlog.Since+int64(behind)*int64(backlogPace), now-int64(longestBacklog))
}

// Checked is told what came of a transaction that has been in line. One that is refused starts afresh, so junk never grows old.
func (a *Ages) Checked(tx cmttypes.Tx, err error) {
	if errors.Is(err, mempool.ErrFull) || errors.Is(err, mempool.ErrAhead) || errors.Is(err, context.Canceled) {
		return
	}
	key := tx.Key()
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.known.Txs, key)
}

// Keep forgets old ages, and keeps the rest in a file, until ctx ends. When every node restarts at once, all who were waiting come
// back together, and the oldest could otherwise wait as long again. The file is not synced, and no failure to use it is an error.
func (a *Ages) Keep(ctx context.Context, path string) {
	var saved known
	if content, err := os.ReadFile(path); err == nil && gob.NewDecoder(bytes.NewReader(content)).Decode(&saved) == nil {
		a.mu.Lock()
		maps.Copy(a.known.Txs, saved.Txs)
		maps.Copy(a.known.Backlogs, saved.Backlogs)
		a.mu.Unlock()
	}
	for wait.Sleep(ctx, saveEvery) {
		var content bytes.Buffer
		switch now, changed := a.tidy(); {
		case !changed:
		case len(now.Txs) == 0:
			_ = os.Remove(path)
		case gob.NewEncoder(&content).Encode(now) == nil && os.WriteFile(path+".new", content.Bytes(), 0o600) == nil:
			_ = os.Rename(path+".new", path)
		}
	}
}

// tidy returns a copy of what is left, if that has changed since the last call.
func (a *Ages) tidy() (_ known, changed bool) {
	now := time.Now().UnixNano()
	isOld := func(of age, kept time.Duration) bool { return max(now-of.Seen, of.Seen-now) > int64(kept) } // the clock may have been set
	a.mu.Lock()
	defer a.mu.Unlock()
	before := len(a.known.Txs)
	maps.DeleteFunc(a.known.Txs, func(_ cmttypes.TxKey, of age) bool { return isOld(of, ageKept) })
	maps.DeleteFunc(a.known.Backlogs, func(_ string, of age) bool { return isOld(of, backlogKept) })
	if changed, a.changed = a.changed || len(a.known.Txs) < before, false; !changed {
		return known{}, false
	}
	return known{maps.Clone(a.known.Txs), maps.Clone(a.known.Backlogs)}, true
}
