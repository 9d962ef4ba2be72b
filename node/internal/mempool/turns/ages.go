package turns

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"maps"
	"os"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool"
)

const (
	// An age is forgotten once its transaction has not been sent for so long. No more than mostAges are kept.
	ageKept  = 90 * time.Second
	mostAges = 100_000

	// What an account has waiting beyond a full batch is taken to have been due at this interval. So to claim a backlog
	// gains it no more than to have sent 25 transactions a second.
	backlogPace = 40 * time.Millisecond
	// A backlog is forgotten once no full batch has shown it for so long.
	backlogKept = 30 * time.Second

	saveEvery, restPerAge = time.Second, 100 * time.Microsecond
)

// known is since when transactions have been waiting for room. It decides only their order, so any of it may be forgotten.
type known struct {
	Txs map[cmttypes.TxKey]age
	// Backlogs is by the hash of an account. A batch that is as long as a request may be shows only the front of what its wallet has waiting.
	// The rest would otherwise count as new when its turn came, and the busiest account would get one batch for each wait in line.
	Backlogs map[cmttypes.TxKey]age
}

type age struct {
	Since, Seen int64  // in Unix nanoseconds
	Sequence    uint64 // of a backlog's first transaction
}

// rank returns since when a transaction has been waiting, given when its request came.
func (d *Door) rank(offer mempool.Offer, since time.Time, signer func(cmttypes.Tx) (mempool.Claim, bool)) time.Time {
	var claim mempool.Claim
	d.mu.Lock()
	signed := signer != nil && offer.Patient && (offer.FullBatch || len(d.known.Backlogs) > 0)
	d.mu.Unlock()
	if signed {
		claim, signed = signer(offer.Tx)
	}
	key, now := offer.Hash(), since.UnixNano()
	d.mu.Lock()
	defer d.mu.Unlock()
	rank := now
	if offer.Place != nil {
		rank = offer.Place.Rank.UnixNano()
	}
	if earlier, met := d.known.Txs[key]; met {
		rank = min(rank, earlier.Since)
	}
	if signed && offer.FullBatch {
		rank = d.inBacklog(claim, rank, now)
	} else if signed {
		delete(d.known.Backlogs, keyOf(claim))
	}
	d.note(key, rank, now)
	return since.Add(time.Duration(rank - now))
}

// placeOf gives a request the age of its first transaction. So only one of a batch need be remembered.
func (d *Door) placeOf(offer *mempool.Offer) *mempool.Place {
	if offer.Place == nil {
		offer.Place = new(mempool.Place)
	}
	if place := offer.Place; place.Rank.IsZero() {
		key, came := offer.Hash(), cmp.Or(offer.Since, time.Now())
		d.mu.Lock()
		earlier, met := d.known.Txs[key]
		d.mu.Unlock()
		if place.Rank = came; met {
			place.Rank = came.Add(time.Duration(min(0, earlier.Since-came.UnixNano())))
		}
	}
	return offer.Place
}

// TurnsAway is for a node whose queue is as long as it may be. It is true of the first of a new request, which has its age from now on.
// One that comes back may wait in line, or else to refuse it as fast as it can ask would take all of the node's time.
func (d *Door) TurnsAway(offer *mempool.Offer) bool {
	if offer.Place != nil && !offer.Place.Rank.IsZero() {
		return false
	}
	key, now := offer.Hash(), time.Now().UnixNano()
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, met := d.known.Txs[key]; met || len(d.known.Txs) >= mostAges { // it would be new each time
		return false
	}
	d.note(key, now, now)
	return true
}

// note is called under the lock. Peers are told only what is new, so news comes to an end.
func (d *Door) note(key cmttypes.TxKey, since, now int64) {
	earlier, met := d.known.Txs[key]
	if !met && len(d.known.Txs) >= mostAges {
		return
	}
	if (!met || earlier.Since-since > int64(tolerance)) && len(d.untold) < mostAges {
		d.untold = append(d.untold, key)
	}
	if met {
		since = min(since, earlier.Since)
	}
	d.known.Txs[key], d.changed = age{Since: since, Seen: now}, true
}

// inBacklog returns a rank that is no later than the one given.
func (d *Door) inBacklog(claim mempool.Claim, rank, now int64) int64 {
	key := keyOf(claim)
	backlog, known := d.known.Backlogs[key]
	if !known && len(d.known.Backlogs) >= mostAges {
		return rank
	}
	behind := min(claim.Sequence-min(claim.Sequence, backlog.Sequence), 1<<30)
	if due := backlog.Since + int64(behind)*int64(backlogPace); known && due <= rank {
		rank = due
	} else if !known || rank < now {
		backlog = age{Since: rank, Sequence: claim.Sequence}
	}
	if backlog.Seen != now && len(d.untoldBacklogs) < mostRecords { // once for each request
		d.untoldBacklogs = append(d.untoldBacklogs, key)
	}
	backlog.Seen = now
	d.known.Backlogs[key] = backlog
	return rank
}

func keyOf(claim mempool.Claim) cmttypes.TxKey { return cmttypes.Tx(claim.Account).Key() }

// Checked is told what came of a transaction. The one at which a request is turned away may keep the request's age.
// Any other starts afresh, so junk never grows old, nor is checked again and again ahead of others.
func (d *Door) Checked(offer *mempool.Offer, err error) {
	key := offer.Hash()
	switch {
	case errors.Is(err, context.Canceled):
	case offer.KeepsItsPlace(err):
		if place := d.placeOf(offer); !place.Lost {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.note(key, place.Rank.UnixNano(), time.Now().UnixNano())
		}
	default:
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.known.Txs, key)
	}
}

// Keep forgets old ages, and keeps the rest in a file, until ctx ends. When every node restarts at once, all who were waiting come
// back together, and the oldest could otherwise wait as long again. The file is not synced, and no failure to use it is an error.
func (d *Door) Keep(ctx context.Context, path string) {
	var saved known
	if content, err := os.ReadFile(path); err == nil && gob.NewDecoder(bytes.NewReader(content)).Decode(&saved) == nil {
		d.mu.Lock()
		maps.Copy(d.known.Txs, saved.Txs)
		maps.Copy(d.known.Backlogs, saved.Backlogs)
		d.mu.Unlock()
	}
	for rest := saveEvery; wait.Sleep(ctx, rest); {
		var content bytes.Buffer
		now, changed := d.tidy()
		switch rest = max(saveEvery, time.Duration(len(now.Txs))*restPerAge); {
		case !changed:
		case len(now.Txs) == 0:
			_ = os.Remove(path)
		case gob.NewEncoder(&content).Encode(now) == nil && os.WriteFile(path+".new", content.Bytes(), 0o600) == nil:
			_ = os.Rename(path+".new", path)
		}
	}
}

// tidy returns a copy of what is left, if that has changed since the last call.
func (d *Door) tidy() (_ known, changed bool) {
	now := time.Now().UnixNano()
	isOld := func(of age, kept time.Duration) bool { return max(now-of.Seen, of.Seen-now) > int64(kept) } // the clock may have been set
	d.mu.Lock()
	defer d.mu.Unlock()
	before := len(d.known.Txs)
	maps.DeleteFunc(d.known.Txs, func(_ cmttypes.TxKey, of age) bool { return isOld(of, ageKept) })
	maps.DeleteFunc(d.known.Backlogs, func(_ cmttypes.TxKey, of age) bool { return isOld(of, backlogKept) })
	if changed, d.changed = d.changed || len(d.known.Txs) < before, false; !changed {
		return known{}, false
	}
	return known{maps.Clone(d.known.Txs), maps.Clone(d.known.Backlogs)}, true
}
