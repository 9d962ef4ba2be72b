package consensus

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

// block is a proposal on its way through the relay.
//
// The proposal goes to every peer, and each node asks the first that brought it for the whole block. That one sends it in compact
// form, or else each part as it gets it. So a node is sent the block once, and only one round trip is spent however many hops there are. Even that is
// usually saved: a peer that asked for a proposer's last block is sent its next unasked, since the fastest way seldom changes.
type block struct {
	proposal *cmttypes.Proposal
	parts    *cmttypes.PartSet
	// source is the peer that was asked for it. It is nil if consensus had the proposal first, and gets the parts by itself.
	source  *peer
	second  *peer          // was asked for its compact form, since the source was slow
	readers []*peer        // they are sent each part
	takers  []*peer        // they are sent its compact form, once it is whole
	askers  *[]p2p.ID      // its proposer's
	kept    []p2p.Envelope // for consensus, once it is in this round

	contents func() *contents     // nil until it is whole
	answered []p2p.ID             // the takers that have been sent what they missed
	drafts   map[p2p.ID]*contents // what peers' compact forms have given so far; nil for one that has had its try
}

// proposal takes a peer's proposal, if it is the first of its round to have the proposer's signature.
func (r *relay) proposal(e p2p.Envelope, message *consensusproto.Proposal, from *peer) (taken bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	proposal, err := cmttypes.ProposalFromProto(&message.Proposal)
	if err != nil {
		return false
	}
	h := r.awaiting(proposal)
	if h == nil || proposal.ValidateBlockSize(h.params.Block.MaxBytes) != nil ||
		!h.proposer(proposal.Round).PubKey.VerifySignature(cmttypes.ProposalSignBytes(r.chainID, &message.Proposal), proposal.Signature) {
		return false
	}
	from.requestWhole(proposal.Height, proposal.Round)
	r.begin(h, proposal, from, false).kept = []p2p.Envelope{e}
	wait.Ring(r.due)
	return true
}

// adopt takes a proposal from consensus. A proposer's peers are sent its block unasked, since nobody else can have it.
func (r *relay) adopt(proposal *cmttypes.Proposal, own bool) (taken bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.awaiting(proposal)
	if h == nil {
		return false
	}
	r.begin(h, proposal, nil, own)
	return true
}

// awaiting returns nil unless a proposal's round is still to be decided, and has none yet.
func (r *relay) awaiting(proposal *cmttypes.Proposal) *heard {
	if h := r.at(proposal.Height, proposal.Round); h != nil && proposal.Height >= r.height && proposal.Round >= h.round && h.blocks[proposal.Round] == nil {
		return h
	}
	return nil
}

func (h *heard) proposer(round int32) *cmttypes.Validator {
	if round == 0 {
		return h.validators.GetProposer()
	}
	return h.validators.CopyIncrementProposerPriority(round).GetProposer()
}

func (r *relay) begin(h *heard, proposal *cmttypes.Proposal, source *peer, own bool) *block {
	b := &block{proposal: proposal, parts: cmttypes.NewPartSetFromHeader(proposal.BlockID.PartSetHeader), source: source, drafts: map[p2p.ID]*contents{}}
	proposer := string(h.proposer(proposal.Round).Address)
	askedLast, _ := r.askers.Get(proposer)
	b.askers, h.blocks[proposal.Round] = new([]p2p.ID), b
	r.askers.Add(proposer, b.askers)
	for _, p := range r.near(proposal.Height, source) {
		if !p.TrySend(p2p.Envelope{ChannelID: comet.DataChannel, Message: &consensusproto.Proposal{Proposal: *proposal.ToProto()}}) {
			continue
		}
		if p.state().SetHasProposal(proposal); own || askedLast != nil && slices.Contains(*askedLast, p.ID()) {
			r.enrol(b, p, false)
		}
	}
	return b
}

func (r *relay) block(height int64, round int32) *block {
	if h := r.heights[height]; h != nil {
		return h.blocks[round]
	}
	return nil
}

