package rpc

import (
	"slices"
	"time"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

// lateVotesWait is how long after a block is decided /commit waits for the old seats of an overlap.
const lateVotesWait, lateVotesPoll = 500 * time.Millisecond, 20 * time.Millisecond

// CommitRoute is /commit. CometBFT gives the newest block the precommits on which it decided, which lack those of distant validators.
// In an overlap those are the ones that a light client needs, so the answer has the late ones too.
func CommitRoute(env *rpccore.Environment, handle BlockHandler[coretypes.ResultCommit]) *rpcserver.RPCFunc {
	return BlockRoute(env, func(call *rpctypes.Context, height *int64) (*coretypes.ResultCommit, error) {
		result, err := handle(call, height)
		if err != nil || result == nil || result.Commit == nil || result.CanonicalCommit {
			return result, err
		}
		consensus, running := env.ConsensusState.(*comet.Consensus)
		if state, err := env.StateStore.Load(); err != nil || !running || len(oldSeats(state.Validators)) == 0 {
			return result, nil //nolint:nilerr // the commit will do as it is
		}
		var before []cmttypes.CommitSig
		if commit := env.BlockStore.LoadBlockCommit(result.Height - 1); commit != nil {
			before = commit.Signatures
		}
		Aside(call.Context(), func() {
			for waits := true; waits; waits = waits && wait.Sleep(call.Context(), lateVotesPoll) {
				state := consensus.GetRoundState()
				waits = awaitsOldSeats(result.Height, before, state, time.Now())
				result.Commit = withLateVotes(result.Commit, state)
			}
		})
		return result, nil
	})
}

// oldSeats has the indexes of an overlap's.
func oldSeats(set *cmttypes.ValidatorSet) (seats []int) {
	for i := set.Size() - 1; i >= 0 && handoff.Negligible(set.Validators[i].VotingPower, set.TotalVotingPower()); i-- {
		seats = append(seats, i)
	}
	return seats
}

// withLateVotes adds the precommits for its block that consensus has verified since a commit was made.
func withLateVotes(commit *cmttypes.Commit, state *comet.RoundState) *cmttypes.Commit {
	late := state.LastCommit
	if late == nil || late.GetHeight() != commit.Height || late.GetRound() != commit.Round {
		return commit
	}
	fuller := &cmttypes.Commit{Height: commit.Height, Round: commit.Round, BlockID: commit.BlockID, Signatures: slices.Clone(commit.Signatures)}
	for i := range fuller.Signatures {
		if vote := late.GetByIndex(int32(i)); vote != nil && vote.BlockID.Equals(commit.BlockID) {
			fuller.Signatures[i] = vote.CommitSig()
		}
	}
	return fuller
}

// awaitsOldSeats reports whether an old seat that was in the commit before may yet be added to that of a height.
func awaitsOldSeats(height int64, before []cmttypes.CommitSig, state *comet.RoundState, now time.Time) bool {
	since := now.Sub(state.CommitTime)
	if state.Height != height+1 || state.Step != comet.RoundStepNewHeight || state.LastCommit == nil || since < 0 || since > lateVotesWait {
		return false
	}
	return slices.ContainsFunc(oldSeats(state.LastValidators), func(seat int) bool {
		signedBefore := func(s cmttypes.CommitSig) bool {
			return slices.Equal(s.ValidatorAddress, state.LastValidators.Validators[seat].Address)
		}
		return state.LastCommit.GetByIndex(int32(seat)) == nil && slices.ContainsFunc(before, signedBefore)
	})
}
