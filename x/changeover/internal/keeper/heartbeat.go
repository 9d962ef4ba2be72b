package keeper

import (
	"bytes"
	"context"
	"errors"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// Heartbeat records that a validator holds verified state at a recent height, or else its notice.
func (k *Keeper) Heartbeat(goCtx context.Context, heartbeat *types.MsgHeartbeat) (*types.MsgHeartbeatResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	if err := heartbeat.ValidateBasic(); err != nil {
		return nil, err
	}
	address := types.AddressOf(sdk.MustAccAddressFromBech32(heartbeat.Validator))
	keyOf, checkDue := k.awaitedKey, k.checkDue
	if heartbeat.Leaving {
		keyOf, checkDue = k.leaversKey, k.checkNoticeDue
	}
	awaited, err := keyOf(ctx, address)
	if err != nil {
		return nil, err
	}
	if _, err := k.recentAppHash(ctx, heartbeat.Height); err != nil {
		return nil, err
	}
	key, err := awaited.Parse()
	if err != nil {
		return nil, types.ErrHeartbeatSignature.Wrap(consAddress(address))
	}
	if err := heartbeat.Verify(k.signatures.Key(key), ctx.ChainID(), ctx.BlockHeight()); err != nil {
		return nil, err
	}
	latest, err := k.latestOutline(ctx, heartbeat.PlanId)
	if err != nil {
		return nil, err
	}
	if heartbeat.PlanId != latest.Id {
		return nil, types.ErrForeignHeartbeat.Wrapf("the heartbeat names plan %d, and the latest plan is %d", heartbeat.PlanId, latest.Id)
	}
	recent, err := checkDue(ctx, latest, address, heartbeat.Height)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(heartbeat.AppHash, recent.AppHash) {
		return nil, types.ErrWrongAppHash.Wrapf("%X at height %d, and not %X", heartbeat.AppHash, heartbeat.Height, recent.AppHash)
	}
	said, unsaid := k.heartbeats, k.notices
	if heartbeat.Leaving {
		said, unsaid = unsaid, said
	}
	return &types.MsgHeartbeatResponse{}, errors.Join(
		said.Set(ctx, address[:], recent.Block), unsaid.Remove(ctx, address[:]), k.noteBacklog(ctx, address, heartbeat.Backlog && !heartbeat.Leaving))
}

// awaitedKey is the consensus key of a validator from which heartbeats are wanted.
func (k *Keeper) awaitedKey(ctx sdk.Context, address handoff.Address) (types.PublicKey, error) {
	key, err := k.awaited.Get(ctx, address[:])
	if errors.Is(err, collections.ErrNotFound) {
		err = types.ErrForeignHeartbeat.Wrapf("the chain expects no heartbeat from %s", consAddress(address))
	}
	return key, err
}

// checkDue says why an awaited validator may not send a heartbeat that names a height. One that
// follows a notice must name a later height than that did, so no earlier heartbeat can undo a notice.
func (k *Keeper) checkDue(ctx sdk.Context, latest types.Changeover, address handoff.Address, height int64) (types.RecentAppHash, error) {
	recent, err := k.recentAppHash(ctx, height)
	if err != nil {
		return recent, err
	}
	last, err := k.heartbeats.Get(ctx, address[:])
	if errors.Is(err, collections.ErrNotFound) {
		last, err = k.notices.Get(ctx, address[:])
	}
	if errors.Is(err, collections.ErrNotFound) {
		return recent, nil
	}
	if err == nil && !latest.Rules().HeartbeatDue(handoff.BlockInfo(last), handoff.BlockInfo(recent.Block), latest.ArmedHeight) {
		err = types.ErrEarlyHeartbeat.Wrapf("it names height %d, and the validator's last heartbeat named %d", height, last.Height)
	}
	return recent, err
}

func (k *Keeper) recentAppHash(ctx sdk.Context, height int64) (types.RecentAppHash, error) {
	recent, err := k.appHashes.Get(ctx, height)
	if errors.Is(err, collections.ErrNotFound) {
		err = types.ErrStaleHeartbeat.Wrapf("it names height %d, and the chain is at %d", height, ctx.BlockHeight())
	}
	return recent, err
}