// part passes on a part that is new and proven. It reports whether it has kept it for consensus.
func (r *relay) part(e p2p.Envelope, message *consensusproto.BlockPart) (kept bool) {
	part, err := cmttypes.PartFromProto(&message.Part)
	if err != nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.block(message.Height, message.Round)
	if b == nil || !r.add(b, part) || b.source == nil {
		return false
	}
	b.kept = append(b.kept, e)
	wait.Ring(r.due)
	return true
}

// adoptPart takes a part from consensus.
func (r *relay) adoptPart(height int64, round int32, part *cmttypes.Part) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b := r.block(height, round); b != nil {
		r.add(b, part)
	}
}

func (r *relay) add(b *block, part *cmttypes.Part) bool {
	added, _ := b.parts.AddPart(part) // which checks its proof
	if added {
		b.send(part, b.readers...)
	}
	if added && b.parts.IsComplete() {
		r.complete(b, sync.OnceValue(func() *contents { return contentsOf(b.parts) }))
	}
	return added
}

func (b *block) send(part *cmttypes.Part, to ...*peer) {
	for _, p := range to {
		p.insist(b.envelope(part, nil))
		p.state().SetHasProposalBlockPart(b.proposal.Height, b.proposal.Round, int(part.Index))
	}
}

func (b *block) envelope(part *cmttypes.Part, from p2p.Peer) p2p.Envelope {
	encoded, _ := part.ToProto() // fails only for nil
	return p2p.Envelope{ChannelID: comet.DataChannel, Src: from, Message: &consensusproto.BlockPart{Height: b.proposal.Height, Round: b.proposal.Round, Part: *encoded}}
}

// subscribe has a peer sent the whole of a block, once. It reports whether the relay has that block.
func (r *relay) subscribe(height int64, round int32, p *peer) (known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.block(height, round)
	if b != nil && !slices.Contains(*b.askers, p.ID()) {
		*b.askers = append(*b.askers, p.ID())
	}
	if b != nil {
		r.enrol(b, p, false)
	}
	return b != nil
}

// enrol has a peer sent a block once in compact form, and once in parts if it needs those. It needs the lock.
func (r *relay) enrol(b *block, p *peer, inParts bool) {
	switch {
	case isAmong(b.readers, p), !inParts && isAmong(b.takers, p):
	case !inParts && p.takesCompact.Load():
		if b.takers = append(b.takers, p); b.contents != nil {
			r.sendCompact(b, p)
		}
	default:
		b.readers = append(b.readers, p)
		for index := range int(b.parts.Total()) {
			if part := b.parts.GetPart(index); part != nil {
				b.send(part, p)
			}
		}
	}
}

// isAmong goes by the peer's key, so that a new connection earns no new copy.
func isAmong(peers []*peer, p *peer) bool {
	return slices.ContainsFunc(peers, func(other *peer) bool { return other.ID() == p.ID() })
}

// sends reports whether a peer is being sent a round's block.
func (r *relay) sends(height int64, round int32, p *peer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.block(height, round)
	return b != nil && (isAmong(b.readers, p) || isAmong(b.takers, p))
}

// keeps is false of a peer that can no longer complete a block, as when this node has been paused.
func (p *peer) keeps(height int64) bool {
	return p.IsRunning() && p.state().GetHeight() <= height+behind
}

func (r *relay) brings(height int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.heights[height]
	return h != nil && slices.ContainsFunc(slices.Collect(maps.Values(h.blocks)), func(b *block) bool {
		return b.contents != nil || b.source == nil || b.source.keeps(height)
	})
}

// bringer returns the peer from which an offered part has come or should be coming, or nil.
func (r *relay) bringer(offer *Notice) *peer {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.block(offer.Height, offer.Round)
	if b == nil || offer.Index >= b.parts.Total() {
		return nil
	}
	if part := b.parts.GetPart(int(offer.Index)); part != nil && !bytes.Equal(part.Proof.LeafHash, offer.Hash) {
		return nil // the proposer made two
	}
	return b.source
}
