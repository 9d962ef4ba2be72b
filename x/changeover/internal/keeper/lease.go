package keeper

import (
	"context"
	"errors"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// Lease gives a consensus key's lease to the process that claims it. The key must be in the set, or one from which heartbeats are wanted.
// A lease outlasts its key's seat, since the nodes that have the key may too. An export leaves them all out, as every node starts anew.
func (k *Keeper) Lease(goCtx context.Context, claim *types.MsgLease) (*types.MsgLeaseResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	if err := claim.ValidateBasic(); err != nil {
		return nil, err
	}
	if err := claim.CheckAge(ctx.BlockHeight()); err != nil {
		return nil, err
	}
	address := types.AddressOf(sdk.MustAccAddressFromBech32(claim.Validator))
	lease, err := k.leaseOf(ctx, address)
	if err != nil {
		return nil, err
	}
	block := ctx.BlockHeight()
	if ctx.IsCheckTx() { // whose height is that of the last
		block++
	}
	if err := k.checkClaimOutlivesNoUpgrade(ctx, claim, block); err != nil {
		return nil, err
	}
	if !lease.OpenAt(min(claim.Height, block)) {
		return nil, types.ErrLease.Wrapf("it names height %d, in block %d, and the last was given at %d", claim.Height, block, lease.Since)
	}
	stored, err := k.awaited.Get(ctx, address[:])
	if errors.Is(err, collections.ErrNotFound) {
		stored, err = k.VoterKey(ctx, address[:])
	}
	if err != nil {
		return nil, types.ErrLease.Wrap(err.Error())
	}
	key, err := stored.Parse()
	if err != nil {
		return nil, types.ErrLease.Wrap(err.Error())
	}
	if err := claim.Verify(k.signatures.Key(key), ctx.ChainID()); err != nil {
		return nil, err
	}
	return &types.MsgLeaseResponse{}, k.leases.Set(ctx, address[:], types.Lease{Holder: claim.Holder, Since: ctx.BlockHeight()})
}

// checkClaimOutlivesNoUpgrade refuses what a process of the earlier release has left in mempools. That process has
// halted and cannot vote, and a standby takes the halt for its holder's failure. The upgrade's own block was made before the halt.
func (k *Keeper) checkClaimOutlivesNoUpgrade(ctx sdk.Context, claim *types.MsgLease, block int64) error {
	migratedAt, err := k.migratedAt.Get(ctx)
	switch upgrade := int64(migratedAt); {
	case errors.Is(err, collections.ErrNotFound):
		return nil
	case err == nil && claim.Height < upgrade && upgrade < block:
		return types.ErrLease.Wrapf("it names height %d, and the chain was upgraded at %d", claim.Height, upgrade)
	default:
		return err
	}
}

// leaseOf returns the zero lease if the key has none.
func (k *Keeper) leaseOf(ctx sdk.Context, address handoff.Address) (types.Lease, error) {
	return stored.OrZero(k.leases.Get(ctx, address[:]))
}
