package node

import (
	"context"
	"encoding/hex"
	"errors"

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
