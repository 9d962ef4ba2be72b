package lastblock

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/screen"
)

const (
	// Channel carries receipts.
	Channel = 0x72

	// The node looks briskly while the switch is under way, and at leisure for peers that come to it late.
	briskly   = 5 * time.Millisecond
	atLeisure = 500 * time.Millisecond
	// partsTime is how long a next validator that has the quorum tries to fetch the block, before it signs a receipt
	// without it. Nodes that have gone on to another round offer it no parts until they commit.
	partsTime = 10 * time.Second
	// complainAfter is a wait that only an absent next set explains.
	complainAfter = 5 * time.Second
)

var errAskedAhead = errors.New("the peer takes us to have a block that we lack, and a new connection will tell it otherwise")

// Reactor is CometBFT's consensus reactor, with the hold in front of it, and the screen in front of that.
type Reactor struct {
	*consensus.Reactor
	consensus *consensus.State
	blocks    sm.BlockStore
	app       proxy.AppConnConsensus
	signer    Signer
	screen    *screen.Screen
	receipt   atomic.Pointer[Receipt] // the latest that the node has signed or verified
	news      chan struct{}
	// starting keeps votes waiting while consensus replays its log, since those in the log are not yet counted.
	starting sync.RWMutex

	mu     sync.Mutex
	height int64 // the latest whose sets have been looked at
	hold   *hold // nil unless the node is waiting at that height
}

// NewReactor wraps the reactor of a consensus that is not running yet.
func NewReactor(stock *consensus.Reactor, state *consensus.State, blocks sm.BlockStore, app proxy.AppConnConsensus, signer Signer, listed func(p2p.ID) bool) *Reactor {
	return &Reactor{
		Reactor: stock, consensus: state, blocks: blocks, app: app, signer: signer,
		screen: screen.New(state, stock.WaitSync, listed), news: make(chan struct{}, 1),
	}
}

// GetChannels adds our own, as urgent as votes.
func (r *Reactor) GetChannels() []*p2p.ChannelDescriptor {
	return append(r.Reactor.GetChannels(),
		&p2p.ChannelDescriptor{ID: Channel, Priority: 7, SendQueueCapacity: 2, RecvMessageCapacity: 1024, MessageType: &Receipt{}})
}

// InitPeer readies the record of what the peer is sent.
func (r *Reactor) InitPeer(connection p2p.Peer) p2p.Peer {
	connection = r.Reactor.InitPeer(connection)
	connection.Set(peerKey, newPeer(connection))
	return connection
}

// Start also starts our own work.
func (r *Reactor) Start() error {
	err := r.Reactor.Start()
	if err == nil {
		r.resume(r.consensus.GetState())
		go r.forwardReceipts()
	}
	return err
}

// SwitchToConsensus ends block sync. It returns when the log has been replayed.
func (r *Reactor) SwitchToConsensus(chain sm.State, skipWAL bool) {
	r.starting.Lock()
	defer r.starting.Unlock()
	r.Reactor.SwitchToConsensus(chain, skipWAL)
	r.resume(r.consensus.GetState())
}

// resume signs for a last block that the node already has as it starts, since others may still be waiting.
func (r *Reactor) resume(chain sm.State) {
	if !chain.LastValidators.IsNilOrEmpty() && IsLast(chain.LastValidators, chain.Validators) && chain.Validators.HasAddress(r.signer.Address) {
		go r.acknowledge(chain.ChainID, chain.LastBlockHeight, chain.Validators)
	}
}

// Receive hands CometBFT every message but receipts, those that fail the screen, and the votes that are held.
func (r *Reactor) Receive(e p2p.Envelope) {
	if !r.screen.Admits(e) {
		return
	}
	switch message := e.Message.(type) {
	case *Receipt:
		if err := r.takeReceipt(message); err != nil {
			r.Switch.StopPeerForError(e.Src, err)
		}
		return
	case *consensusproto.Vote:
		r.starting.RLock()
		defer r.starting.RUnlock()
		if e.ChannelID == consensus.VoteChannel && !r.WaitSync() && r.keeps(message.Vote, e) {
			return
		}
	}
	r.Reactor.Receive(e)
}

// takeReceipt returns an error for a forgery, which no honest node passes on.
func (r *Reactor) takeReceipt(receipt *Receipt) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.look(); r.hold == nil || receipt.Height != r.height {
		return nil
	}
	if err := receipt.verify(r.hold.chain.ChainID, r.hold.chain.NextValidators); err != nil {
		return err
	}
	r.publish(receipt)
	r.release()
	return nil
}

