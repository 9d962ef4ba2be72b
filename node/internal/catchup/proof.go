package catchup

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

const (
	// A block is costly, so peers that have delivered before are asked one at a time, and the others a few in each round.
	probeInterval = 500 * time.Millisecond
	untriedAtOnce = 2
	probeLife     = 30 * time.Second
	// spotCheckInterval is the same for all peers together, while the node's last block seems recent.
	spotCheckInterval = 2 * time.Second
	// askAhead is how long before a block is overdue the asking begins, so that the proof is there by then.
	askAhead = time.Second

	// A probe reaches so many blocks ahead. The nearest carries a commit that the node can always check, even at a handoff.
	nearest, farthest = 3, math.MaxInt32
	reachGrowth       = 8
)

// provenBy returns the height that a commit shows the chain to have reached. The node knows who signs the next two
// blocks. Beyond those, a third of its set includes someone honest, who votes only once the block before is decided.
func provenBy(state comet.State, commit *cmttypes.Commit) (int64, error) {
	switch next := max(state.LastBlockHeight+1, state.InitialHeight); commit.Height {
	case next:
		return next, state.Validators.VerifyCommitLight(state.ChainID, commit.BlockID, next, commit)
	case next + 1:
		return next + 1, state.NextValidators.VerifyCommitLight(state.ChainID, commit.BlockID, next+1, commit)
	default:
		return commit.Height - 1, state.NextValidators.VerifyCommitLightTrusting(state.ChainID, commit, light.DefaultTrustLevel)
	}
}

// A lack is a block that was proven before the node had it.
type lack struct {
	height int64
	since  time.Time
}

// Consider takes a commit from anywhere, and reports whether it proved anything.
func (r *Reactor) Consider(commit *cmttypes.Commit) bool {
	state, err := r.states.Load()
	if err != nil || state.IsEmpty() || commit.ValidateBasic() != nil {
		return false
	}
	height, err := provenBy(state, commit)
	if err != nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if height > r.proven {
		r.proven, r.proof = height, commit
		r.lacking = append(r.lacking, lack{height, time.Now()})
	}
	if height > max(state.LastBlockHeight+1, state.InitialHeight) {
		r.askingSince = time.Now()
	}
	return true
}

// Proof returns the commit that proved the most, or nil.
func (r *Reactor) Proof() *cmttypes.Commit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.proof
}

// reconsider forgets a proof whose signers the node has since seen leave. Validators
// who have handed over could otherwise hold a node that was behind in block sync for good.
func (r *Reactor) reconsider() {
	r.mu.Lock()
	proof := r.proof
	r.mu.Unlock()
	state, err := r.states.Load()
	if proof == nil || err != nil {
		return
	}
	if _, err := provenBy(state, proof); err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.proof == proof {
			r.proven, r.proof, r.lacking = 0, nil, nil
		}
	}
}

// Recall takes a height that was proven before the node restarted itself. Without its commit, it counts only for a start.
func (r *Reactor) Recall(proven int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.proven = max(r.proven, min(proven, r.height()+wideGap))
}

// WantsProof reports whether the node has cause to think that it is behind, and nothing has shown that yet. Either a peer
// claims to be ahead, or the blocks have stopped, as they do if it is cut off together with its peers. Proof outranks any validator's call.
func (v View) WantsProof() bool {
	stopped := !v.BlockSyncing && v.blockAge() > -askAhead
	return !v.behind() && (stopped || v.mayBeBehind() && slices.ContainsFunc(v.fresh(), v.isAhead))
}

// mayBeBehind is false of a node whose last block shows by its time that it is at the tip, unless its clock is slow.
func (v View) mayBeBehind() bool {
	return v.BlockSyncing || v.awaitsProof() || v.blockAge() > -askAhead
}

// isAhead reports whether a peer claims a block that would carry the commit of the node's next.
func (v View) isAhead(peer Report) bool { return peer.Height >= v.Height+2 }

// probe is the request for a block with which a peer can prove its claim, since each carries the commit of the one before.
type probe struct {
	sent      time.Time // or when the peer connected, so that a new identity goes to the back of the queue
	open      int64     // the height asked for, until the answer comes
	reach     int64
	tried     bool
	delivered bool // it has answered one with a true commit
}

