package wiring

import (
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// awaitUpgrades keeps an upgrade's block from being executed optimistically. x/upgrade would call for the next
// binary at once, and a supervisor would stop the node before it had voted for that block.
//
// BaseApp has no switch for one block. But it executes from the request that it has shown the handler, and only if that has a height.
func (c *Changeover) awaitUpgrades(process sdk.ProcessProposalHandler) sdk.ProcessProposalHandler {
	return func(ctx sdk.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
		upgrade, _ := c.nextUpgrade(ctx) // a plan that cannot be read is for the block to fail on
		res, err := process(ctx, req)
		if upgrade == req.Height && err == nil && res.GetStatus() == abci.ResponseProcessProposal_ACCEPT {
			req.Height, req.Hash = 0, nil // the hash too, so that no caller takes that block to be under way
		}
		return res, err
	}
}