// keeps reports whether a peer's vote is kept from consensus.
func (r *Reactor) keeps(sent *cmtproto.Vote, e p2p.Envelope) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	decides := sent.GetType() == cmtproto.PrecommitType && len(sent.BlockID.Hash) > 0
	if decides {
		r.look()
	}
	if r.hold == nil {
		// Peers send no vote before they are told of its height. One that came early could be counted unseen.
		return decides && sent.Height > r.height && sent.Height != peerOf(e.Src).askedAt
	}
	if sent == nil {
		return false
	}
	vote, err := cmttypes.VoteFromProto(sent)
	if err != nil || vote.ValidateBasic() != nil {
		return false
	}
	if r.hold.endedBy(vote) {
		r.release()
	}
	if r.hold == nil || !decides || vote.Height != r.height {
		return false
	}
	if r.hold.refuses(vote, r.app) {
		return true
	}
	if !r.hold.keeps(vote, e, r.consensus.GetRoundState(), time.Now()) {
		return false
	}
	peerOf(e.Src).state.SetHasVote(vote)
	return true
}

// look compares the sets, once for each height.
func (r *Reactor) look() {
	if r.consensus.GetLastHeight() < r.height {
		return
	}
	chain := r.consensus.GetState()
	r.height, r.hold = nextHeight(chain), nil
	switch {
	case !IsLast(chain.Validators, chain.NextValidators):
	case chain.NextValidators.HasAddress(r.signer.Address):
		go r.acknowledge(chain.ChainID, r.height, chain.NextValidators)
	default:
		r.hold = newHold(chain, r.signer.Address)
		go r.tend(r.hold)
	}
}

// tend passes a hold's votes on for as long as it lasts.
func (r *Reactor) tend(h *hold) {
	complain := sync.OnceFunc(func() {
		r.Logger.Error("This set's last block is signed, and waits until a validator of the next set can be reached: keep this node running")
	})
	for holding := true; holding && r.sleep(briskly); {
		r.mu.Lock()
		r.look()
		if state := r.consensus.GetRoundState(); r.hold == h && state.Height == r.height {
			r.deliver(h.tend(state, r.peers(), time.Now()))
			if h.waited(time.Now()) > complainAfter {
				complain()
			}
		}
		holding = r.hold == h
		r.mu.Unlock()
	}
}

// release ends the hold.
func (r *Reactor) release() {
	held, hasBlock := r.hold.end(r.consensus.GetRoundState())
	r.hold = nil
	r.deliver(held)
	for _, p := range r.peers() {
		if !hasBlock && p.askedAt > r.height {
			go r.Switch.StopPeerForError(p.Peer, errAskedAhead)
		}
	}
}

func (r *Reactor) deliver(votes []p2p.Envelope) {
	for _, e := range votes {
		r.Reactor.Receive(e)
	}
}

// acknowledge signs a receipt as soon as the block is on disk, which is before it is executed.
func (r *Reactor) acknowledge(chainID string, height int64, next *cmttypes.ValidatorSet) {
	var lacksParts atomic.Bool
	go func() { // apart, since it waits while the block is executed
		for r.blocks.Height() < height && r.sleep(partsTime) {
			if state := r.consensus.GetRoundState(); state.Step == cstypes.RoundStepCommit && time.Since(state.CommitTime) > partsTime {
				lacksParts.Store(true)
			}
		}
	}()
	for r.blocks.Height() < height && !lacksParts.Load() {
		if !r.sleep(briskly) {
			return
		}
	}
	for {
		receipt, err := r.signer.receipt(chainID, height, next)
		if err == nil {
			r.publish(receipt)
			return
		}
		r.Logger.Info("Cannot yet tell the last validator set that this validator has its last block", "err", err)
		if r.blocks.Height() > height || !r.sleep(atLeisure) {
			return
		}
	}
}

func (r *Reactor) publish(receipt *Receipt) {
	r.receipt.Store(receipt)
	wait.Ring(r.news)
}

func (r *Reactor) forwardReceipts() {
	var again <-chan time.Time
	for {
		select {
		case <-r.Quit():
			return
		case <-r.news:
		case <-again:
		}
		receipt := r.receipt.Load()
		for _, p := range r.peers() {
			p.forward(receipt)
		}
		if again = time.After(atLeisure); r.blocks.Height() <= receipt.Height {
			again = time.After(briskly)
		}
	}
}

func (r *Reactor) peers() (peers []*peer) {
	for _, connection := range r.Switch.Peers().List() {
		peers = append(peers, peerOf(connection))
	}
	return peers
}

// sleep reports whether the reactor is still running afterwards.
func (r *Reactor) sleep(d time.Duration) bool {
	select {
	case <-r.Quit():
		return false
	case <-time.After(d):
		return true
	}
}
