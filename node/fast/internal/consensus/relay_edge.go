package consensus

import (
	"time"

	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"example.org/changeover/internal/compat/comet"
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

// starting readies the relay for the height at which consensus starts, and returns that.
func (r *Reactor) starting() int64 {
	height := r.state.GetRoundState().Height
	r.relay.learn(r.state.GetState())
	r.relay.enter(height, 0)
	return height
}

// entered is called by consensus, with its lock held, as it begins a height or a round.
func (r *Reactor) entered(state *comet.RoundState, proposes bool) {
	r.relay.enter(state.Height, state.Round)
	if state.Step == comet.RoundStepNewHeight {
		go func() { r.relay.learn(r.state.GetState()) }()
		go r.offenders.note(state.Height - 1)
	} else if proposes {
		go r.follow(state.Height, state.Round, true)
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
			r.Reactor.Receive(e)
		}
	}
}
