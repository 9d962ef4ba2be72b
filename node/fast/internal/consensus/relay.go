package consensus

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/module/verified"
	"example.org/changeover/internal/wait"
)

// ahead is how many heights beyond that of consensus the relay keeps. A node that is so far behind has its next blocks at hand, and catches
// up as fast as it executes. To fetch each would take as long as a busy chain takes to make one.
//
// behind is how many it keeps the blocks of, for such a node. Both are 2 to 3 s of a busy chain, which two lost packets in a row can cost a link.
const ahead, behind = 8, 6

// relay passes votes and blocks from listed peers on to listed peers as they come, each once its signature or proof is checked.
//
// CometBFT passes on only what its state machine has taken in, to peers that are known to be at the same height, when a timer
// wakes it. So every hop waits for two nodes to finish executing. The relay waits for none of that, and works some heights ahead.
// It promises nothing: CometBFT's own gossip goes on beside it, and brings whatever the relay did not.
type relay struct {
	chainID string
	// peers returns the listed peers that have a relay too.
	peers func() []*peer
	// saw is told of each vote that has been checked.
	saw func(*cmttypes.Vote)
	// holdings is nil if the node has no pool. It then neither takes nor sends compact blocks.
	holdings Holdings
	// due holds a token if there may be something to hand to consensus.
	due chan struct{}
	// unchecked holds one if votes have been gathered.
	unchecked  chan struct{}
	signatures verified.Signatures

	mu      sync.Mutex
	height  int64 // of consensus
	heights map[int64]*heard
	askers  *lru.Cache[string, *[]p2p.ID] // for each proposer, the peers that asked for its last block
	copies  map[string]*vote              // by their encoding
	// Votes from bundles wait to be verified, to be handed over, and perhaps to be handed over again.
	gathered, checked, retries []*vote
}

// heard is what has come of one height.
type heard struct {
	validators *cmttypes.ValidatorSet // with the priorities of the first round
	certain    atomic.Bool            // they are no guess
	params     cmttypes.ConsensusParams
	// round is the last that consensus began. Nothing is kept of those after the next, since a validator can sign for any.
	round    int32
	votes    map[voteID]*vote
	blocks   map[int32]*block
	prevotes map[int32]*prevotes
	// early are the votes that came before consensus was at this height. It drops those, and would get them again a round trip later.
	early []p2p.Envelope
}

func newRelay(chainID string, peers func() []*peer, saw func(*cmttypes.Vote)) *relay {
	askers, _ := lru.New[string, *[]p2p.ID](cmttypes.MaxVotesCount) // fails only for a size of 0
	return &relay{
		askers: askers, chainID: chainID, peers: peers, saw: saw, due: make(chan struct{}, 1), unchecked: make(chan struct{}, 1),
		signatures: verified.NewSignatures(), heights: map[int64]*heard{}, copies: map[string]*vote{},
	}
}

// enter is told of each round that consensus begins. The height before still takes late precommits.
func (r *relay) enter(height int64, round int32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.height = height
	for old := range r.heights {
		if old < height-behind {
			delete(r.heights, old)
		}
	}
	if h := r.heights[height]; h != nil {
		h.round = round
		for old := range h.blocks {
			if old < round {
				delete(h.blocks, old)
			}
		}
	}
	wait.Ring(r.due)
}

// learn is told of the state after each block, which names the validators of the next two. It guesses that they stay, and starts afresh where they do not.
func (r *relay) learn(chain comet.State) {
	sets := []*cmttypes.ValidatorSet{chain.Validators, chain.NextValidators}
	named := len(sets)
	for len(sets) <= ahead {
		sets = append(sets, sets[len(sets)-1].CopyIncrementProposerPriority(1))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	next := max(chain.LastBlockHeight+1, chain.InitialHeight)
	if next < r.height {
		return
	}
	for i, validators := range sets {
		height := next + int64(i)
		if h := r.heights[height]; h == nil || !slices.EqualFunc(h.validators.Validators, validators.Validators, sameSeat) {
			r.heights[height] = &heard{validators: validators, votes: map[voteID]*vote{}, blocks: map[int32]*block{}, prevotes: map[int32]*prevotes{}}
		}
		r.heights[height].params = chain.ConsensusParams
		if i < named {
			r.heights[height].certain.Store(true)
		}
	}
	maps.DeleteFunc(r.copies, func(_ string, v *vote) bool { return r.at(v.Height, 0) != v.at })
}

func sameSeat(a, b *cmttypes.Validator) bool {
	return bytes.Equal(a.Address, b.Address) && a.VotingPower == b.VotingPower && a.ProposerPriority == b.ProposerPriority
}

// at returns nil unless a round is one of which things are kept.
func (r *relay) at(height int64, round int32) *heard {
	if h := r.heights[height]; h != nil && height >= r.height-1 && round <= h.round+1 {
		return h
	}
	return nil
}

// near returns the peers, other than one, that may have a use for something of a height.
func (r *relay) near(height int64, except *peer) (near []*peer) {
	for _, p := range r.peers() {
		if p != except && p.isNear(height) {
			near = append(near, p)
		}
	}
	return near
}

// isNear allows that what is known of a peer's height is old by one while either node executes a block.
func (p *peer) isNear(height int64) bool {
	at := p.state().GetHeight()
	return height-ahead-1 <= at && at <= height+1
}

// handOver returns, in order, what consensus can now use and has not been given.
func (r *relay) handOver() (messages []p2p.Envelope) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.heights[r.height]
	if h == nil {
		return r.uncounted()
	}
	if b := h.blocks[h.round]; b != nil {
		messages, b.kept = b.kept, nil
	}
	messages, h.early = append(messages, h.early...), nil
	return append(messages, r.uncounted()...)
}

func (r *relay) isAt(height int64, round int32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.height == height && r.heights[height] != nil && r.heights[height].round == round
}
