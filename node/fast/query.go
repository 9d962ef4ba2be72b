package fast

import (
	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// queryService answers a call to one of the application's gRPC services, as BaseApp would.
//
// BaseApp looks at the state of the block in hand as it begins a query, with no lock, and a block replaces that state.
// It has no way to be locked for that moment alone, and a lock for the whole query would let any client hold up a block.
func (a *sharedApp) queryService(service baseapp.GRPCQueryHandler, req *abci.RequestQuery) (res *abci.ResponseQuery) {
	defer func() {
		if problem := recover(); problem != nil { // such as running out of gas
			res = sdkerrors.QueryResult(errorsmod.Wrapf(sdkerrors.ErrPanic, "%v", problem), false)
		}
	}()
	ctx, err := a.beginQuery(req)
	if err != nil {
		return sdkerrors.QueryResult(err, false)
	}
	if res, err = service(ctx, req); err != nil {
		res = sdkerrors.QueryResult(errorsmod.Wrap(kindOf(err), err.Error()), false)
		res.Height = req.Height
	}
	return res
}

func (a *sharedApp) beginQuery(req *abci.RequestQuery) (sdk.Context, error) {
	a.replacing.RLock()
	defer a.replacing.RUnlock()
	if req.Height == 0 {
		req.Height = a.base.LastBlockHeight()
	}
	ctx, err := a.base.CreateQueryContext(req.Height, req.Prove)
	if err != nil {
		return ctx, err
	}
	return ctx.WithMultiStore(a.pool.Guard(ctx.MultiStore())), nil
}

// kindOf gives a service's error the code that clients know from stock nodes.
func kindOf(err error) error {
	switch found, isGRPC := status.FromError(err); {
	case !isGRPC, found.Code() == codes.InvalidArgument, found.Code() == codes.FailedPrecondition:
		return sdkerrors.ErrInvalidRequest
	case found.Code() == codes.NotFound:
		return sdkerrors.ErrKeyNotFound
	case found.Code() == codes.Unauthenticated:
		return sdkerrors.ErrUnauthorized
	}
	return sdkerrors.ErrUnknownRequest
}
