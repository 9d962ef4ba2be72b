package mempool

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/mux"
)

const (
	// largestKept is twice CometBFT's default limit on a transaction.
	largestKept = 2 << 20
	// A request is full at so many transactions, or bytes.
	requestTxs, requestBytes = 256, 128 << 10
	// inboxBytes bounds the requests that wait to be served, of configured peers and of strangers.
	inboxBytes = 16 << 20

	// firstPatience is how long the first peer has, before two others are asked. Each later round has twice as long.
	firstPatience, longestPatience = 500 * time.Millisecond, 4 * time.Second
	seekEvery                      = 100 * time.Millisecond
)

// The first byte of a request says whether a client may have had code 0 for its transactions, and if so whether the sender is stopping.
// They follow as in a [txFile].
const fresh, owed, parting = 0, 1, 2

// ifStaying is added to that byte if only a lasting receipt will do. Such a receipt has it before its hashes.
const ifStaying = 0x10

func newBytes() *gogotypes.BytesValue { return new(gogotypes.BytesValue) }

var (
	requests = mux.Protocol[*gogotypes.BytesValue]{ID: mux.Custody, Lane: mux.Bulk, MaxBytes: largestKept + 2*requestBytes, New: newBytes}
	// receipts are hashes, end to end.
	receipts = mux.Protocol[*gogotypes.BytesValue]{ID: mux.CustodyReceipts, Lane: mux.Urgent, MaxBytes: requestTxs*cmttypes.TxKeySize + 8, New: newBytes}
)

// Requests takes peers' requests for custody.
func (f *Front) Requests() mux.Handler {
	return requests.Handler(func(from p2p.Peer, message *gogotypes.BytesValue) error {
		if len(message.Value) == 0 {
			return errors.New("a request for custody is empty")
		}
		if f.Configured(from.ID()) {
			f.fromConfigured.put(request{from, message.Value})
		} else {
			f.fromStrangers.put(request{from, message.Value})
		}
		return nil
	})
}

// Receipts takes peers' answers. A stranger's word is worth nothing: it costs nothing to give, and cannot be checked.
func (f *Front) Receipts() mux.Handler {
	return receipts.Handler(func(from p2p.Peer, message *gogotypes.BytesValue) error {
		keys, lasting := message.Value, false
		if len(keys)%cmttypes.TxKeySize == 1 {
			keys, lasting = bytes.CutPrefix(keys, []byte{ifStaying})
		}
		if len(keys)%cmttypes.TxKeySize != 0 {
			return errors.New("a receipt is no list of hashes")
		}
		for key := range slices.Chunk(keys, cmttypes.TxKeySize) {
			if f.Configured(from.ID()) && f.custody.noteReceipt(cmttypes.TxKey(key), from, lasting) {
				f.preferred.Store(&keeper{from, lasting})
			}
		}
		return nil
	})
}

// seekReceipts sees to it that a second node has each transaction: a new one at once, and any other when its twin has gone.
func (f *Front) seekReceipts(ctx context.Context) {
	overdue := time.NewTicker(seekEvery)
	defer overdue.Stop()
	for f.Peers != nil {
		select {
		case <-f.custody.wanting:
			f.ask(f.custody.takeUnasked())
			f.custody.gather()
		case <-overdue.C:
			if f.restored.Load() { // until then most may have run long ago
				lasting := f.seeksLasting()
				f.ask(f.custody.list(func(e *entry) bool { return e.isDue(lasting) }))
			}
		case <-ctx.Done():
			return
		}
	}
}

func (c *custody) takeUnasked() (entries []*entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entries, c.unasked = c.unasked, nil
	return entries
}

// lacksTwin leaves it to the node that asked for a receipt to find a lasting one, for as long as that node is there.
func (e *entry) lacksTwin(lasting bool) bool {
	return e.wanted && len(e.tx) <= largestKept && (e.twin == nil || !e.twin.IsRunning() || lasting && !e.lasting && (e.receipted || e.chained))
}

func (e *entry) isDue(lasting bool) bool {
	return e.lacksTwin(lasting) && (e.asks == 0 || e.sought != e.seeks(lasting) || time.Since(e.askedAt) > min(firstPatience<<min(e.asks-1, 8), longestPatience))
}

// seeks is whether to ask for a lasting receipt. For what is owed and has lost its twin, any peer comes first.
func (e *entry) seeks(lasting bool) bool { return lasting && (!e.owed || !e.lacksTwin(false)) }

func (f *Front) ask(entries []*entry) {
	var ofAny, ofStaying []*entry
	lasting := f.seeksLasting()
	f.custody.mu.Lock()
	for _, e := range entries {
		if len(e.tx) > largestKept { // the peer would hang up
			continue
		}
		if e.sought != e.seeks(lasting) {
			e.asks, e.sought = 0, !e.sought
		}
		if e.sought {
			ofStaying = append(ofStaying, e)
		} else {
			ofAny = append(ofAny, e)
		}
	}
	f.custody.mu.Unlock()
	f.askPeers(ofAny, false)
	f.askPeers(ofStaying, true)
}

