package mempool

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/mempool/custody"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/x/changeover/types"
)

// inboxBytes bounds the requests that wait to be served, of configured peers and of strangers.
const inboxBytes = 16 << 20

type request struct {
	from p2p.Peer
	text []byte
}

type inbox struct {
	waiting chan request
	bytes   *atomic.Int64
}

func newInbox() inbox { return inbox{make(chan request, 4096), new(atomic.Int64)} }

func (in inbox) put(r request) {
	if in.bytes.Add(int64(len(r.text))) <= inboxBytes {
		select {
		case in.waiting <- r:
			return
		default:
		}
	}
	in.bytes.Add(-int64(len(r.text)))
}

func (f *Front) serveRequests(ctx context.Context, in *inbox) {
	for {
		select {
		case r := <-in.waiting:
			if taken := f.take(ctx, r); len(taken) > 0 {
				go f.giveReceipt(ctx, r.from, r.text[0]&ifStaying != 0, taken)
			}
			in.bytes.Add(-int64(len(r.text)))
		case <-ctx.Done():
			return
		}
	}
}

// take returns the entries that a peer is to have a receipt for. It judges each transaction by itself.
//
// A receipt is for what this node's own backend holds, so a full node gives none. The exception is what a configured peer owes, and
// may be about to take away. What a stranger says that it owes is lodged with no receipt, and checked later. A node that is leaving takes nothing.
func (f *Front) take(ctx context.Context, r request) (taken []*custody.Entry) {
	if f.Peers == nil || r.text[0]&ifStaying != 0 && !f.mayPromiseToStay(r.from.ID()) {
		return nil
	}
	kind, sender := r.text[0]&^ifStaying, fair.ClientAt(r.from.RemoteAddr().String())
	believed, why := f.Configured(r.from.ID()) && kind != secondhand, custody.Request{From: r.from, Stage: custody.Held}
	if believed {
		why.Stage, why.Parting = custody.Owed, kind == parting
	}
	txs, checks := txsOf(readRecords(r.text[1:], requestTxs)), f.restored.Load()
	if foreseer, can := f.Backend.(Foreseer); can && believed && kind == fresh && len(txs) > 1 && !f.isLeaving() {
		foreseer.Foresee(txs[1:])
	}
	for _, tx := range txs {
		if f.isLeaving() {
			break
		}
		tx = bytes.Clone(tx) // or whoever keeps it would keep all of the request
		key := tx.Key()
		good := believed && kind != fresh || f.Backend.Holds(key) || kind != fresh && f.custody.find(key, isPromised) != nil
		if checks && (!good || believed && f.mayReplace(tx, key)) && f.Blocks.ranAt(key) == 0 && (believed || !f.custody.has(key)) {
			good = f.Backend.Admit(ctx, Offer{Tx: tx, Key: key, From: sender, Since: time.Now(), Owed: believed}) == nil || good
			checks = good || believed // a stranger's junk costs one check a request
		}
		f.custody.locked(func(b *custody.Book) {
			var e *custody.Entry
			if good {
				e = b.Take(tx, key, why, f.now())
			}
			if e != nil {
				taken = append(taken, e)
			} else if kind != fresh {
				b.Lodge(tx, key, sender, f.now())
			}
		})
	}
	return taken
}

// mayReplace is true of a transaction that is new here, and of a kind that can take another's place in the application's own pool, as
// Ethereum's can. The application must see it before the receipt goes, even to refuse it for now, or a block could still take the other.
func (f *Front) mayReplace(tx cmttypes.Tx, key cmttypes.TxKey) bool {
	return !f.Backend.Holds(key) && f.custody.find(key, isPromised) == nil && f.Ledger.termsOf(tx).foreign
}

// Spill takes what an unmodified peer has sent, and the backend has no room for. Such a peer cannot say what is owed, sends nothing twice,
// and may be the only way out for holders that are about to go.
func (f *Front) Spill(tx cmttypes.Tx, from p2p.Peer) {
	if !mux.Speaks(from) && !f.isLeaving() && !types.IsHeartbeatTx(tx) {
		key, sender, now := tx.Key(), fair.ClientAt(from.RemoteAddr().String()), f.now()
		f.custody.locked(func(b *custody.Book) { b.Spill(tx, key, sender, now) })
	}
}

func (f *Front) giveReceipt(ctx context.Context, to p2p.Peer, lasting bool, taken []*custody.Entry) {
	ctx, cancel := context.WithTimeout(ctx, custody.LongestPatience)
	defer cancel()
	var condition, keys []byte
	if lasting {
		condition = []byte{ifStaying}
	}
	for _, e := range taken {
		if f.custody.awaitDurable(ctx, e) {
			keys = append(keys, e.Key[:]...)
		}
	}
	if len(keys) > 0 && !f.isLeaving() { // or else it may have missed the count of what is to be seen to first
		sendNow(to, receipts.Envelope(&gogotypes.BytesValue{Value: append(condition, keys...)}))
	}
}
