// Package screen keeps strangers' forged and useless messages out of CometBFT's consensus.
//
// CometBFT puts every peer's votes, proposals and block parts in one queue, writes each to its log, and only then
// verifies it. It drops nobody for a forgery. So anyone can hold up a node's votes and fill its disk. Here an unlisted
// peer's message is judged on that peer's own goroutine, and queued only if it is signed and new. What is
// discarded is what consensus would have discarded, and CometBFT's gossip recovers from it in the same way. Nobody is dropped:
// a new connection would cost the node more than it costs a stranger.
// Listed peers' messages are not looked at.
package screen

import (
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// Consensus is CometBFT's state machine.
type Consensus interface {
	GetState() comet.State
	GetRoundState() *comet.RoundState
}

// Screen judges peers' messages. Each peer's must come one at a time.
type Screen struct {
	consensus Consensus
	syncing   func() bool
	listed    func(p2p.ID) bool
	sets      atomic.Pointer[sets]
}

// New returns the screen for a node's consensus. syncing reports whether the node is still in block sync.
func New(consensus Consensus, syncing func() bool, listed func(p2p.ID) bool) *Screen {
	return &Screen{consensus: consensus, syncing: syncing, listed: listed}
}

// Admits reports whether the consensus reactor is to have a message.
func (s *Screen) Admits(e p2p.Envelope) bool {
	if s.listed(e.Src.ID()) {
		return true
	}
	message, err := comet.ConsensusMessageFromProto(e.Message)
	if err != nil { // It is not CometBFT's, or CometBFT will drop its sender.
		return true
	}
	if e.ChannelID != channelOf(message) || e.ChannelID != comet.StateChannel && s.syncing() { // each would be logged
		return false
	}
	switch message := message.(type) {
	case *comet.VoteMessage:
		round := s.consensus.GetRoundState()
		return strangerOf(e.Src).admitsVote(message.Vote, round, s.setsAt(round.Height), time.Now())
	case *comet.ProposalMessage:
		round := s.consensus.GetRoundState()
		return strangerOf(e.Src).admitsProposal(message.Proposal, round, s.setsAt(round.Height).chainID)
	case *comet.BlockPartMessage:
		return strangerOf(e.Src).admitsPart(message, s.consensus.GetRoundState())
	}
	return true
}

func channelOf(message comet.ConsensusMessage) byte {
	switch message.(type) {
	case *comet.VoteMessage:
		return comet.VoteChannel
	case *comet.ProposalMessage, *comet.ProposalPOLMessage, *comet.BlockPartMessage:
		return comet.DataChannel
	case *comet.VoteSetBitsMessage:
		return comet.VoteSetBitsChannel
	}
	return comet.StateChannel
}

// sets are the validators whose votes can matter at one height: its own, and those of the heights on either side.
type sets struct {
	chainID  string
	height   int64
	byHeight map[int64]*cmttypes.ValidatorSet
}

// setsAt returns those of a height, or of a later one if consensus has just moved on. Reading them is costly.
func (s *Screen) setsAt(height int64) *sets {
	if known := s.sets.Load(); known != nil && known.height >= height {
		return known
	}
	chain := s.consensus.GetState()
	height = max(chain.LastBlockHeight+1, chain.InitialHeight)
	read := &sets{chain.ChainID, height, map[int64]*cmttypes.ValidatorSet{
		height - 1: chain.LastValidators, height: chain.Validators, height + 1: chain.NextValidators,
	}}
	s.sets.Store(read)
	return read
}
