package consensus

import (
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// commits is the part of CometBFT's block store that a peer which is behind needs.
type commits interface {
	Height() int64
	LoadBlockCommit(height int64) *cmttypes.Commit
	LoadBlockExtendedCommit(height int64) *cmttypes.ExtendedCommit
}

// laggards sends a peer that is behind the commit of its next block at once.
//
// CometBFT neither reads a peer's height nor sends it old votes while it executes a block, and all nodes at the tip
// execute at the same time. Once that takes over half of their time, a peer gets one block for each that is made, and stays behind.
type laggards struct {
	commits       commits
	initialHeight int64
}

// helps reports whether it has dealt with a peer's news of its height. If not, that is left to CometBFT.
func (l laggards) helps(p *peer, news *consensusproto.NewRoundStep) bool {
	if news.Height >= l.commits.Height() {
		return false
	}
	message, err := comet.ConsensusMessageFromProto(news)
	step, ok := message.(*comet.NewRoundStepMessage)
	if err != nil || !ok || step.ValidateHeight(l.initialHeight) != nil {
		return false
	}
	before := p.state().GetHeight()
	if p.state().ApplyNewRoundStepMessage(step); step.Height > before && p.helping.CompareAndSwap(false, true) {
		go func() {
			defer p.helping.Store(false)
			l.sendCommit(p.state(), step.Height)
		}()
	}
	return true
}

// sendCommit may leave out any vote: CometBFT sends those later.
func (l laggards) sendCommit(to *comet.PeerState, height int64) {
	commit := l.commits.LoadBlockExtendedCommit(height)
	if commit == nil {
		plain := l.commits.LoadBlockCommit(height)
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
