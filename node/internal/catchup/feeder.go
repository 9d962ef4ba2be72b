package catchup

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

const (
	// feedAhead is how many blocks are fetched before their turn, and so the most that a round trip brings.
	feedAhead = 8
	// refetchAfter is how long a block may fail to come, or to be committed, before another peer is asked for it.
	refetchAfter = 2 * time.Second
	// listedPatience is how many times as long a listed peer has to send one. On slow links, copies would keep the node behind for good.
	listedPatience = 4
)

// A feeder helps a node that is a few blocks behind, and no longer in block sync.
//
// Consensus fetches a commit, then its block, then executes it, and only then speaks of the next. Far from its peers that takes
// longer than the chain does. The feeder fetches the next blocks meanwhile, by block sync's messages. It gives each to consensus
// as its peer's votes and parts, so they are checked as any others are. Consensus's own fetching goes on, so a peer that withholds costs nothing more.
type feeder struct {
	mu      sync.Mutex
	orders  map[int64]*order
	arrived chan struct{}
}

// An order is the request for one block.
type order struct {
	from     p2p.Peer
	listed   bool      // or else it is a stranger
	moved    time.Time // when it was sent, answered or fed
	response *blocksyncproto.BlockResponse
	fed      bool
}

// stands reports whether there is no need yet to ask another peer.
func (o *order) stands(now time.Time) bool {
	switch {
	case o.response != nil && !o.fed:
		return true
	case o.response == nil && o.listed && o.from.IsRunning():
		return now.Sub(o.moved) < listedPatience*refetchAfter
	}
	return now.Sub(o.moved) < refetchAfter
}

// Consensus is what a feeder gives blocks to.
type Consensus struct {
	// Receive is that of the node's reactor.
	Receive    func(p2p.Envelope)
	RoundState func() *comet.RoundState
}

// A delivery is a block and its commit, which may have come from another peer. Each peer answers for what it sent.
type delivery struct {
	order
	commit     *cmttypes.ExtendedCommit
	commitFrom p2p.Peer
}

func (c Consensus) feed(ctx context.Context, d *delivery) {
	for _, vote := range votesOf(d.commit, d.commitFrom) {
		c.Receive(vote)
	}
	parts := partsOf(d.response.Block, d.commit, d.from)
	if !d.listed && len(parts) > 0 {
		c.awaitDecision(ctx, d.commit)
	}
	for _, part := range parts {
		c.Receive(part)
	}
}

// awaitDecision comes before a stranger's block, since package screen admits no part of one that consensus does not know.
func (c Consensus) awaitDecision(ctx context.Context, commit *cmttypes.ExtendedCommit) {
	ctx, cancel := context.WithTimeout(ctx, refetchAfter/2)
	defer cancel()
	for more := true; more; more = wait.Sleep(ctx, time.Millisecond) {
		if state := c.RoundState(); state.Height > commit.Height || state.ProposalBlockParts.HasHeader(commit.BlockID.PartSetHeader) {
			return
		}
	}
}

// Feed lasts until ctx ends. nextCommit returns what is closed at the node's next.
func (r *Reactor) Feed(ctx context.Context, view func() View, nextCommit func() <-chan struct{}, to Consensus) {
	for {
		committed := nextCommit()
		if v := view(); !v.BlockSyncing {
			r.feeder.order(v, r.suppliers(), r.Coming)
			if next := r.feeder.next(v); next != nil {
				to.feed(ctx, next)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-committed:
		case <-r.feeder.arrived:
		case <-time.After(wait.UntilBeat(round)):
		}
	}
}

// supplier is a listed peer, or a stranger that has proven a height, with the blocks that it claims.
type supplier struct {
	Report
	peer  p2p.Peer
	state *peerState
}

func (r *Reactor) suppliers() (suppliers []supplier) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer, state := range r.peers {
		if claim := state.report; claim.Listed || state.delivered {
			if live, ok := peer.Get(cmttypes.PeerStateKey).(*comet.PeerState); ok { // which is newer than any report
				claim.Height = max(claim.Height, live.GetHeight()-1)
			}
			suppliers = append(suppliers, supplier{claim, peer, state})
		}
	}
	return suppliers
}

func (r *Reactor) supplies(peer p2p.Peer) bool {
	state := r.stateOf(peer)
	return state != nil && state.supplies.Load()
}

func (r *Reactor) stateOf(peer p2p.Peer) *peerState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.peers[peer]
}

