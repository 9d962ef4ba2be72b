package keeper

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"cosmossdk.io/collections"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// gasPerSignature is the SDK's charge for the dearer kind of consensus key.
const gasPerSignature = 1000

// KeepHandoff stores a handoff's or a bridge's header with its commit. No light client can cross without them, a stock node prunes them, and ABCI
// shows the module neither. Anyone may bring them, since the module knows that block's hash, and the set that signed it.
func (k *Keeper) KeepHandoff(goCtx context.Context, msg *types.MsgKeepHandoff) (*types.MsgKeepHandoffResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	signed, err := types.ParseSignedHeader(msg.SignedHeader)
	if err != nil {
		return nil, err
	}
	switch wanted, err := k.wantsHeader(ctx, signed.Header); {
	case err != nil:
		return nil, err
	case !wanted:
		return nil, types.ErrHandoffHeader.Wrapf("block %d with the hash %s was no handoff, and no bridge", signed.Height, signed.Hash())
	}
	members, err := k.pastSet(ctx, signed.Height, signed.ValidatorsHash)
	if err != nil {
		return nil, err
	}
	set, err := freshSet(members)
	if err != nil {
		return nil, err
	}
	ctx.GasMeter().ConsumeGas(gasPerSignature*uint64(set.Size()), "a commit's signatures")
	if err := checkCommit(set, signed); err != nil {
		return nil, types.ErrHandoffHeader.Wrap(err.Error())
	}
	// A client may need more than a bare quorum of its own trusted set, so whoever comes first cannot keep a fuller commit out.
	switch kept, err := k.keptHeader(ctx, signed.Height); {
	case errors.Is(err, types.ErrNotKept):
	case err != nil:
		return nil, err
	case powerFor(set, signed.Commit) <= powerFor(set, kept.Commit):
		return nil, types.ErrHandoffHeader.Wrap("the chain has it already, signed by as much voting power")
	}
	canonical, err := signed.ToProto().Marshal()
	if err != nil {
		return nil, err
	}
	return &types.MsgKeepHandoffResponse{}, k.handoffHeaders.Set(ctx, signed.Height, canonical)
}

func (k *Keeper) wantsHeader(ctx context.Context, header *cmttypes.Header) (bool, error) {
	bridge, err := stored.OrZero(k.bridges.Get(ctx, header.Height))
	if err != nil || len(bridge.Hash) > 0 && bytes.Equal(bridge.Hash, header.Hash()) {
		return err == nil, err
	}
	history, err := k.History(ctx)
	return slices.ContainsFunc(history, func(c types.Changeover) bool {
		return c.HandoffHeight == header.Height && bytes.Equal(c.HandoffHash, header.Hash())
	}), err
}

// checkCommit checks every signature, and the address beside it, by which a light client finds the key.
func checkCommit(set *cmttypes.ValidatorSet, signed *cmttypes.SignedHeader) error {
	commit := signed.Commit
	if err := set.VerifyCommit(signed.ChainID, commit.BlockID, signed.Height, commit); err != nil {
		return err
	}
	for i, signature := range commit.Signatures {
		if signature.BlockIDFlag != cmttypes.BlockIDFlagAbsent && !bytes.Equal(signature.ValidatorAddress, set.Validators[i].Address) {
			return errors.New("a signature has another validator's address")
		}
	}
	return nil
}

// powerFor is that of the precommits for the block, in a commit that has been checked.
func powerFor(set *cmttypes.ValidatorSet, commit *cmttypes.Commit) (power int64) {
	for i, signature := range commit.Signatures {
		if signature.BlockIDFlag == cmttypes.BlockIDFlagCommit {
			power += set.Validators[i].VotingPower
		}
	}
	return power
}

func (k *Keeper) keptHeader(ctx context.Context, height int64) (*cmttypes.SignedHeader, error) {
	encoded, err := k.handoffHeaders.Get(ctx, height)
	if errors.Is(err, collections.ErrNotFound) {
		return nil, types.ErrNotKept.Wrapf("no handoff's header at height %d", height)
	} else if err != nil {
		return nil, err
	}
	return types.ParseSignedHeader(encoded)
}

func (q queries) HandoffHeader(ctx context.Context, request *types.QueryHandoffHeaderRequest) (*types.QueryHandoffHeaderResponse, error) {
	signed, err := q.keptHeader(ctx, request.GetHeight())
	if err != nil {
		return nil, err
	}
	encoded, err := signed.ToProto().Marshal()
	return &types.QueryHandoffHeaderResponse{SignedHeader: encoded}, err
}
