package guard

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"

	"changeover/internal/wait"
	"changeover/node/dial"
)

// Channel is the p2p channel on which guards exchange bulletins.
const Channel = 0x70

const tickInterval = 100 * time.Millisecond

// A reactor keeps one bulletin for each peer, and reads it at most once a tick.
type reactor struct {
	p2p.BaseReactor
	guard *Guard
	chain chain

	persistentPeers string

	stop    context.CancelFunc
	stopped chan struct{}

	mu    sync.Mutex
	inbox map[p2p.Peer][]byte // the latest bulletin not yet read

	// Only the ticking goroutine touches these.
	links  map[p2p.Peer]*link
	doubt  string
	warned bool
}

// A link is what has passed over one connection.
type link struct {
	heard bulletin
	sent  []byte
}

// Attach connects the guard to the node that it signs for, and must be called
// before that starts. Every node should have a guard, validator or not, since
// any may be the one that saw a signature.
func (g *Guard) Attach(n *cmtnode.Node) error {
	env, err := n.ConfigureRPC()
	if err != nil {
		return err
	}
	state, ok := env.ConsensusState.(*consensus.State)
	if !ok {
		return fmt.Errorf("the signing guard can't follow a %T", env.ConsensusState)
	}
	r := &reactor{
		guard: g, inbox: map[p2p.Peer][]byte{}, persistentPeers: n.Config().P2P.PersistentPeers,
		chain: chain{consensus: state, syncing: n.ConsensusReactor().WaitSync, blocks: n.BlockStore(), started: time.Now()},
	}
	r.BaseReactor = *p2p.NewBaseReactor("Guard", r)
	r.SetLogger(n.Logger.With("module", "guard"))
	cmtnode.CustomReactors(map[string]p2p.Reactor{"GUARD": r})(n)
	return nil
}

func (*reactor) GetChannels() []*p2p.ChannelDescriptor {
	const envelopeBytes = 16
	return []*p2p.ChannelDescriptor{{
		ID:                  Channel,
		Priority:            5,
		SendQueueCapacity:   1,
		RecvMessageCapacity: maxBulletinBytes + envelopeBytes,
		MessageType:         &gogotypes.BytesValue{},
	}}
}

func (r *reactor) Receive(e p2p.Envelope) {
	if message, ok := e.Message.(*gogotypes.BytesValue); ok {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.inbox[e.Src] = message.Value
	}
}

func (r *reactor) OnStart() error {
	ctx, stop := context.WithCancel(context.Background())
	r.stop, r.stopped = stop, make(chan struct{})
	// A neighbour's grace is shorter than CometBFT's pause after one failed dial.
	go dial.Keep(ctx, r.Switch, r.persistentPeers)
	go r.run(ctx)
	return nil
}

// OnStop waits for the last tick, since the node closes its stores next.
func (r *reactor) OnStop() {
	r.stop()
	<-r.stopped
}

func (r *reactor) run(ctx context.Context) {
	defer close(r.stopped)
	for more := true; more; more = wait.Sleep(ctx, tickInterval) {
		r.tick()
	}
}

func (r *reactor) tick() {
	r.readInbox()
	heard := make(map[string]bulletin, len(r.links))
	var heights []int64
	for peer, l := range r.links {
		heard[string(peer.ID())] = l.heard
		heights = append(heights, l.heard.Height)
	}

	o := r.guard.tick(r.chain.view(), heard, r.chain.signatures(heights))

	for _, vote := range o.votes {
		if err := r.chain.cast(vote); err != nil {
			r.Logger.Error("could not cast a withheld vote", "err", err)
		}
	}
	encoded := o.bulletin.encode()
	for peer, l := range r.links {
		if lie := o.liars[string(peer.ID())]; lie != nil {
			r.Switch.StopPeerForError(peer, lie)
		} else if !bytes.Equal(l.sent, encoded) && peer.TrySend(p2p.Envelope{ChannelID: Channel, Message: &gogotypes.BytesValue{Value: encoded}}) {
			l.sent = encoded
		}
	}
	if o.trouble != nil && !r.warned {
		r.warned = true
		r.Logger.Error("cannot keep a second copy of the last signatures", "err", o.trouble)
	}
	r.logDoubt()
}

// readInbox brings the links up to date with the peers and what they have sent.
func (r *reactor) readInbox() {
	links := map[p2p.Peer]*link{}
	for _, peer := range r.Switch.Peers().List() {
		if links[peer] = r.links[peer]; links[peer] == nil {
			links[peer] = &link{}
		}
	}
	r.links = links

	for peer, encoded := range r.takeInbox() {
		b, err := decodeBulletin(encoded)
		if err != nil {
			r.Switch.StopPeerForError(peer, err)
		}
		r.links[peer].heard = b
	}
}

// takeInbox leaves what came from a peer that the switch has yet to list.
func (r *reactor) takeInbox() map[p2p.Peer][]byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := map[p2p.Peer][]byte{}
	for peer, encoded := range r.inbox {
		if r.links[peer] != nil {
			taken[peer] = encoded
		}
		if r.links[peer] != nil || !peer.IsRunning() {
			delete(r.inbox, peer)
		}
	}
	return taken
}

func (r *reactor) logDoubt() {
	doubt := ""
	if err := r.guard.Doubt(); err != nil {
		doubt = err.Error()
	}
	switch doubt {
	case r.doubt:
	case "":
		r.Logger.Info("safe to sign")
	default:
		r.Logger.Info("withholding signatures", "reason", doubt)
	}
	r.doubt = doubt
}
