package node

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/node/internal/background"
)

// urgent has background work make way for the calls that a block waits for.
type urgent struct{ abci.Application }

func (u urgent) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	defer background.MakeWay()()
	return u.Application.PrepareProposal(ctx, req)
}

func (u urgent) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	defer background.MakeWay()()
	return u.Application.ProcessProposal(ctx, req)
}

func (u urgent) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	defer background.MakeWay()()
	return u.Application.FinalizeBlock(ctx, req)
}

func (u urgent) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	defer background.MakeWay()()
	return u.Application.Commit(ctx, req)
}