// order asks for the blocks that will be needed soon. It asks strangers only if no listed peer follows the chain.
// One block ahead is no reason to begin, since its commit comes only in the next. For that, a block that is coming anyway may be ordered too.
func (f *feeder) order(v View, suppliers []supplier, coming func(height int64) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	first := v.Height + 1
	if v.Executing {
		first++
	}
	maps.DeleteFunc(f.orders, func(height int64, _ *order) bool { return height < first })
	if slices.ContainsFunc(suppliers, func(s supplier) bool { return s.Listed && s.has(v.Height) }) {
		suppliers = slices.DeleteFunc(suppliers, func(s supplier) bool { return !s.Listed })
	}
	if !slices.ContainsFunc(suppliers, func(s supplier) bool { return s.has(first + 1) }) {
		return
	}
	for height := first; height <= first+feedAhead; height++ {
		last := f.orders[height]
		if needless := coming(height) && (height == first || coming(height-1)); needless || last != nil && last.stands(v.Now) {
			continue
		}
		if last != nil && last.fed {
			delete(f.orders, height+1) // the fault may be in the commit that it carries
		}
		holders := slices.DeleteFunc(slices.Clone(suppliers), func(s supplier) bool { return !s.has(height) })
		if len(holders) > 0 {
			s := holders[rand.N(len(holders))]
			if !s.state.supplies.Swap(true) && s.Listed {
				packedBlocks.TrySend(s.peer, packedBlocks.New())
			}
			f.orders[height] = &order{from: s.peer, listed: s.Listed, moved: v.Now}
			s.peer.TrySend(p2p.Envelope{ChannelID: comet.BlockSyncChannel, Message: &blocksyncproto.BlockRequest{Height: height}})
		}
	}
}

// take keeps a block if it is still wanted, from a listed peer or from the stranger that was last asked for it.
func (f *feeder) take(from p2p.Peer, listed bool, height int64, response *blocksyncproto.BlockResponse) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if o := f.orders[height]; o != nil && o.response == nil && (listed || from == o.from) {
		o.from, o.listed, o.response, o.moved = from, listed, response, time.Now()
		wait.Ring(f.arrived)
	}
}

// Awaits reports whether a listed peer has yet to send the block of a height, or the next with its commit.
func (r *Reactor) Awaits(height int64) bool {
	r.feeder.mu.Lock()
	defer r.feeder.mu.Unlock()
	o, child := r.feeder.orders[height], r.feeder.orders[height+1]
	return o != nil && !o.fed && o.listed && (o.response == nil || child != nil && child.listed && child.response == nil)
}

// next returns, once, the node's next block with its commit.
func (f *feeder) next(v View) *delivery {
	f.mu.Lock()
	defer f.mu.Unlock()
	o, child := f.orders[v.Height+1], f.orders[v.Height+2]
	if v.Executing || o == nil || o.response == nil || o.fed {
		return nil
	}
	commit, err := commitOf(o.response, child)
	if commit == nil && err == nil {
		return nil
	}
	if o.fed, o.moved = true, v.Now; err != nil || commit.Height != v.Height+1 {
		return nil
	}
	if o.response.ExtCommit != nil {
		return &delivery{*o, commit, o.from}
	}
	return &delivery{*o, commit, child.from}
}

// commitOf returns nil while it has yet to come. With vote extensions it comes with the block, and without them in the next.
func commitOf(response *blocksyncproto.BlockResponse, child *order) (*cmttypes.ExtendedCommit, error) {
	if response.ExtCommit != nil {
		return cmttypes.ExtendedCommitFromProto(response.ExtCommit)
	}
	if child == nil || child.response == nil {
		return nil, nil //nolint:nilnil // not yet
	}
	commit, err := cmttypes.CommitFromProto(child.response.Block.LastCommit)
	if err != nil {
		return nil, err
	}
	return commit.WrappedExtendedCommit(), nil
}

func votesOf(commit *cmttypes.ExtendedCommit, from p2p.Peer) (votes []p2p.Envelope) {
	for i, signature := range commit.ExtendedSignatures {
		if signature.BlockIDFlag == cmttypes.BlockIDFlagCommit {
			vote := commit.GetExtendedVote(int32(i)).ToProto()
			votes = append(votes, p2p.Envelope{ChannelID: comet.VoteChannel, Src: from, Message: &consensusproto.Vote{Vote: vote}})
		}
	}
	return votes
}

// partsOf returns none of a block that is not the commit's.
func partsOf(block *cmtproto.Block, commit *cmttypes.ExtendedCommit, from p2p.Peer) (parts []p2p.Envelope) {
	encoded, err := block.Marshal()
	set := cmttypes.NewPartSetFromData(encoded, cmttypes.BlockPartSizeBytes)
	if err != nil || !set.HasHeader(commit.BlockID.PartSetHeader) {
		return nil
	}
	for i := range int(set.Total()) {
		part, err := set.GetPart(i).ToProto()
		if err != nil {
			return nil
		}
		message := &consensusproto.BlockPart{Height: commit.Height, Round: commit.Round, Part: *part}
		parts = append(parts, p2p.Envelope{ChannelID: comet.DataChannel, Src: from, Message: message})
	}
	return parts
}
