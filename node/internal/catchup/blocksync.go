package catchup

import (
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
)

// CometBFT's block sync lasts until no peer claims to be ahead, and waits 15 s for each that then sends nothing.
// Identities are free, so anyone could keep a node in it for ever. Here it is told a peer's height only once that
// peer has delivered a proof, and it is told that it is done once nobody has proven otherwise.

const (
	// starvedAfter is how long strangers may serve block sync without bringing the node nearer the tip.
	starvedAfter = 15 * time.Second
	// restAfterStarving is how long the node then leaves catching up to consensus, where no peer can get in another's way.
	restAfterStarving = 2 * time.Minute
	// stuckAfter is how long block sync may first stand still before it is made to ask again.
	stuckAfter = 5 * time.Second
)

// admission is what block sync knows of a peer.
type admission struct {
	told      Report                 // zero unless it is admitted
	dismissed bool                   // blocks that were asked of it may still come
	early     map[int64]p2p.Envelope // its blocks that are above the ceiling
}

type syncState struct {
	listedServe bool     // a listed peer has delivered, and has the next block
	finisher    p2p.Peer // nil unless block sync has been told that it is done
	starved     time.Time

	// When the node was last at work, or had none to do, and how often it has been stuck since it started.
	moved  time.Time
	height int64
	stucks int

	// What has been seen since the gap was last measured.
	measured     time.Time
	gap          int64
	rounds, busy int
}

// finisher is a peer that exists only for block sync, which will not finish without one. It has no blocks.
type finisher struct{ p2p.Peer }

func (finisher) ID() p2p.ID { return "nobody-is-ahead" }

// beyondConsensus reports whether a height is too far to leave to consensus. Block sync finishes two blocks short of the highest claim.
func (v View) beyondConsensus(height int64) bool { return height > v.Height+2 }

// needsBlockSync waits for claims to be proven only while the last block is old: near the tip, each new block
// would renew the wait. It counts old reports too, since a node that is short of CPU has no others.
func (v View) needsBlockSync() bool {
	return v.beyondConsensus(v.Proven) ||
		v.Slow() && v.awaitsProof() && slices.ContainsFunc(v.Peers, func(claim Report) bool { return v.beyondConsensus(claim.Height) })
}

// mayTell keeps from block sync a claim that would hold it when it is not needed, or end it while the node is proven behind.
func (v View) mayTell(claim Report, needed bool) bool {
	if v.beyondConsensus(claim.Height) {
		return needed
	}
	return !needed || !v.beyondConsensus(v.Proven)
}

func (r *Reactor) steerBlockSync(v View) {
	needed := v.needsBlockSync() && v.Now.Sub(r.sync.starved) > restAfterStarving
	r.sync.listedServe = false
	for _, state := range r.peers {
		if state.delivered && state.report.Listed && state.report.has(v.Height+1) && v.beyondConsensus(state.report.Height) {
			r.sync.listedServe = true
		}
	}
	stuck := r.sync.stuck(v)
	var anyone p2p.Peer
	for peer, state := range r.peers {
		if state.dismissed && state.told == (Report{}) {
			// Block sync may have missed the news, if the other peer that it had asked for a block went at the same time.
			r.BlockSyncReactor.RemovePeer(peer, nil)
		}
		if !stuck && state.delivered && (state.report.Listed || !r.sync.listedServe) && v.mayTell(state.report, needed) {
			r.admit(peer, state)
		} else {
			r.dismiss(peer, state)
		}
		if v.Now.Sub(state.report.Asked) <= reportLife {
			anyone = peer
		}
	}
	if !needed && r.sync.finisher == nil && anyone != nil {
		r.sync.finisher = finisher{anyone}
		r.BlockSyncReactor.Receive(p2p.Envelope{Src: r.sync.finisher, Message: &blocksyncproto.StatusResponse{}})
	} else if needed && r.sync.finisher != nil {
		r.BlockSyncReactor.RemovePeer(r.sync.finisher, nil)
		r.sync.finisher = nil
	}
	r.sync.measure(v)
}

func (r *Reactor) admit(peer p2p.Peer, state *peerState) {
	if claim := state.report; claim != state.told {
		if state.told = claim; state.early == nil {
			state.early = map[int64]p2p.Envelope{}
		}
		r.BlockSyncReactor.Receive(p2p.Envelope{Src: peer, Message: &blocksyncproto.StatusResponse{Base: claim.Base, Height: claim.Height}})
	}
}

func (r *Reactor) dismiss(peer p2p.Peer, state *peerState) {
	if state.told != (Report{}) {
		state.admission = admission{dismissed: true}
		r.BlockSyncReactor.RemovePeer(peer, nil)
		go r.askAgain(peer)
	}
}

// stuck is true for one round if block sync may have lost a request as peers came and went, for which it would wait half a minute.
// With every peer dismissed, it asks anew. That costs the blocks that are on their way, so the patience doubles each time, in case they are merely slow.
func (s *syncState) stuck(v View) bool {
	onOffer := slices.ContainsFunc(v.fresh(), func(peer Report) bool { return peer.has(v.Height + 1) })
	if v.Executing || v.Height != s.height || !onOffer || !v.beyondConsensus(v.Proven) || s.moved.IsZero() {
		s.moved, s.height = v.Now, v.Height
	}
	if v.Now.Sub(s.moved) < stuckAfter<<s.stucks {
		return false
	}
	s.moved = v.Now
	s.stucks++
	return true
}

// measure notices strangers who deliver a proof and then withhold blocks, or send them by drops.
func (s *syncState) measure(v View) {
	if s.rounds++; v.Executing {
		s.busy++
	}
	gap := v.Proven - v.Height
	onOffer := slices.ContainsFunc(v.fresh(), func(peer Report) bool { return peer.has(v.Height + 1) })
	if v.behind() && onOffer && !s.listedServe && !s.measured.IsZero() {
		if v.Now.Sub(s.measured) < starvedAfter {
			return
		}
		if gap >= s.gap && 2*s.busy < s.rounds {
			s.starved = v.Now
		}
	}
	s.measured, s.gap, s.rounds, s.busy = v.Now, gap, 0, 0
}

// Starved reports whether block sync was lately given up for want of peers that deliver. Starting it again would not help yet.
func (r *Reactor) Starved() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.sync.starved) <= restAfterStarving
}
