package pool

import (
	"slices"
	"sync"

	"github.com/cometbft/cometbft/p2p"
)

// Several seconds of a busy chain: older transactions have been checked, and have reached every peer that keeps up.
const latelyBytes, latelyHeld = 4 << 20, 16_384

// Holdings tell compact blocks which transactions the node has at hand, and which its listed peers have. A mistake costs a round trip.
type Holdings struct {
	pool *Pool

	mu     sync.Mutex
	lately [2][]incoming // from listed peers, checked or not. The first is the newer, and is only appended to.
	bytes  int           // of that one
}

// Holdings are kept from this call on, which comes before the node starts.
func (p *Pool) Holdings() *Holdings {
	p.holdings = &Holdings{pool: p}
	return p.holdings
}

// Each yields what waits in the pool, under its lock, and then what has lately come.
func (h *Holdings) Each(yield func(ID, []byte) bool) {
	if !h.eachWaiting(yield) {
		return
	}
	h.mu.Lock()
	lately := h.lately
	h.mu.Unlock()
	for _, generation := range lately {
		for _, in := range slices.Backward(generation) {
			if !yield(in.id, in.tx) {
				return
			}
		}
	}
}

func (h *Holdings) eachWaiting(yield func(ID, []byte) bool) bool {
	h.pool.queue.listing.RLock()
	defer h.pool.queue.listing.RUnlock()
	for _, class := range h.pool.queue.arrived {
		if slices.ContainsFunc(class, func(e *entry) bool { return !yield(e.id, e.tx) }) {
			return false
		}
	}
	return true
}

// IsWith reports whether a listed peer has sent, offered or been sent a transaction, or has had a whole block's time to fetch it.
func (h *Holdings) IsWith(connection p2p.Peer, id ID) bool {
	if connection.Get(peerKey).(*peer).has.Has(id.prefix()) {
		return true
	}
	e := h.pool.get(id)
	return e != nil && e.height < h.pool.Height()-1
}

// note takes what a peer has. h is nil unless holdings are kept.
func (h *Holdings) note(p *peer, ids ...ID) {
	if h != nil && p.listed {
		for _, id := range ids {
			p.has.Add(id.prefix())
		}
	}
}

// arrived takes what a peer has sent, to this node and perhaps to some of its others.
func (h *Holdings) arrived(from *peer, txs []inboxTx, peers []*peer) {
	if h == nil || !from.listed {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range txs {
		for _, p := range peers {
			if l.told.has(p) {
				h.note(p, l.id)
			}
		}
		h.lately[0], h.bytes = append(h.lately[0], incoming{id: l.id, tx: l.tx}), h.bytes+l.size()
	}
	if h.bytes > latelyBytes {
		h.lately, h.bytes = [2][]incoming{nil, h.lately[0]}, 0
	}
}
