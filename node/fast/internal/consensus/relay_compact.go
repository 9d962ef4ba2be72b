package consensus

import (
	"slices"

	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool/pool"
	"example.org/changeover/node/internal/pack"
)

// A peer already has most of a block's transactions. So a listed one is sent their short ids, and whole only those that it is not known
// to have. It asks once for any that it then lacks, and for the parts if the result is not what the proposer signed. See README.md.

// Holdings is [pool.Holdings].
type Holdings interface {
	Each(yield func(pool.ID, []byte) bool)
	IsWith(p2p.Peer, pool.ID) bool
}

func (n *Notice) isOfCompact() bool {
	return n.TakesCompact || n.Parts || n.Missing != nil || n.Compact != nil
}

// compact takes any of a listed peer's messages about compact blocks.
func (r *relay) compact(notice *Notice, from *peer) {
	switch {
	case notice.TakesCompact:
		from.takesCompact.Store(true)
	case notice.Compact != nil:
		r.rebuild(notice, from)
	default:
		r.answer(notice, from)
	}
}

// complete is told, under the lock, that a block is whole.
func (r *relay) complete(b *block, contents func() *contents) {
	b.contents = contents
	clear(b.drafts)
	for _, p := range b.takers {
		r.sendCompact(b, p)
	}
}

func (r *relay) sendCompact(b *block, to *peer) {
	for index := range int(b.parts.Total()) {
		to.state().SetHasProposalBlockPart(b.proposal.Height, b.proposal.Round, index)
	}
	go r.sendPacked(b, to, func(c *contents) *Compact {
		message := c.compact(saltOf(b.proposal), func(id pool.ID) bool { return r.holdings.IsWith(to.Peer, id) })
		message.Proposal, _ = b.proposal.ToProto().Marshal() // its own copy goes by another channel, and may come later
		return message
	})
}

// sendPacked sends the parts instead if the block is too small for this, or the message too large.
func (r *relay) sendPacked(b *block, to *peer, compose func(*contents) *Compact) {
	var packed []byte
	if c := b.contents(); c != nil {
		packed = pack.Pack(compose(c))
	}
	if packed != nil {
		to.insist(p2p.Envelope{ChannelID: Channel, Message: &Notice{Height: b.proposal.Height, Round: b.proposal.Round, Compact: packed}})
	} else {
		r.mu.Lock()
		r.enrol(b, to, true)
		r.mu.Unlock()
	}
	comet.Flush(to.Peer, answerTime)
}

// expects reports whether a block that is late may still come in compact form, from its source or from some peers that have offered it.
// It asks one of those, once for all the block's parts.
func (r *relay) expects(offer *Notice, offerers []*peer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.block(offer.Height, offer.Round)
	if b == nil || b.contents != nil || b.source == nil {
		return false
	}
	if b.drafts[b.source.ID()] != nil && b.source.keeps(offer.Height) && b.source.Status().RecvMonitor.Idle < answerTime {
		return true // its answer is on a link that moves
	}
	sends := func(p *peer) bool { return p.takesCompact.Load() && p.keeps(offer.Height) }
	others := slices.DeleteFunc(slices.Clone(offerers), func(p *peer) bool { return p == b.source })
	if i := slices.IndexFunc(others, sends); i >= 0 && b.second == nil {
		b.second = others[i]
		b.second.requestWhole(offer.Height, offer.Round)
	}
	return b.second != nil && sends(b.second) || len(others) == 0 && sends(b.source)
}

// answer sends a taker what it missed, or the parts, once each.
func (r *relay) answer(request *Notice, from *peer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch b := r.block(request.Height, request.Round); {
	case b == nil || b.contents == nil || !isAmong(b.takers, from):
	case request.Parts:
		r.enrol(b, from, true)
	case !slices.Contains(b.answered, from.ID()):
		b.answered = append(b.answered, from.ID())
		go r.sendPacked(b, from, func(c *contents) *Compact { return &Compact{Txs: c.pick(request.Missing)} })
	}
}

// rebuild takes a compact block, or the answer to a request for what one lacked. Each peer has one try at each block.
// Consensus would have no use for a block whose proposal the relay does not keep, and asks for it when it does.
func (r *relay) rebuild(notice *Notice, from *peer) {
	var message Compact
	var proposal consensusproto.Proposal
	if _, _, spent := r.draft(notice, from); spent || pack.Unpack(notice.Compact, &message) != nil {
		return
	}
	if proposal.Proposal.Unmarshal(message.Proposal) == nil {
		r.proposal(p2p.Envelope{ChannelID: comet.DataChannel, Src: from.Peer, Message: &proposal}, &proposal, from)
	}
	b, draft, spent := r.draft(notice, from)
	if b == nil || spent {
		return
	}
	if draft != nil {
		draft.fill(message.Txs)
	} else if draft = expand(&message, saltOf(b.proposal), r.holdings.Each); r.askForMissing(b, draft, from) {
		return
	}
	parts := draft.parts(b.proposal.BlockID.PartSetHeader)
	r.mu.Lock()
	defer r.mu.Unlock()
	if b.drafts[from.ID()] = nil; b.contents != nil {
		return
	}
	if parts == nil {
		from.insist(p2p.Envelope{ChannelID: Channel, Message: &Notice{Height: notice.Height, Round: notice.Round, Parts: true}})
		return
	}
	for index := range int(parts.Total()) {
		if part := parts.GetPart(index); b.parts.GetPart(index) == nil {
			b.send(part, b.readers...)
			b.kept = append(b.kept, b.envelope(part, from.Peer))
		}
	}
	b.parts = parts
	r.complete(b, func() *contents { return draft })
	wait.Ring(r.due)
}

// draft returns what a peer's first message left to be filled. spent is set if the block is whole, or the peer has had its try.
func (r *relay) draft(notice *Notice, from *peer) (b *block, draft *contents, spent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b = r.block(notice.Height, notice.Round); b == nil {
		return nil, nil, false
	}
	draft, tried := b.drafts[from.ID()]
	return b, draft, b.contents != nil || tried && draft == nil
}

func (r *relay) askForMissing(b *block, draft *contents, from *peer) (asked bool) {
	missing := draft.missing()
	if missing == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	b.drafts[from.ID()] = draft
	from.insist(p2p.Envelope{ChannelID: Channel, Message: &Notice{Height: b.proposal.Height, Round: b.proposal.Round, Missing: missing}})
	return true
}
