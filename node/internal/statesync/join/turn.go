package join

import (
	"math"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
)

// A false snapshot shows only at its end, and may be any length. So a download from strangers has a turn, which ends once
// it has cost what another peer's snapshot would. Honest peers' snapshots are of much the same size, and never end each other's.
// The other may be the false one, so turns are twice as long each time that they have gone round.

// turns is the part of [offers] that knows whose turn it is, and how long.
type turns struct {
	sponsor   p2p.ID         // the peer for whose sake the snapshot was chosen
	cutShort  map[p2p.ID]int // the sponsors whose turns of the present length have run out
	doublings int
}

// turnIsOver is told how long a download has taken, and how many chunks it has brought. timeout is that of one request.
func (o *offers) turnIsOver(id offerID, took time.Duration, chunks int, timeout time.Duration) bool {
	holders := o.holders(id)
	o.mu.Lock()
	defer o.mu.Unlock()
	rival, waiting := o.shortestRival(holders, time.Now())
	spent := max(int64(took/timeout), int64(chunks/2)) >> o.doublings // in requests
	return waiting && spent >= stuckRequests+int64(rival)
}

// shortestRival returns the chunks of the shortest snapshot that waits for its turn. A liar's does not
// count. A listed peer's counts as empty, since it is to be preferred, and so does the swarm.
func (o *offers) shortestRival(holders []p2p.ID, now time.Time) (chunks uint32, waiting bool) {
	if _, listed := o.bestOf(o.listed, now); listed || o.inSwarm != nil && o.inSwarm() {
		return 0, true
	}
	chunks = math.MaxUint32
	for peer, listings := range o.byPeer {
		if o.listedOnly || slices.Contains(holders, peer) || o.strikes[peer] > o.attempts {
			continue
		}
		for _, l := range listings {
			if now.Sub(l.seen) <= offerLife {
				chunks, waiting = min(chunks, l.Chunks), true
			}
		}
	}
	return chunks, waiting
}

// endTurn sends only the sponsor to the back of the queue. Or a stranger could offer an honest peer's snapshot, and use up that peer's turns.
func (o *offers) endTurn() {
	if o.cutShort[o.sponsor] > 0 {
		o.doublings, o.cutShort = o.doublings+1, nil
	}
	o.cutShort = remember(o.cutShort, o.sponsor, 1)
	o.sendBack(o.sponsor, 1)
}
