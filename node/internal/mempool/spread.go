package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mempool/custody"
	"example.org/changeover/node/internal/mux"
)

// Near a handoff, what has waited for spreadAfter is copied to every peer. That is less than the gate stays armed.
// A peer that has had it all gets it again after spreadAgain, since it answers nothing that could be believed.
const spreadAfter, spreadAgain = 2 * time.Second, 30 * time.Second

// A cursor is how far one peer has been sent copies, and when it was last sent any.
type cursor struct {
	serial uint64
	sent   time.Time
}

// spread sends each peer its next request of copies, while this node and all that it has configured may be about to go.
// No node knows which of its peers are new validators, and those spread like any other, or their silence would show them.
func (f *Front) spread(before map[p2p.Peer]cursor) (after map[p2p.Peer]cursor) {
	near, _ := f.handoff()
	stopping := f.stopping.Load()
	if !near && !stopping && !f.isRetiring() {
		return nil
	}
	var kinds []byte
	due := f.custody.list(func(e *custody.Entry) bool {
		if !isPromised(e) || len(e.Tx) > custody.Largest || !stopping && time.Since(e.Since.Time) < spreadAfter {
			return false
		}
		kinds = append(kinds, kindOf(e.Stage(), false))
		return true
	})
	after = map[p2p.Peer]cursor{}
	for _, peer := range f.Peers() {
		at := before[peer]
		if time.Since(at.sent) > spreadAgain {
			at.serial = 0
		}
		next, _ := slices.BinarySearchFunc(due, at.serial+1, func(e *custody.Entry, serial uint64) int { return cmp.Compare(e.Serial, serial) })
		if next < len(due) && mux.Speaks(peer) {
			if count := sendCopies(peer, due[next:], kinds[next:]); count > 0 {
				at = cursor{due[next+count-1].Serial, time.Now()}
			}
		}
		after[peer] = at
	}
	return after
}

// sendCopies returns how many of the first entries it has sent. They are no more than one request holds, so that clients' requests find room.
func sendCopies(to p2p.Peer, entries []*custody.Entry, kinds []byte) (count int) {
	var byKind [requestKinds]cmttypes.Txs
	for bytes := 0; count < min(len(entries), requestTxs) && bytes < requestBytes; count++ {
		byKind[kinds[count]] = append(byKind[kinds[count]], entries[count].Tx)
		bytes += len(entries[count].Tx)
	}
	for kind, txs := range byKind {
		if !send([]p2p.Peer{to}, byte(kind), txs) {
			count = 0
		}
	}
	return count
}
