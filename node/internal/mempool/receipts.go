package mempool

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mempool/custody"
	"example.org/changeover/node/internal/mux"
)

const (
	// A request is full at so many transactions, or bytes.
	requestTxs, requestBytes = 256, 128 << 10
	seekEvery                = 100 * time.Millisecond
	// catchUpFor is how long a node that has started tries to catch up before it troubles peers with its log, most of which may have run.
	catchUpFor = 5 * time.Second
)

// The first byte of a request is its kind. Its transactions follow, as those that are owed do in a [txFile].
const (
	// fresh ones have had no code 0 yet.
	fresh byte = iota
	// owed ones may have had it. parting is the same from a node that is stopping.
	owed
	parting
	// secondhand ones are owed by a stranger's word, which gains nothing by being passed on.
	secondhand
	requestKinds
)

func kindOf(stage custody.Stage, stopping bool) byte {
	switch {
	case stage == custody.Asked:
		return fresh
	case stage == custody.Held:
		return secondhand
	case stopping:
		return parting
	}
	return owed
}

// ifStaying is added to that byte if only a lasting receipt will do. Such a receipt has it before its hashes.
const ifStaying = 0x10

func newBytes() *gogotypes.BytesValue { return new(gogotypes.BytesValue) }

var (
	requests = mux.Protocol[*gogotypes.BytesValue]{ID: mux.Custody, Lane: mux.Bulk, MaxBytes: custody.Largest + 2*requestBytes, New: newBytes}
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
			if f.Configured(from.ID()) && f.noteReceipt(cmttypes.TxKey(key), from, lasting) {
				f.preferred.Store(&keeper{from, lasting})
			}
		}
		return nil
	})
}

// noteReceipt reports whether that is news.
func (f *Front) noteReceipt(key cmttypes.TxKey, from p2p.Peer, lasting bool) bool {
	return f.custody.find(key, func(e *custody.Entry) bool {
		defer f.custody.wake(e)
		return f.custody.book.Receive(e, from, receiptOf(lasting))
	}) != nil
}

func receiptOf(lasting bool) custody.Receipt {
	if lasting {
		return custody.Lasting
	}
	return custody.Plain
}

// seekReceipts sees to it that a second node has each transaction: a new one at once, and any other when its twin has gone.
func (f *Front) seekReceipts(ctx context.Context) {
	overdue := time.NewTicker(seekEvery)
	defer overdue.Stop()
	var copied, pressed map[p2p.Peer]cursor
	var pressedAt time.Time
	for f.Peers != nil {
		select {
		case <-f.custody.wanting:
			f.ask((*custody.Book).Unasked)
			f.custody.gather()
		case <-overdue.C:
			if f.restored.Load() || f.stopping.Load() || time.Since(f.opened) > catchUpFor {
				f.ask(func(b *custody.Book) []*custody.Entry { return b.List(anyEntry) })
				if copied = f.spread(copied); copied == nil && time.Since(pressedAt) >= pressEvery {
					pressed, pressedAt = f.press(pressed), time.Now()
				}
			}
		case <-ctx.Done():
			return
		}
	}
}

// queries are transactions by whether they have been asked for before, and by the kind of their request.
type queries [2][requestKinds]cmttypes.Txs

// ask sends the requests that are due for some entries.
func (f *Front) ask(choose func(*custody.Book) []*custody.Entry) {
	peers := slices.DeleteFunc(f.Peers(), func(peer p2p.Peer) bool { return !mux.Speaks(peer) || !f.Configured(peer.ID()) })
	alone, stopping := len(peers) == 0 && f.Alone != nil && f.Alone(), f.stopping.Load()
	need := f.neededReceipt()
	if stopping { // any peer that is not is better than none
		need = custody.Plain
	}
	due := map[custody.Receipt]*queries{}
	f.custody.locked(func(b *custody.Book) {
		for _, e := range choose(b) {
			if alone && e.HasClient() {
				b.Waive(e)
				f.custody.wake(e)
			}
			if len(peers) == 0 {
				continue
			}
			if sought, before := e.Seek(need, time.Now()); sought != custody.NoReceipt {
				if due[sought] == nil {
					due[sought] = new(queries)
				}
				txs := &due[sought][min(before, 1)][kindOf(e.Stage(), stopping)]
				*txs = append(*txs, e.Tx)
			}
		}
	})
	for sought, q := range due {
		f.askPeers(peers, q, sought == custody.Lasting)
	}
}

// askPeers goes first to the peer that last gave a receipt, so that an account's transactions reach one peer in order.
// Only a receipt shows which peers stay, so for a lasting one it asks them all, until one has answered.
func (f *Front) askPeers(peers []p2p.Peer, q *queries, lasting bool) {
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	first, stopping := peers[:1], f.stopping.Load()
	switch preferred := f.preferred.Load(); {
	case stopping: // as most of them may be
		first = peers
	case preferred != nil && preferred.IsRunning() && (preferred.stays || !lasting):
		first = []p2p.Peer{preferred.Peer}
	case lasting:
		first = peers
	default:
		f.preferred.Store(&keeper{Peer: peers[0]})
	}
	if !stopping && !lasting && len(peers) > 2 {
		peers = slices.DeleteFunc(slices.Clone(peers), func(peer p2p.Peer) bool { return peer == first[0] })[:2]
	}
	var condition byte
	if lasting {
		condition = ifStaying
	}
	for _, kind := range []byte{parting, owed, secondhand, fresh} {
		send(peers, kind|condition, q[1][kind])
		send(first, kind|condition, q[0][kind])
	}
}

// A keeper is a peer that is asked for receipts.
type keeper struct {
	p2p.Peer
	stays bool
}

// send leaves out what finds no room, which is asked for again. It reports whether all did.
func send(peers []p2p.Peer, kind byte, txs cmttypes.Txs) bool {
	whole := true
	for len(txs) > 0 {
		text := []byte{kind}
		for count := 0; len(txs) > 0 && count < requestTxs && len(text) < requestBytes; count++ {
			text, txs = appendRecord(text, record{txs[0], custody.Owed}), txs[1:]
		}
		envelope := requests.Envelope(&gogotypes.BytesValue{Value: text})
		for _, peer := range peers {
			whole = sendNow(peer, envelope) && whole
		}
	}
	return whole
}

// sendNow does not leave a message in the connection's buffer, where by default it would wait 100 ms each way, and a client with it.
func sendNow(peer p2p.Peer, envelope p2p.Envelope) (queued bool) {
	if queued = peer.TrySend(envelope); queued {
		go comet.Flush(peer, seekEvery)
	}
	return queued
}
