package wiring

import (
	"strings"
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// rejections remembers the last height at which the application rejected a proposal.
type rejections struct{ height atomic.Int64 }

func (r *rejections) at(height int64) bool { return height > 0 && r.height.Load() == height }

// verdicts notes what the application made of proposals, and mends a flaw in the SDK's optimistic execution, which the fast node turns on.
//
// BaseApp cancels the execution of one proposal when it is shown the next and, from SDK 0.54 on, when it is asked to make one.
// Unless it then begins another, it keeps the outcome. Should that block be decided after all, it returns
// the error of the cancellation, or results with the hash of a state in which nothing was executed.
type verdicts struct {
	app      *baseapp.BaseApp
	rejected rejections
	accepted atomic.Int64 // the last height at which one was
}

// forget gives BaseApp a block that it refuses for having no height. Only another block makes it drop an execution.
func (v *verdicts) forget() { _, _ = v.app.FinalizeBlock(&abci.RequestFinalizeBlock{}) }

func (v *verdicts) beforePrepare(prepare sdk.PrepareProposalHandler) sdk.PrepareProposalHandler {
	return func(ctx sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
		if v.accepted.Load() == req.Height {
			v.forget()
		}
		return prepare(ctx, req)
	}
}

func (v *verdicts) afterProcess(process sdk.ProcessProposalHandler) sdk.ProcessProposalHandler {
	return func(ctx sdk.Context, req *abci.RequestProcessProposal) (res *abci.ResponseProcessProposal, err error) {
		defer func() { // a panic is a rejection too
			if err == nil && res.GetStatus() == abci.ResponseProcessProposal_ACCEPT {
				v.accepted.Store(req.Height)
				return
			}
			v.rejected.height.Store(req.Height)
			v.forget()
		}()
		return process(ctx, req)
	}
}

// rememberDowngrade goes on refusing blocks once x/upgrade has found the binary to be older than the state.
// That looks only once in a process, and may have done so in an optimistic execution that was thrown away.
func rememberDowngrade(own sdk.PreBlocker) sdk.PreBlocker {
	var refusal atomic.Pointer[error]
	return func(ctx sdk.Context, req *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
		if err := refusal.Load(); err != nil {
			return nil, *err
		}
		res, err := own(ctx, req)
		if err != nil && strings.Contains(err.Error(), "upgrade handler is missing") { // x/upgrade has no value for this error
			refusal.Store(&err)
		}
		return res, err
	}
}
