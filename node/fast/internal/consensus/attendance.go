package consensus

import (
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// presence is what a validator's votes say of its chances as a proposer.
type presence int

const (
	present presence = iota
	// doubtful has missed a height, so it may still be executing the block before. Or it has just joined the set.
	doubtful
	// absent has missed two heights, or a round since it joined. An offender counts as absent too.
	absent
)

// timeout is how long a proposer is waited for. usual is CometBFT's, which grows from first with each round: so k absent proposers
// in a row would cost in proportion to k². After a swap the largest validators propose first, and if they are absent, at several
// heights running.
//
// Every round hears from over two-thirds of the power, so the honest among those always get their whole time, on which liveness rests.
func (p presence) timeout(usual, first time.Duration) time.Duration {
	return [...]time.Duration{present: usual, doubtful: first / 4, absent: first / 32}[p]
}

// attendance is the votes of this height, and of the last two.
type attendance struct {
	// relayed knows also of the votes that came after consensus had left their height.
	relayed func(height int64, validator int32) bool
	// offended is true of a validator that is known to sign twice.
	offended func(cmttypes.Address) bool
	heights  [3]voters
}

type voters struct {
	validators *cmttypes.ValidatorSet
	votes      *comet.HeightVoteSet
}

// proposer must be asked at each height.
func (a *attendance) proposer(state *comet.RoundState) presence {
	if a.heights[0].votes != state.Votes {
		a.heights = [...]voters{{state.Validators, state.Votes}, a.heights[0], a.heights[1]}
	}
	address := state.Validators.GetProposer().Address
	if a.offended(address) {
		return absent
	}
	for age, h := range a.heights {
		if h.votes == nil { // this node has just started, and has heard too little to judge
			return present
		}
		index, _ := h.validators.GetByAddress(address)
		switch {
		case index < 0 && age == 1 && state.Round == 0:
			return doubtful
		case index < 0:
			return absent
		case !h.hasVoted(index) && !a.relayed(h.votes.Height(), index):
		case age < 2:
			return present
		default:
			return doubtful
		}
	}
	return absent
}

func (v voters) hasVoted(index int32) bool {
	for round := max(0, v.votes.Round()-3); round <= v.votes.Round(); round++ {
		if v.votes.Prevotes(round).BitArray().GetIndex(int(index)) || v.votes.Precommits(round).BitArray().GetIndex(int(index)) {
			return true
		}
	}
	return false
}
