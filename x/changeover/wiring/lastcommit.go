package wiring

import (
	"math"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// voteBytes is the most that a vote takes in a commit, by a key of any type that the module seats.
const voteBytes = 113

// leaveRoomForLastCommit is for the first block of a far smaller set. CometBFT reserves room for the last commit by the size of the set that
// signs now, so every proposer with a full mempool would make a block that is too large to be accepted, and no mempool would ever drain.
func (c *Changeover) leaveRoomForLastCommit(prepare sdk.PrepareProposalHandler) sdk.PrepareProposalHandler {
	return func(ctx sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
		signers, err := c.keeper.CountSigners(ctx)
		excess := cmttypes.MaxCommitOverheadBytes + voteBytes*int64(len(req.LocalLastCommit.Votes)) - cmttypes.MaxCommitBytes(signers)
		if err != nil || excess <= 0 { // a set that cannot be read is for the block to fail on
			return prepare(ctx, req)
		}
		offer := *req
		offer.MaxTxBytes -= excess
		offer.Txs = fitting(req.Txs, offer.MaxTxBytes, math.MaxInt64)
		return prepare(ctx, &offer)
	}
}
