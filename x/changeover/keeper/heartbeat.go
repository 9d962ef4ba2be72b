package keeper

import (
	"bytes"
	"context"
	"errors"
	"math"

	"cosmossdk.io/collections"
	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"changeover/handoff"
	"changeover/x/changeover/types"
)

// Ante lets heartbeats in with no account and no fee. Every other transaction
// goes to the chain's own handler untouched, in every phase.
func (k *Keeper) Ante(ordinary sdk.AnteHandler) sdk.AnteHandler {
	return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		if msgs := tx.GetMsgs(); len(msgs) == 1 {
			if heartbeat, ok := msgs[0].(*types.MsgHeartbeat); ok {
				return k.anteHeartbeat(ctx, heartbeat)
			}
		}
		return ordinary(ctx, tx, simulate)
	}
}

func (k *Keeper) anteHeartbeat(ctx sdk.Context, heartbeat *types.MsgHeartbeat) (sdk.Context, error) {
	// A flat charge: by the byte, its cost would grow with the set that it is looked up in.
	ctx = ctx.WithGasMeter(storetypes.NewGasMeter(types.HeartbeatGas)).
		WithKVGasConfig(storetypes.GasConfig{}).
		WithPriority(math.MaxInt64)
	ctx.GasMeter().ConsumeGas(types.HeartbeatGas, "heartbeat")

	canonical, err := types.HeartbeatTx(heartbeat)
	if err != nil {
		return ctx, err
	}
	if !bytes.Equal(ctx.TxBytes(), canonical) {
		return ctx, types.ErrMalformedHeartbeat.Wrap("its transaction carries more than the heartbeat")
	}
	if mode := ctx.ExecMode(); mode == sdk.ExecModeFinalize || mode == sdk.ExecModeSimulate {
		return ctx, nil // the message itself runs next
	}
	// Recording it in the mempool's state keeps a second one out of the mempool.
	_, err = k.Heartbeat(ctx, heartbeat)
	return ctx, err
}

// Heartbeat records that a validator holds verified state at a recent height.
func (k *Keeper) Heartbeat(goCtx context.Context, heartbeat *types.MsgHeartbeat) (*types.MsgHeartbeatResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	if err := heartbeat.ValidateBasic(); err != nil {
		return nil, err
	}
	s, err := k.outline(ctx)
	if err != nil {
		return nil, err
	}
	if heartbeat.PlanId != s.latest.Id {
		return nil, types.ErrForeignHeartbeat.Wrapf("it names plan %d, and the latest is %d", heartbeat.PlanId, s.latest.Id)
	}
	address := types.AddressOf(sdk.MustAccAddressFromBech32(heartbeat.Validator))
	// A whole planned set sends these in every block of a roll call, and needs no more than the outline.
	if !s.planned.set.Has(address) && (s.seating.HeldSince != nil || len(s.seating.Shed) > 0) {
		if s.current, err = offerOf(ctx, s.incumbent); err != nil {
			return nil, err
		}
	}
	member, landmark, err := k.checkDue(ctx, s, address, heartbeat.Height)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(heartbeat.AppHash, landmark.AppHash) {
		return nil, types.ErrWrongAppHash.Wrapf("%X at height %d, and not %X", heartbeat.AppHash, heartbeat.Height, landmark.AppHash)
	}
	key, err := types.KeyOf(member).Parse()
	if err != nil {
		return nil, types.ErrHeartbeatSignature.Wrap(consAddress(address))
	}
	if err := heartbeat.Verify(key, ctx.ChainID(), ctx.BlockHeight()); err != nil {
		return nil, err
	}
	return &types.MsgHeartbeatResponse{}, k.heartbeats.Set(ctx, address[:], landmark.Moment)
}

// checkDue says why a validator may not send a heartbeat that names a height.
func (k *Keeper) checkDue(ctx sdk.Context, s situation, address handoff.Address, height int64) (handoff.Member, types.Landmark, error) {
	member, awaited := s.awaited(address)
	if !awaited {
		return member, types.Landmark{}, types.ErrForeignHeartbeat.Wrapf("none is wanted from %s", consAddress(address))
	}
	landmark, err := k.landmarks.Get(ctx, height)
	if errors.Is(err, collections.ErrNotFound) {
		err = types.ErrStaleHeartbeat.Wrapf("it names %d, and the chain is at %d", height, ctx.BlockHeight())
	}
	if err != nil {
		return member, landmark, err
	}
	last, err := k.heartbeats.Get(ctx, address[:])
	if errors.Is(err, collections.ErrNotFound) {
		return member, landmark, nil
	}
	if err == nil && !s.latest.Rules().HeartbeatDue(handoff.Moment(last), handoff.Moment(landmark.Moment), s.latest.ArmedHeight) {
		err = types.ErrEarlyHeartbeat.Wrapf("it names %d, and the last named %d", height, last.Height)
	}
	return member, landmark, err
}
