package lastblock

import (
	"time"

	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// CometBFT gossips a block only during its round, or once it is committed. A held block may be in neither
// state, and a holder's consensus may not know of it at all. So holders gather its parts themselves, and pass them on.

// partsTime is how long that is left to CometBFT's gossip, and how often a node then asks for the parts that it lacks.
const partsTime = time.Second

// gather copies what consensus has of the block that has a quorum, if one has.
func (h *hold) gather(state *comet.RoundState) {
	for _, b := range h.ballots {
		if h.parts != nil {
			break
		}
		if block, decided := b.decided(state); decided {
			h.block, h.parts = block, cmttypes.NewPartSetFromHeader(block.PartSetHeader)
		}
	}
	if h.parts == nil {
		return
	}
	for _, known := range []*cmttypes.PartSet{state.ProposalBlockParts, state.LockedBlockParts, state.ValidBlockParts} {
		h.copyParts(known)
	}
}

// askGuard takes the block from the signing guard, whose copy outlives the consensus log. It may be that no node has any other.
// The guard would give it to consensus only to commit it, which the hold prevents. Once is enough: what it saves later, consensus has.
func (h *hold) askGuard(guard Guard) {
	if h.parts != nil && !h.hasBlock() && !h.guardAsked {
		h.guardAsked = true
		h.copyParts(guard.Prevoted(h.height(), h.block))
	}
}

func (h *hold) copyParts(known *cmttypes.PartSet) {
	if !known.HasHeader(h.parts.Header()) {
		return
	}
	for i := range int(known.Total()) {
		if part := known.GetPart(i); part != nil {
			_, _ = h.parts.AddPart(part) // it has been verified
		}
	}
}

func (h *hold) hasBlock() bool { return h.parts != nil && h.parts.BitArray().IsFull() }

// takePart keeps a part, if it is one of the held block's. Until there is a quorum there are no parts to add it to.
func takePart(parts *cmttypes.PartSet, sent *consensusproto.BlockPart) {
	if parts == nil {
		return
	}
	if part, err := cmttypes.PartFromProto(&sent.Part); err == nil {
		_, _ = parts.AddPart(part) // which verifies it
	}
}

// askAgain asks for the rest of a decided block, at any height, while none of it comes. Consensus asks only once, and a peer
// notes a part as had only after sending it. So a part that was sent too early, and discarded, can be noted after the
// request, and a node with no other peer would wait for it for ever.
func (r *Reactor) askAgain() {
	var height int64
	var had string
	for r.sleep(partsTime) {
		state := r.consensus.GetRoundState()
		if state.Step != comet.RoundStepCommit || state.ProposalBlockParts == nil {
			continue
		}
		has := state.ProposalBlockParts.BitArray().String()
		if state.Height == height && has == had {
			for _, p := range r.peers() {
				p.askForParts(state, state.ProposalBlockParts)
			}
		}
		height, had = state.Height, has
	}
}

// askForParts says which parts of a decided block the node has, as consensus does when it comes to commit one.
func (p *peer) askForParts(state *comet.RoundState, parts *cmttypes.PartSet) {
	header := parts.Header()
	p.TrySend(p2p.Envelope{ChannelID: comet.StateChannel, Message: &consensusproto.NewValidBlock{
		Height: state.Height, Round: state.Round, BlockPartSetHeader: header.ToProto(), BlockParts: parts.BitArray().ToProto(), IsCommit: true,
	}})
}

// sendParts sends those that the peer is waiting for.
func (p *peer) sendParts(height int64, parts *cmttypes.PartSet) {
	if at := p.state.GetRoundState(); at.Height == height && at.Step == comet.RoundStepCommit {
		p.state.InitProposalBlockParts(parts.Header()) // a stock node names the block only once, perhaps on an earlier connection
	}
	at := p.state.GetRoundState()
	if at.Height != height || !parts.HasHeader(at.ProposalBlockPartSetHeader) {
		return
	}
	for i := range min(int(parts.Total()), at.ProposalBlockParts.Size()) {
		if at.ProposalBlockParts.GetIndex(i) || parts.GetPart(i) == nil {
			continue
		}
		part, err := parts.GetPart(i).ToProto()
		if err != nil || !p.TrySend(p2p.Envelope{ChannelID: comet.DataChannel, Message: &consensusproto.BlockPart{Height: height, Round: at.Round, Part: *part}}) {
			return
		}
		p.state.SetHasProposalBlockPart(height, at.Round, i)
	}
}