// askPeers goes first to the peer that last gave a receipt, so that an account's transactions reach one peer in order.
// Only a receipt shows which peers stay, so for a lasting one it asks them all, until one has answered.
func (f *Front) askPeers(entries []*entry, lasting bool) {
	if len(entries) == 0 {
		return
	}
	peers := slices.DeleteFunc(f.Peers(), func(peer p2p.Peer) bool { return !mux.Speaks(peer) || !f.Configured(peer.ID()) })
	if len(peers) == 0 {
		if f.Alone != nil && f.Alone() {
			f.custody.waiveReceipts(entries)
		}
		return
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	first := peers[:1]
	switch preferred := f.preferred.Load(); {
	case preferred != nil && preferred.IsRunning() && (preferred.stays || !lasting):
		first = []p2p.Peer{preferred.Peer}
	case lasting:
		first = peers
	default:
		f.preferred.Store(&keeper{Peer: peers[0]})
	}
	stopping := f.stopping.Load()
	if !stopping && !lasting && len(peers) > 2 { // one that is stopping asks them all, since most may be stopping with it
		peers = slices.DeleteFunc(slices.Clone(peers), func(peer p2p.Peer) bool { return peer == first[0] })[:2]
	}
	var groups [2][3]cmttypes.Txs // by whether they were asked for before, and by kind
	f.custody.mu.Lock()
	for _, e := range entries {
		kind := fresh
		if e.owed && stopping {
			kind = parting
		} else if e.owed {
			kind = owed
		}
		groups[min(e.asks, 1)][kind] = append(groups[min(e.asks, 1)][kind], e.tx)
		e.asks, e.askedAt = e.asks+1, time.Now()
	}
	f.custody.mu.Unlock()
	var condition byte
	if lasting {
		condition = ifStaying
	}
	for _, kind := range []byte{parting, owed, fresh} {
		send(peers, kind|condition, groups[1][kind])
		send(first, kind|condition, groups[0][kind])
	}
}

// A keeper is a peer that is asked for receipts.
type keeper struct {
	p2p.Peer
	stays bool
}

// send leaves out what finds no room, which is asked for again.
func send(peers []p2p.Peer, kind byte, txs cmttypes.Txs) {
	for len(txs) > 0 {
		text := []byte{kind}
		for count := 0; len(txs) > 0 && count < requestTxs && len(text) < requestBytes; count++ {
			text, txs = appendRecord(text, txs[0]), txs[1:]
		}
		envelope := requests.Envelope(&gogotypes.BytesValue{Value: text})
		for _, peer := range peers {
			sendNow(peer, envelope)
		}
	}
}

// sendNow does not leave a message in the connection's buffer, where by default it would wait 100 ms each way, and a client with it.
func sendNow(peer p2p.Peer, envelope p2p.Envelope) {
	if peer.TrySend(envelope) {
		go comet.Flush(peer, seekEvery)
	}
}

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

// take keeps only what its own backend holds, so a stranger can have it store no more than a broadcast would, and a full node
// gives no receipt. The exception is what a configured peer owes, and may be about to take away. A node that is leaving takes nothing.
func (f *Front) take(ctx context.Context, r request) (taken []*entry) {
	if r.text[0]&ifStaying != 0 && !f.mayPromiseToStay(r.from.ID()) {
		return nil
	}
	configured, kind := f.Configured(r.from.ID()), r.text[0]&^ifStaying
	urgent := configured && kind != fresh
	why := grounds{twin: r.from, stranger: !configured, parting: configured && kind == parting}
	txs := readRecords(r.text[1:], requestTxs)
	if foreseer, can := f.Backend.(Foreseer); can && configured && !urgent && len(txs) > 1 && !f.isLeaving() {
		foreseer.Foresee(txs[1:])
	}
	for _, tx := range txs {
		if f.Peers == nil || f.isLeaving() || !f.restored.Load() && !urgent {
			break
		}
		tx = bytes.Clone(tx) // or whoever keeps it would keep all of the request
		key := tx.Key()
		if !urgent && !f.Backend.Holds(key) {
			err := f.Backend.Admit(ctx, Offer{Tx: tx, Key: key, From: fair.ClientAt(r.from.RemoteAddr().String()), Since: time.Now(), Owed: configured})
			if err != nil && !configured {
				break
			} else if err != nil {
				continue
			}
		}
		if e := f.custody.add(tx, key, why); e != nil {
			taken = append(taken, e)
		}
	}
	return taken
}

func (f *Front) giveReceipt(ctx context.Context, to p2p.Peer, lasting bool, taken []*entry) {
	ctx, cancel := context.WithTimeout(ctx, longestPatience)
	defer cancel()
	var keys []byte
	if lasting {
		keys = []byte{ifStaying}
	}
	for _, e := range taken {
		select {
		case <-e.synced:
			keys = append(keys, e.key[:]...)
		case <-ctx.Done():
			return
		}
	}
	if !f.isLeaving() { // or else it may have missed the count of what is to be seen to first
		sendNow(to, receipts.Envelope(&gogotypes.BytesValue{Value: keys}))
	}
}
