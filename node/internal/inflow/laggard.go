package inflow

import (
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// Commits is the part of CometBFT's block store that a peer which is behind needs.
type Commits interface {
	Height() int64
	LoadBlockCommit(height int64) *cmttypes.Commit
	LoadBlockExtendedCommit(height int64) *cmttypes.ExtendedCommit
}

// Laggards sends a peer that is behind the commit of its next block at once.
//
// CometBFT neither reads a peer's height nor sends it old votes while it executes a block, and all nodes at the tip
// execute at the same time. Once that takes over half of their time, a peer gets one block for each that is made, and stays behind.
type Laggards struct {
	Commits       Commits
	InitialHeight int64
}

// Helps reports whether a message from a queue was a peer's news of its height, and has been dealt with. If not, it is left to CometBFT.
func (l Laggards) Helps(q *Queue, e p2p.Envelope) bool {
	news, isNews := e.Message.(*consensusproto.NewRoundStep)
	if !isNews || e.ChannelID != comet.StateChannel || news.Height >= l.Commits.Height() {
		return false
	}
	message, err := comet.ConsensusMessageFromProto(news)
	step, ok := message.(*comet.NewRoundStepMessage)
	if err != nil || !ok || step.ValidateHeight(l.InitialHeight) != nil {
		return false
	}
	state := q.peer.Get(cmttypes.PeerStateKey).(*comet.PeerState)
	before := state.GetHeight()
	if state.ApplyNewRoundStepMessage(step); step.Height > before && q.helping.CompareAndSwap(false, true) {
		go func() {
			defer q.helping.Store(false)
			l.sendCommit(state, step.Height)
		}()
	}
	return true
}

// sendCommit may leave out any vote: CometBFT sends those later.
func (l Laggards) sendCommit(to *comet.PeerState, height int64) {
	commit := l.Commits.LoadBlockExtendedCommit(height)
	if commit == nil {
		plain := l.Commits.LoadBlockCommit(height)
		if plain == nil {
			return
		}
		commit = plain.WrappedExtendedCommit()
	}
	for range commit.Size() {
		if !to.PickSendVote(commit) {
			return
		}
	}
}
