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
	// feedAhead is how many blocks are fetched before their turn.
	feedAhead = 4
	// refetchAfter is how long a block may fail to come, or to be committed, before another peer is asked for it.
	refetchAfter = 2 * time.Second
)

// A feeder helps a node that is a few blocks behind, and no longer in block sync.
//
// Consensus fetches a commit, then its block, then executes it, and only then speaks of the next. Far from its peers that takes
// longer than the chain does. The feeder fetches the next blocks meanwhile, by block sync's messages and from listed peers
// alone. It gives each to consensus as that peer's votes and parts, so they are checked as any others are.
type feeder struct {
	mu      sync.Mutex
	orders  map[int64]*order
	arrived chan struct{}
}

// An order is the request for one block.
type order struct {
	from     p2p.Peer
	moved    time.Time // when it was sent, answered or fed
	response *blocksyncproto.BlockResponse
	fed      bool
}

// Feed lasts until ctx ends. nextCommit returns what is closed at the node's next, and receive is that of its consensus reactor.
func (r *Reactor) Feed(ctx context.Context, view func() View, nextCommit func() <-chan struct{}, receive func(p2p.Envelope)) {
	rounds := time.NewTicker(round)
	defer rounds.Stop()
	for {
		committed := nextCommit()
		if v := view(); !v.BlockSyncing {
			r.feeder.order(v, r.suppliers())
			for _, e := range r.feeder.next(v) {
				receive(e)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-committed:
		case <-r.feeder.arrived:
		case <-rounds.C:
		}
	}
}

// supplier is a listed peer, with the blocks that it claims.
type supplier struct {
	Report
	peer  p2p.Peer
	state *peerState
}

func (r *Reactor) suppliers() (suppliers []supplier) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer, state := range r.peers {
		if claim := state.report; claim.Listed {
			if live, ok := peer.Get(cmttypes.PeerStateKey).(*comet.PeerState); ok { // which is newer than any report
				claim.Height = max(claim.Height, live.GetHeight()-1)
			}
			suppliers = append(suppliers, supplier{claim, peer, state})
		}
	}
	return suppliers
}

func (r *Reactor) supplies(peer p2p.Peer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.peers[peer] != nil && r.peers[peer].supplies.Load()
}

// order asks for the blocks that will be needed soon.
// One block ahead is no reason to begin, since its commit comes only in the next.
func (f *feeder) order(v View, suppliers []supplier) {
	f.mu.Lock()
	defer f.mu.Unlock()
	first := v.Height + 1
	if v.Executing {
		first++
	}
	maps.DeleteFunc(f.orders, func(height int64, _ *order) bool { return height < first })
	if !slices.ContainsFunc(suppliers, func(s supplier) bool { return s.has(first + 1) }) {
		return
	}
	for height := first; height <= first+feedAhead; height++ {
		last := f.orders[height]
		if last != nil && (v.Now.Sub(last.moved) < refetchAfter || last.response != nil && !last.fed) {
			continue
		}
		if last != nil && last.fed {
			delete(f.orders, height+1) // the fault may be in the commit that it carries
		}
		holders := slices.DeleteFunc(slices.Clone(suppliers), func(s supplier) bool { return !s.has(height) })
		if len(holders) > 0 {
			s := holders[rand.N(len(holders))]
			s.state.supplies.Store(true)
			f.orders[height] = &order{from: s.peer, moved: v.Now}
			s.peer.TrySend(p2p.Envelope{ChannelID: comet.BlockSyncChannel, Message: &blocksyncproto.BlockRequest{Height: height}})
		}
	}
}

// take keeps a block if it is still wanted, whichever supplier was last asked for it.
func (f *feeder) take(from p2p.Peer, height int64, response *blocksyncproto.BlockResponse) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if o := f.orders[height]; o != nil && o.response == nil {
		o.from, o.response, o.moved = from, response, time.Now()
		wait.Ring(f.arrived)
	}
}

// next returns, once, the messages that bring consensus its next block.
func (f *feeder) next(v View) []p2p.Envelope {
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
	return append(votesOf(commit, o.from), partsOf(o.response.Block, commit, o.from)...)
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
