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

// pressEvery is the time between two requests to one peer, of what is overdue. The cause may be that its link is full.
const pressEvery = time.Second

// A cursor is how far one peer has been sent copies, when it was sent the first, and when the last.
type cursor struct {
	serial      uint64
	began, sent time.Time
}

// spread sends each peer its next request of copies, while this node and all that it has configured may be about to go.
// No node knows which of its peers are new validators, and those spread like any other, or their silence would show them.
func (f *Front) spread(before map[p2p.Peer]cursor) (after map[p2p.Peer]cursor) {
	near, _ := f.handoff()
	stopping := f.stopping.Load()
	if !near && !stopping && !f.isRetiring() {
		return nil
	}
	isDue := func(e *custody.Entry) bool {
		return isPromised(e) && (stopping || time.Since(e.Since.Time) >= spreadAfter)
	}
	return f.copyToPeers(before, isDue, func(at cursor, _ bool) bool { return time.Since(at.sent) > spreadAgain })
}

// press does the same at any other time, with what is overdue. A peer that has configured this node then owes it too, whatever its own
// price, and presses it in its turn. Quotes go only to configured peers, so this follows a quote's way back to its validator.
func (f *Front) press(before map[p2p.Peer]cursor) (after map[p2p.Peer]cursor) {
	return f.copyToPeers(before, (*custody.Entry).Overdue, func(at cursor, hasAll bool) bool { return hasAll && time.Since(at.began) > spreadAgain })
}

func (f *Front) copyToPeers(before map[p2p.Peer]cursor, isDue func(*custody.Entry) bool, startsOver func(at cursor, hasAll bool) bool) (after map[p2p.Peer]cursor) {
	var kinds []byte
	due := f.custody.list(func(e *custody.Entry) bool {
		if !isDue(e) || len(e.Tx) > custody.Largest {
			return false
		}
		kinds = append(kinds, kindOf(e.Stage(), false))
		return true
	})
	after = map[p2p.Peer]cursor{}
	for _, peer := range f.Peers() {
		at := before[peer]
		next, _ := slices.BinarySearchFunc(due, at.serial+1, func(e *custody.Entry, serial uint64) int { return cmp.Compare(e.Serial, serial) })
		if at.serial == 0 || startsOver(at, next == len(due)) {
			at, next = cursor{began: time.Now()}, 0
		}
		if next < len(due) && mux.Speaks(peer) {
			if count := sendCopies(peer, due[next:], kinds[next:]); count > 0 {
				at.serial, at.sent = due[next+count-1].Serial, time.Now()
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