// worthProbing reports whether a peer's proof could change what the node does.
func (r *Reactor) worthProbing(v View, peer *peerState) bool {
	claim := peer.report
	switch {
	case !v.isAhead(claim) || v.Now.Sub(claim.Asked) > reportLife, peer.open != 0 && v.Now.Sub(peer.sent) < probeLife:
		return false
	case v.BlockSyncing && !peer.delivered && (claim.Listed || !r.sync.listedServe):
		return true
	default:
		news := v.Proven <= v.Height || claim.Height-2 > v.Proven
		// Blocks that wait above the ceiling have not come, for all that block sync knows, and it would drop their sender.
		return news && (!v.behind() || claim.Height > v.Height+wideGap || len(peer.early) > 0)
	}
}

// askForProof goes round the peers that are ahead. One that never answers is in nobody's way, since none is waited for.
func (r *Reactor) askForProof(v View) {
	if !v.mayBeBehind() {
		r.spotCheck(v)
		return
	}
	var queue []p2p.Peer
	for peer, state := range r.peers {
		if r.worthProbing(v, state) {
			queue = append(queue, peer)
		}
	}
	slices.SortFunc(queue, func(a, b p2p.Peer) int {
		return cmp.Or(cmp.Compare(r.peers[a].rank(), r.peers[b].rank()), r.peers[a].sent.Compare(r.peers[b].sent))
	})
	untried := untriedAtOnce
	for _, peer := range queue {
		state, last := r.peers[peer], &r.lastStrangerProbe
		if r.outlook == (outlook{next: v.Height + 1, last: true}) {
			state.reach = nearest // block sync waits for this very proof
		}
		if state.report.Listed {
			last = &r.lastListedProbe
		}
		switch {
		case state.delivered && v.Now.Sub(*last) >= probeInterval:
			*last = v.Now
			state.send(v, peer)
		case !state.delivered && untried > 0:
			untried--
			state.send(v, peer)
		}
	}
}

// spotCheck asks the peer whose turn it is, of those that claim to be ahead, since a slow clock makes an old block seem recent.
// It asks for the peer's latest, though the node be proven behind already: each proof holds it back only until it has that block.
func (r *Reactor) spotCheck(v View) {
	if v.Now.Sub(r.lastSpotCheck) < spotCheckInterval {
		return
	}
	var next p2p.Peer
	for peer, state := range r.peers {
		free := state.open == 0 || v.Now.Sub(state.sent) >= probeLife
		if free && v.isAhead(state.report) && (next == nil || state.checkedBefore(r.peers[next])) {
			next = peer
		}
	}
	if next != nil {
		r.lastSpotCheck = v.Now
		r.peers[next].send(v, next)
	}
}

// checkedBefore lets no number of strangers keep a listed peer waiting.
func (p *peerState) checkedBefore(other *peerState) bool {
	if p.report.Listed != other.report.Listed {
		return p.report.Listed
	}
	return p.sent.Before(other.sent)
}

// rank puts first the listed peers that have not been asked yet. The rest take turns.
func (p *peerState) rank() int {
	if p.report.Listed && !p.tried {
		return 0
	}
	return 1
}

func (p *peerState) send(v View, peer p2p.Peer) {
	p.ask(v, peer, max(p.report.Base, min(p.report.Height, v.Height+p.reach)))
}

func (p *peerState) ask(v View, peer p2p.Peer, height int64) {
	if p.sent, p.tried = v.Now, true; peer.TrySend(p2p.Envelope{ChannelID: comet.BlockSyncChannel, Message: &blocksyncproto.BlockRequest{Height: height}}) {
		p.open = height
	}
}

// closeProbe reports whether an answer is to a probe.
func (r *Reactor) closeProbe(peer p2p.Peer, height int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := r.peers[peer]
	if state == nil || state.open == 0 || state.open != height {
		return false
	}
	state.open = 0
	return true
}

// judgeProbe blames nobody for a commit that cannot be checked: the validators may have changed by its height.
func (r *Reactor) judgeProbe(peer p2p.Peer, height int64, last *cmtproto.Commit) {
	commit, err := cmttypes.CommitFromProto(last)
	proved := err == nil && commit.Height == height-1 && r.Consider(commit)
	r.mu.Lock()
	defer r.mu.Unlock()
	if state := r.peers[peer]; state != nil && proved {
		state.delivered, state.reach = true, min(state.reach*reachGrowth, farthest)
	} else if state != nil {
		state.reach = nearest
	}
}
