package cosmos

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/baseapp/oe"

	"example.org/changeover/internal/compat/internal/private"
)

// AfterOptimistic has a function shown each proposal that BaseApp has executed to the end, on the thread that did so, and after any
// function that was given earlier. BaseApp itself shows nobody until the block is decided. It fails if BaseApp executes no proposals.
func AfterOptimistic(app *baseapp.BaseApp, show func(*abci.RequestFinalizeBlock, *abci.ResponseFinalizeBlock)) error {
	field, err := private.Field[oe.FinalizeBlockFunc](app, "optimisticExec", "finalizeBlockFunc")
	if err != nil {
		return err
	}
	execute := *field
	*field = func(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
		res, err := execute(ctx, req)
		if err == nil && res != nil {
			show(req, res)
		}
		return res, err
	}
	return nil
}
