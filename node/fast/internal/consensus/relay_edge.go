package consensus

import (
	"time"

	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mux"
)

// partPoll is how often the relay looks for the parts that consensus gets by itself. CometBFT has no event for one.
const partPoll = 2 * time.Millisecond

// relayed shows the relay a listed peer's message, and reports whether consensus will get it from there.
func (r *Reactor) relayed(e p2p.Envelope, from *peer) bool {
	switch message := e.Message.(type) {
	case *consensusproto.Vote:
		r.relay.vote(message, from)
	case *consensusproto.Proposal:
		return e.ChannelID == comet.DataChannel && from.relays() && r.relay.proposal(e, message, from)
	case *consensusproto.BlockPart:
		return e.ChannelID == comet.DataChannel && r.relay.part(e, message)
	}
	return false
}

// stepped is called by consensus, with its lock held.
func (r *Reactor) stepped(state *comet.RoundState) {
	r.relay.enter(state.Height, state.Round)
	r.stirGossip()
	if state.Step == comet.RoundStepNewHeight {
		go func() { r.relay.learn(r.state.GetState()) }()
	}
}

// counted passes on a vote that came by another way than the relay. It tells peers that the node has it, in CometBFT's place,
// but for those that get the vote itself in a bundle. One that has no room for the news may send a needless copy.
func (r *Reactor) counted(vote *cmttypes.Vote) {
	passed := r.relay.counted(vote)
	if !passed {
		r.stirGossip()
	}
	for _, connection := range comet.Peers(r.Switch) {
		if !passed || !connection.Get(peerKey).(*peer).takesBundles() {
			connection.TrySend(p2p.Envelope{ChannelID: comet.StateChannel, Message: &consensusproto.HasVote{
				Height: vote.Height, Round: vote.Round, Type: vote.Type, Index: vote.ValidatorIndex,
			}})
		}
	}
}

// sendOwn puts what the node has signed on the wire at once. Its peers thus get its block while it is still checking that itself.
func (r *Reactor) sendOwn(message *consensusproto.Message) {
	switch message := message.Sum.(type) {
	case *consensusproto.Message_Proposal:
		if proposal, err := cmttypes.ProposalFromProto(&message.Proposal.Proposal); err == nil {
			r.relay.adopt(proposal, true)
		}
	case *consensusproto.Message_BlockPart:
		sent := message.BlockPart
		if part, err := cmttypes.PartFromProto(&sent.Part); err == nil {
			r.relay.adoptPart(sent.Height, sent.Round, part)
		}
		if int64(sent.Part.Index) == sent.Part.Proof.Total-1 {
			r.flush()
		}
	case *consensusproto.Message_Vote:
		r.relay.vote(message.Vote, nil) // it is checked, since the guard may have had it from a damaged disk
		r.flush()
	}
}

func (r *Reactor) flush() {
	for _, p := range r.relaying() {
		mux.Dispatch(p.Peer)
		go comet.Flush(p.Peer, answerTime)
	}
}

// follow gives the relay a block that it did not bring, as consensus gets it.
func (r *Reactor) follow(height int64, round int32, own bool) {
	var state *comet.RoundState
	isOn := func() bool {
		state = r.state.GetRoundState()
		return r.IsRunning() && state.Height == height && state.Round == round
	}
	for isOn() && state.Proposal == nil && state.Step <= comet.RoundStepPropose {
		time.Sleep(partPoll)
	}
	proposal, parts := state.Proposal, state.ProposalBlockParts
	if proposal == nil || proposal.Height != height || proposal.Round != round || parts == nil || !r.relay.adopt(proposal, own) {
		return
	}
	for complete := false; !complete; time.Sleep(partPoll) {
		complete = parts.BitArray().IsFull() // IsComplete takes no lock
		for index := range int(parts.Total()) {
			if part := parts.GetPart(index); part != nil {
				r.relay.adoptPart(height, round, part)
			}
		}
		if !r.relay.isAt(height, round) || !r.IsRunning() {
			return
		}
	}
}

// feed hands consensus what the relay has kept for it.
func (r *Reactor) feed() {
	for {
		select {
		case <-r.Quit():
			return
		case <-r.relay.due:
		}
		for _, e := range r.relay.handOver() {
			if r.Reactor.Receive(e); e.ChannelID == comet.DataChannel {
				r.stirGossip()
			}
		}
	}
}
