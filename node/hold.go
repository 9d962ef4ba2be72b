package node

import (
	"math"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/cometbft/cometbft/statesync"

	"changeover/node/tip"
)

// joinerGrace covers the time in which a peer that has imported a snapshot
// starts its node, and has no height to report yet.
const joinerGrace = 20 * time.Second

// blockHold keeps blocks from being pruned while a peer still needs them.
// Otherwise a node that takes longer to import a snapshot than its peers keep
// the blocks after it would fetch one snapshot after another, and never arrive.
type blockHold struct {
	// limit is how long pruning may be held up without a break, since a need is only a peer's word.
	limit time.Duration

	mu      sync.Mutex
	joiners map[p2p.ID]joiner
	since   time.Time
}

type joiner struct {
	snapshot int64
	heard    time.Time
}

// retain returns the lowest block to keep, given that the application asks for
// wanted, that the node has base, and what its peers report.
func (h *blockHold) retain(wanted, base int64, peers []tip.Report, now time.Time) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	keep := wanted
	need := func(height int64) {
		if height >= base {
			keep = min(keep, height)
		}
	}
	for _, peer := range peers {
		if peer.Height > 0 {
			need(peer.Height + 1)
		}
	}
	for id, peer := range h.joiners {
		if now.Sub(peer.heard) > joinerGrace {
			delete(h.joiners, id)
		} else {
			need(peer.snapshot + 1)
		}
	}
	switch {
	case keep == wanted, !h.since.IsZero() && now.Sub(h.since) > h.limit:
		h.since = time.Time{}
		return wanted
	case h.since.IsZero():
		h.since = now
	}
	return keep
}

// hear notes a message of state sync. A peer that has asked for a chunk is taken
// to be busy with that snapshot for as long as it goes on asking what there is.
func (h *blockHold) hear(id p2p.ID, message any, now time.Time) {
	const maxJoiners = 1000
	h.mu.Lock()
	defer h.mu.Unlock()
	peer, known := h.joiners[id]
	if request, ok := message.(*syncproto.ChunkRequest); ok && request.Height < math.MaxInt64 && len(h.joiners) < maxJoiners {
		peer.snapshot, known = int64(request.Height), true
	}
	if known {
		h.joiners[id] = joiner{peer.snapshot, now}
	}
}

// snapshotServer is CometBFT's state sync reactor, overheard.
type snapshotServer struct {
	*statesync.Reactor
	hold *blockHold
}

func (s snapshotServer) Receive(e p2p.Envelope) {
	s.hold.hear(e.Src.ID(), e.Message, time.Now())
	s.Reactor.Receive(e)
}

// holdBlocks has the node keep what its peers need, and returns the reactor that learns what that is.
func (f *follower) holdBlocks() p2p.Reactor {
	hold := &blockHold{limit: f.config.HoldBlocks, joiners: map[p2p.ID]joiner{}}
	f.app.retain = func(wanted int64) int64 {
		return hold.retain(wanted, f.cmt.BlockStore().Base(), f.peers.Reports(), time.Now())
	}
	return snapshotServer{f.cmt.Switch().Reactor("STATESYNC").(*statesync.Reactor), hold}
}
