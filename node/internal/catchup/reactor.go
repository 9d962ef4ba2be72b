package catchup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/serving"
)

// round is how often the reactor asks for proofs and brings block sync up to date.
const round = 100 * time.Millisecond

// Reactor stands between CometBFT's block sync and the peers, and has no channel of its own. It goes on
// asking peers for their heights after block sync has finished, has them prove those heights (proof.go), and
// tells block sync only of those who have (blocksync.go), and keeps it from getting past the hold (ceiling.go). Stock nodes answer too.
type Reactor struct {
	*comet.BlockSyncReactor
	// OnBlock, if set, sees each block before block sync does.
	OnBlock func(*cmtproto.Block)
	// Coming reports whether a height's block is on its way to consensus already, so that the feeder need not order it.
	Coming func(height int64) bool

	height func() int64
	states comet.StateStore
	listed func(p2p.ID) bool
	began  time.Time

	// answering has block sync take the copies of a block in the order in which answers notes them. It is taken before mu.
	answering sync.Mutex
	cameEarly chan struct{}
	feeder    feeder

	fromListed, fromStrangers overheard

	mu          sync.Mutex
	peers       map[p2p.Peer]*peerState
	lastReport  time.Time
	askingSince time.Time
	proven      int64
	proof       *cmttypes.Commit // of that height
	lacking     []lack           // lowest first
	ways        ways
	sync        syncState
	answers     answers
	outlook     outlook
	rejected    rejection
	// These are of peers that had delivered before. Anyone can deliver once, so strangers take their turns apart.
	lastListedProbe, lastStrangerProbe time.Time
	lastSpotCheck                      time.Time
}

type peerState struct {
	report Report
	// asked is when the question that is still open was sent.
	asked time.Time
	// unanswered counts the calls of Silent since the last report.
	unanswered int
	// supplies is set once the feeder has asked it for a block. Block sync has ended by then, and does not begin again.
	supplies atomic.Bool
	unpacks  atomic.Bool // see [packedBlocks]

	ping pinging
	probe
	admission
}

// NewReactor wraps a node's block sync reactor. height returns that of its last block, and
// listed whether the operator has named a peer. Block sync makes no progress without [Reactor.Run].
func NewReactor(inner *comet.BlockSyncReactor, height func() int64, states comet.StateStore, listed func(p2p.ID) bool) *Reactor {
	return &Reactor{
		BlockSyncReactor: inner, height: height, states: states, listed: listed, began: time.Now(), Coming: func(int64) bool { return false },
		peers: map[p2p.Peer]*peerState{}, answers: answers{}, cameEarly: make(chan struct{}, 1), feeder: feeder{orders: map[int64]*order{}, arrived: make(chan struct{}, 1)},
	}
}

// Run lasts until ctx ends. view returns a view that is complete.
func (r *Reactor) Run(ctx context.Context, view func() View) {
	var releasing sync.WaitGroup
	defer releasing.Wait()
	releasing.Go(func() { r.releaseEarlyBlocks(ctx) })
	for rounds := 0; wait.Beat(ctx, round); rounds++ {
		v := view()
		if rounds%int(time.Second/round) == 0 {
			r.seatValidators()
			if v.behind() {
				r.reconsider()
			}
		}
		r.mu.Lock()
		if v.behind() {
			r.askingSince = v.Now
		}
		r.askForRejected(v)
		r.askForProof(v)
		r.ways.update(v)
		r.ping(v)
		if v.BlockSyncing {
			r.steerBlockSync(v)
		} else {
			r.forgetEarlyBlocks()
		}
		r.mu.Unlock()
	}
}

// InitPeer counts the connection as the first question, since a peer reports as soon as it is made.
func (r *Reactor) InitPeer(peer p2p.Peer) p2p.Peer {
	r.limitBlocks(peer)
	if info, ok := peer.NodeInfo().(p2p.DefaultNodeInfo); ok && info.HasChannel(comet.BlockSyncChannel) {
		r.mu.Lock()
		r.peers[peer] = &peerState{asked: time.Now(), probe: probe{sent: time.Now(), reach: farthest}}
		r.mu.Unlock()
	}
	return r.BlockSyncReactor.InitPeer(peer)
}

