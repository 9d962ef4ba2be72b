package txindex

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

// MissingTx returns GetTx's error for a transaction that the node cannot give, and otherwise nil.
func (f *Finder) MissingTx(ctx context.Context, request *txtypes.GetTxRequest) error {
	hash, _ := hex.DecodeString(request.Hash)
	if len(hash) == 0 || 2*len(hash) != len(request.Hash) || f.Index == nil {
		return nil // the SDK says what is wrong
	}
	switch result := f.lookUpCommitted(ctx, hash); {
	case result.Missing == nil:
		return nil
	case errors.Is(result.Missing, errNotFound):
		return status.Error(codes.NotFound, result.Missing.Error())
	case result.Pending():
		return status.Error(codes.Unavailable, result.Missing.Error())
	default:
		return status.Error(codes.Unknown, result.Missing.Error())
	}
}
