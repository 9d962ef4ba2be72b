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
	return wrapOptimistic(app, func(execute oe.FinalizeBlockFunc) oe.FinalizeBlockFunc {
		return func(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
			res, err := execute(ctx, req)
			if err == nil && res != nil {
				show(req, res)
			}
			return res, err
		}
	})
}

// DuringOptimistic calls begin before each such execution, and done after it and the functions that were given earlier, however it ends.
func DuringOptimistic(app *baseapp.BaseApp, begin func() (done func())) error {
	return wrapOptimistic(app, func(execute oe.FinalizeBlockFunc) oe.FinalizeBlockFunc {
		return func(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
			defer begin()()
			return execute(ctx, req)
		}
	})
}

func wrapOptimistic(app *baseapp.BaseApp, wrap func(oe.FinalizeBlockFunc) oe.FinalizeBlockFunc) error {
	field, err := private.Field[oe.FinalizeBlockFunc](app, "optimisticExec", "finalizeBlockFunc")
	if err == nil {
		*field = wrap(*field)
	}
	return err
}