// RemovePeer forgets the peer's report.
func (r *Reactor) RemovePeer(peer p2p.Peer, reason any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, invalid := reason.(comet.ErrInvalidBlock); invalid {
		r.rejected.after = r.height()
	}
	if state := r.peers[peer]; state != nil {
		r.dismiss(peer, state)
	}
	delete(r.peers, peer)
}

// Receive keeps heights and proofs from block sync, and passes on the rest.
func (r *Reactor) Receive(e p2p.Envelope) {
	switch message := e.Message.(type) {
	case *blocksyncproto.StatusResponse:
		if comet.ValidateBlockSyncMessage(message) == nil {
			r.noteReport(e.Src, message)
			return
		}
	case *blocksyncproto.BlockResponse:
		r.overhear(r.isListed(e.Src), message.Block)
		switch height := message.GetBlock().GetHeader().Height; {
		case height >= stockPingBase:
			r.noteStockAnswer(e.Src, height)
		case r.closeProbe(e.Src, height):
			r.judgeProbe(e.Src, height, message.Block.LastCommit)
		case r.supplies(e.Src):
			r.feeder.take(e.Src, r.isListed(e.Src), height, message)
		default:
			if r.OnBlock != nil {
				r.OnBlock(message.Block)
			}
			r.takeBlock(e, height)
		}
		return
	case *blocksyncproto.BlockRequest:
		if state := r.stateOf(e.Src); state != nil && state.unpacks.Load() {
			e.Src = packing{e.Src}
		}
	case *blocksyncproto.NoBlockResponse:
		if message.Height >= stockPingBase {
			r.noteStockAnswer(e.Src, message.Height)
			return
		}
		if r.closeProbe(e.Src, message.Height) || r.supplies(e.Src) {
			return
		}
	}
	serving.As(serving.Request, func() { r.BlockSyncReactor.Receive(e) })
}

func (r *Reactor) noteReport(peer p2p.Peer, status *blocksyncproto.StatusResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := r.peers[peer]
	if state == nil || state.asked.IsZero() {
		return
	}
	state.report = Report{Peer: peer.ID(), Base: status.Base, Height: status.Height, Listed: r.listed(peer.ID()), Asked: state.asked}
	if state.report.Listed && !mux.Speaks(peer) {
		r.ways.hearEnd(time.Now())
	}
	if time.Since(r.lastReport) > reportLife { // the node was paused, cut off, or has just started
		r.askingSince = time.Now()
	}
	if state.asked.After(r.lastReport) {
		r.lastReport = state.asked
	}
	state.asked, state.unanswered = time.Time{}, 0
}

// Complete adds to a view what the node has from its peers.
func (r *Reactor) Complete(v View) View {
	r.mu.Lock()
	defer r.mu.Unlock()
	v.Proven, v.AskingSince, v.Peers = r.proven, r.askingSince, make([]Report, 0, len(r.peers))
	v = r.ways.complete(v)
	if r.lacking = slices.DeleteFunc(r.lacking, func(l lack) bool { return l.height <= v.Height }); len(r.lacking) > 0 {
		v.LackingSince = r.lacking[0].since
	}
	for _, state := range r.peers {
		if !state.report.Asked.IsZero() {
			v.Peers = append(v.Peers, state.report)
		}
	}
	return v
}

// Poll asks each peer for a report.
func (r *Reactor) Poll() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer, state := range r.peers {
		if state.asked.IsZero() {
			state.asked = time.Now()
		}
		peer.TrySend(p2p.Envelope{ChannelID: comet.BlockSyncChannel, Message: &blocksyncproto.StatusRequest{}})
	}
}

// Silent returns the peers that have sent nothing for so many seconds. It is to
// be called once in each second in which the node was free to listen: silence is
// counted in calls too, so that a node does not blame its own pause on its peers.
func (r *Reactor) Silent(seconds int) (silent []p2p.Peer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer, state := range r.peers {
		state.unanswered++
		switch {
		case state.unanswered <= seconds:
		case !peer.IsRunning():
			delete(r.peers, peer) // it was refused after InitPeer, so RemovePeer will not come
		case peer.Status().RecvMonitor.Idle > time.Duration(seconds)*time.Second:
			silent = append(silent, peer)
		}
	}
	return silent
}
