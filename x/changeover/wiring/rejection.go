package wiring

import (
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// rejections remembers the last height at which the application rejected a proposal.
type rejections struct{ height atomic.Int64 }

func (r *rejections) at(height int64) bool { return height > 0 && r.height.Load() == height }

// noteRejections also mends a flaw in SDK 0.53's optimistic execution, which the fast node turns on.
//
// At each proposal BaseApp throws away what the last one wrote. If it then rejects the new one, it still keeps the last one's
// results, and should that block be decided after all, it returns them with the hash of a state in which nothing was executed.
// It forgets them only when it is given another block, so it is given one that it refuses for having no height.
func noteRejections(app *baseapp.BaseApp, process sdk.ProcessProposalHandler, rejected *rejections) sdk.ProcessProposalHandler {
	return func(ctx sdk.Context, req *abci.RequestProcessProposal) (res *abci.ResponseProcessProposal, err error) {
		defer func() { // a panic is a rejection too
			if err != nil || res.GetStatus() != abci.ResponseProcessProposal_ACCEPT {
				rejected.height.Store(req.Height)
				_, _ = app.FinalizeBlock(&abci.RequestFinalizeBlock{})
			}
		}()
		return process(ctx, req)
	}
}
