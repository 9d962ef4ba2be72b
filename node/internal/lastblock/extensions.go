package lastblock

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
)

// refuses reports whether the application refuses the extension of a precommit that is new to the hold. Such a vote is dropped.
// Consensus would not count it, so a ballot that did would hold back a good one, without which the round might never end.
func (h *hold) refuses(vote *cmttypes.Vote, app proxy.AppConnConsensus) bool {
	_, validator := h.chain.Validators.GetByIndex(vote.ValidatorIndex)
	if validator == nil || !h.chain.ConsensusParams.ABCI.VoteExtensionsEnabled(vote.Height) {
		return false
	}
	if b := h.ballots[vote.Round]; b != nil && b.votes.GetByIndex(vote.ValidatorIndex) != nil {
		return false
	}
	if vote.VerifyVoteAndExtension(h.chain.ChainID, validator.PubKey) != nil {
		return false // for consensus to refuse: the application is shown only what a validator has signed
	}
	verdict, err := app.VerifyVoteExtension(context.Background(), &abci.RequestVerifyVoteExtension{
		Hash: vote.BlockID.Hash, ValidatorAddress: vote.ValidatorAddress, Height: vote.Height, VoteExtension: vote.Extension,
	})
	return err != nil || !verdict.IsAccepted()
}
