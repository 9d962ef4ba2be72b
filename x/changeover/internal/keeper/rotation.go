package keeper

import (
	"context"
	"errors"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/source/list"
	"example.org/changeover/x/changeover/types"
)

// RotateKey has the chain await a listed validator's new key.
func (k *Keeper) RotateKey(goCtx context.Context, msg *types.MsgRotateKey) (*types.MsgRotateKeyResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	if err := msg.ValidateBasic(); err != nil {
		return nil, err
	}
	seats, err := k.listInPower(ctx)
	if err != nil {
		return nil, err
	}
	return &types.MsgRotateKeyResponse{}, k.lists.Request(ctx, seats, msg)
}

func (q queries) KeyRotations(ctx context.Context, _ *types.QueryKeyRotationsRequest) (*types.QueryKeyRotationsResponse, error) {
	rotations, err := q.lists.Rotations(sdk.UnwrapSDKContext(ctx))
	return &types.QueryKeyRotationsResponse{Rotations: rotations}, err
}

// rotateKeys gives each new key its place once it is running at the tip, so that its member misses no block.
func (k *Keeper) rotateKeys(ctx sdk.Context) error {
	requests, err := k.lists.Requests(ctx)
	if err != nil || len(requests) == 0 {
		return err
	}
	// A request that was taken before a plan waits for its outcome. The list that is in power then decides.
	if latest, err := k.latest(ctx); err != nil || underWay(latest) {
		return err
	}
	seats, refusal := k.listInPower(ctx)
	for _, request := range requests {
		if refusal != nil {
			err = errors.Join(err, k.lists.Drop(ctx, request, refusal))
		} else if running, unknown := k.atTheTip(ctx, request.New()); running {
			err = errors.Join(err, k.lists.Rotate(ctx, seats, request))
		} else {
			err = errors.Join(err, unknown)
		}
	}
	return err
}

// atTheTip reports whether a key's heartbeat is about as young as one can be.
func (k *Keeper) atTheTip(ctx sdk.Context, address handoff.Address) (bool, error) {
	const blocksOnTheWay = 3
	named, err := k.heartbeats.Get(ctx, address[:])
	if errors.Is(err, collections.ErrNotFound) {
		return false, nil
	}
	return err == nil && (ctx.BlockHeight()-named.Height <= heartbeatLag+blocksOnTheWay || ctx.BlockTime().Sub(named.Time) <= handoff.ConfirmationTime), err
}

// listInPower refuses during a changeover, whose gate and couriers count on the keys that they know.
func (k *Keeper) listInPower(ctx sdk.Context) (list.Seats, error) {
	history, err := k.historySince(ctx, ctx.BlockHeight())
	if err != nil {
		return list.Seats{}, err
	}
	inPower, _ := history.InPowerAt(ctx.BlockHeight())
	terms, isList := types.ListOf(inPower.Plan)
	if !isList {
		return list.Seats{}, types.ErrRotation.Wrap("the active set does not come from a list")
	}
	if latest := history.Latest(); underWay(latest) {
		return list.Seats{}, types.ErrRotation.Wrapf("plan %d is under way: ask again when it has switched, or is cancelled", latest.Id)
	}
	liability, err := k.liability(ctx)
	if err != nil {
		return list.Seats{}, err
	}
	activeSet, err := k.activeSet.Get(ctx)
	return list.Seats{Terms: terms, Seated: activeSet.Own(), Trusted: max(liability.unbonding, inPower.Liability)}, err
}
