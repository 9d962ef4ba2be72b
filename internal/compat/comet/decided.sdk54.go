//go:build ignore

package comet

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/libs/log"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	cmttime "github.com/cometbft/cometbft/types/time"

	"example.org/changeover/internal/compat/internal/private"
)

// blockComplete is what consensus logs between getting a block and validating it. It calls nothing else of ours there.
const blockComplete = "received complete proposal block"

// AcceptEitherTime is for a node that has yet to get the block that package decided would apply. It has a consensus that is not running yet take the block with the time that
// 0.38.27 gave it, and returns what to show block sync's blocks to first. planned gives the height of the upgrade that is pending.
func AcceptEitherTime(machine *Consensus, states StateStore, planned func() int64) (func(*cmtproto.Block), error) {
	state, err := states.Load()
	if err != nil || state.LastBlockHeight == 0 || planned() != state.LastBlockHeight+1 {
		return func(*cmtproto.Block) {}, err
	}
	validated, err := private.Field[atomic.Pointer[types.Block]](machine, "blockExec", "lastValidatedBlock")
	if err != nil {
		return nil, err
	}
	see := func(block *types.Block) {
		if isValidByLaterRule(state, block) {
			validated.Store(block)
		}
	}
	machine.Logger = overheard{machine.Logger, func() { see(machine.ProposalBlock) }}
	return func(sent *cmtproto.Block) {
		if sent.GetHeader().Height != state.LastBlockHeight+1 || machine.IsRunning() {
			return
		}
		if block, err := types.BlockFromProto(sent); err == nil {
			see(block)
		}
	}, nil
}

type overheard struct {
	log.Logger
	onBlock func()
}

func (o overheard) Info(message string, keyvals ...any) {
	if o.Logger.Info(message, keyvals...); message == blockComplete {
		o.onBlock()
	}
}

// isValidByLaterRule has this release check all but the time, on a copy with the time that it expects.
func isValidByLaterRule(state State, block *types.Block) bool {
	if block.Height != state.LastBlockHeight+1 {
		return false
	}
	state = state.Copy()
	expected, err := MedianTime(block.LastCommit, state.LastValidators)
	retimed := &types.Block{Header: block.Header, Data: block.Data, Evidence: block.Evidence, LastCommit: block.LastCommit}
	retimed.Time = expected
	return err == nil && state.ValidateBlock(retimed) == nil &&
		block.Time.After(state.LastBlockTime) && block.Time.Equal(laterMedian(block.LastCommit, state.LastValidators))
}

// laterMedian is the first time by which over half of the power that has signed a block had done so. The commit has been verified.
func laterMedian(commit *types.Commit, signers *types.ValidatorSet) time.Time {
	var votes []cmttime.WeightedTime
	var total, sooner int64
	for i, signature := range commit.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit {
			votes = append(votes, cmttime.WeightedTime{Time: signature.Timestamp, Weight: signers.Validators[i].VotingPower})
			total += signers.Validators[i].VotingPower
		}
	}
	slices.SortFunc(votes, func(a, b cmttime.WeightedTime) int { return a.Time.Compare(b.Time) })
	for _, vote := range votes {
		if sooner += vote.Weight; sooner > total/2 {
			return vote.Time
		}
	}
	return time.Time{}
}
