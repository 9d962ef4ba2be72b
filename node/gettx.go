package node

import (
	"context"
	"encoding/hex"
	"errors"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// The SDK's GetTx puts a bare "not found" in the place of the index's careful words. So the node looks first, and answers
// by itself if it finds nothing. If the SDK then finds nothing, the block has just been pruned, and the node looks again.

// missingTx returns GetTx's error for a transaction that the node cannot give, and otherwise nil.
func (f *follower) missingTx(ctx context.Context, request *txtypes.GetTxRequest) error {
	hash, _ := hex.DecodeString(request.Hash)
	if len(hash) == 0 || 2*len(hash) != len(request.Hash) || !f.indexes() {
		return nil // the SDK says what is wrong
	}
	switch result := f.lookUp(ctx, hash); {
	case result.missing == nil:
		return nil
	case errors.Is(result.missing, errNotFound):
		return status.Error(codes.NotFound, result.missing.Error())
	case result.pending():
		return status.Error(codes.Unavailable, result.missing.Error())
	default:
		return status.Error(codes.Unknown, result.missing.Error())
	}
}

// getTx is for a call that comes as an ABCI query, as CosmJS's does, and REST's if gRPC is off.
func (g caughtUpQuery) getTx(ctx context.Context, req *abci.RequestQuery) (res *abci.ResponseQuery, err error) {
	var request txtypes.GetTxRequest
	_ = request.Unmarshal(req.Data) // the SDK says what is wrong
	missing := g.f.missingTx(ctx, &request)
	if missing == nil {
		if res, err = g.query(ctx, req); err != nil || res.Code != sdkerrors.ErrKeyNotFound.ABCICode() {
			return res, err
		}
		if missing = g.f.missingTx(ctx, &request); missing == nil {
			return res, nil
		}
	}
	kind := sdkerrors.ErrUnknownRequest // these are the codes that BaseApp would give
	if status.Code(missing) == codes.NotFound {
		kind = sdkerrors.ErrKeyNotFound
	}
	return sdkerrors.QueryResult(errorsmod.Wrap(kind, missing.Error()), false), nil
}
