package statesync

import (
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/cometbft/cometbft/statesync"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/tip"
)

const (
	// needLife lets a peer that has closed its connection be out of touch while it starts again.
	needLife = 15 * time.Second
	// mostPruned bounds the pause of the commit that ends a long hold.
	mostPruned = 256
	// A node that is leftBehind blocks below a peer may have been the one that was cut off.
	leftBehind = 10
)

// pruningLimit keeps blocks from being pruned while a peer still needs them.
// Otherwise a node that takes longer to import a snapshot than its peers keep
// the blocks after it would fetch one snapshot after another, and never arrive.
//
// It does so only for peers that the operator has listed, since anyone else could fill the disk just by asking.
type pruningLimit struct {
	listed func(p2p.ID) bool
	// limit is how long pruning may be held up without a break, since a need is only a peer's word.
	limit time.Duration

	mu    sync.Mutex
	needs map[p2p.ID]need
	// cutOff has the peers whose connections fell silent. Such a peer has not chosen to leave, so its need lasts for the limit.
	cutOff map[p2p.ID]bool
	since  time.Time
	// released is the height below which the last hold that ran out has let blocks go.
	released int64
}

func newPruningLimit(listed func(p2p.ID) bool, limit time.Duration) *pruningLimit {
	return &pruningLimit{listed: listed, limit: limit, needs: map[p2p.ID]need{}, cutOff: map[p2p.ID]bool{}}
}

// need is the first block that a peer lacks.
type need struct {
	height int64
	heard  time.Time
}

// retain returns the lowest block to keep, given that the application asks for
// wanted, that the node has base, and what its peers report.
func (h *pruningLimit) retain(wanted, base int64, peers []catchup.Report, now time.Time) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, report := range peers {
		if report.Height > 0 { // a peer that has just imported a snapshot has no block yet
			h.note(report.Peer, need{report.Height + 1, report.Asked})
		}
	}
	keep := wanted
	for peer, need := range h.needs {
		if now.Sub(need.heard) > needLife && !h.cutOff[peer] {
			delete(h.needs, peer)
		} else if need.height >= max(base, h.released) {
			keep = min(keep, need.height)
		}
	}
	switch {
	case keep == wanted:
		h.since = time.Time{}
	case h.since.IsZero():
		h.since = now
	case now.Sub(h.since) > h.limit:
		h.since, h.released, keep = time.Time{}, wanted, wanted
	}
	return min(keep, base+mostPruned)
}

// lose notes why a peer's connection has ended.
func (h *pruningLimit) lose(peer p2p.ID, reason error, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.listed(peer) || errors.Is(reason, net.ErrClosed) { // which only echoes the true reason, before or after it
		return
	}
	if known, ok := h.needs[peer]; ok && h.cutOff[peer] { // it is back, and its first connection may end before it has reported
		h.note(peer, need{known.height, now})
	}
	h.cutOff[peer] = errors.Is(reason, tip.ErrSilent)
}

// doubtSilences stops counting peers as cut off if the chain has gone on without this node, whose last block is given.
// They may have left meanwhile, as old validators do at a handoff. If not, the nodes that kept up hold their blocks.
func (h *pruningLimit) doubtSilences(height int64, peers []catchup.Report, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.ContainsFunc(peers, func(r catchup.Report) bool { return h.listed(r.Peer) && r.Height >= height+leftBehind }) {
		return
	}
	for peer, known := range h.needs {
		if h.cutOff[peer] {
			h.note(peer, need{known.height, now})
		}
	}
	clear(h.cutOff)
}

// hear notes a message of state sync. A peer that has asked for a chunk is taken
// to be busy with that snapshot for as long as it goes on asking what there is.
func (h *pruningLimit) hear(peer p2p.ID, message any, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if request, ok := message.(*syncproto.ChunkRequest); ok && request.Height < math.MaxInt64 {
		h.note(peer, need{int64(request.Height) + 1, now})
	} else if known, ok := h.needs[peer]; ok {
		h.note(peer, need{known.height, now})
	}
}

// ask notes that a peer will need the blocks from a height on.
func (h *pruningLimit) ask(peer p2p.ID, from int64, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.note(peer, need{from, now})
}

func (h *pruningLimit) note(peer p2p.ID, latest need) {
	if h.listed(peer) {
		h.needs[peer] = latest
	}
}

// snapshotServer is CometBFT's state sync reactor, overheard.
type snapshotServer struct {
	*statesync.Reactor
	hold *pruningLimit
}

func (s snapshotServer) Receive(e p2p.Envelope) {
	if offer, offers := e.Message.(*syncproto.SnapshotsResponse); offers {
		noteOffer(e.Src, int64(offer.Height))
	}
	s.hold.hear(e.Src.ID(), e.Message, time.Now())
	s.Reactor.Receive(e)
}

func (s snapshotServer) RemovePeer(peer p2p.Peer, reason any) {
	failure, _ := reason.(error)
	s.hold.lose(peer.ID(), failure, time.Now())
	s.Reactor.RemovePeer(peer, reason)
}

// reports are the peers' last. One that had no block when it was asked may have joined consensus since.
func (k *Keeper) reports() []catchup.Report {
	reports := slices.Clone(k.Tip.Now().View.Peers)
	for i, report := range reports {
		if report.Height > 0 {
			continue
		}
		if peer := k.Node.Switch().Peers().Get(report.Peer); peer != nil {
			reports[i].Height = comet.HeightOf(peer) - 1
		}
	}
	return reports
}

// limitPruning has the node keep what its peers need, and returns the reactor that learns what that is.
func (k *Keeper) limitPruning() p2p.Reactor {
	k.App.Retain = func(wanted int64) int64 {
		blocks, peers, now := k.Node.BlockStore(), k.reports(), time.Now()
		k.hold.doubtSilences(blocks.Height(), peers, now)
		return k.hold.retain(wanted, blocks.Base(), peers, now)
	}
	return snapshotServer{comet.Reactor(k.Node.Switch(), "STATESYNC").(*statesync.Reactor), k.hold}
}
