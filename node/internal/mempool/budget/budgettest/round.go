// Package budgettest makes the steps of consensus that a budget is told of.
package budgettest

import (
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// Signer is the only validator.
var Signer = cmttypes.NewMockPV()

// Round has a proposal of so many parts, or none for 0, and no votes. The chain's id is empty.
func Round(height int64, round int32, parts uint32) *comet.RoundState {
	set := cmttypes.NewValidatorSet([]*cmttypes.Validator{Signer.ExtractIntoValidator(1)})
	state := &comet.RoundState{Height: height, Round: round, Validators: set, Votes: new(comet.HeightVoteSet)}
	state.Votes.Reset(height, set)
	if parts > 0 {
		state.Proposal = &cmttypes.Proposal{BlockID: cmttypes.BlockID{PartSetHeader: cmttypes.PartSetHeader{Total: parts}}}
	}
	return state
}
