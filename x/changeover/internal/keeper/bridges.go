package keeper

import (
	"context"
	"errors"
	"slices"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// A light client cannot skip to a handoff if many of the validators that it trusts have left before that. It needs a header from
// in between, which stock nodes prune. So the module notes the hash of a block, a bridge, whenever the set has drifted far,
// and keeps that block's header as it does a handoff's, for as long as it keeps the set that signed it.

// mostBridges bounds an answer.
const mostBridges = 1000

// recordBridge is told what [Keeper.recordChange] is.
func (k *Keeper) recordBridge(ctx sdk.Context, given, next handoff.Set) error {
	height := ctx.BlockHeight()
	isBridge, err := k.bridges.Has(ctx, height)
	if isBridge {
		err = k.bridges.Set(ctx, height, types.Bridge{Height: height, Hash: ctx.HeaderHash()})
	}
	if err != nil || len(given.ChangesTo(next)) == 0 {
		return err
	}
	bridged, err := k.bridgedSet.Get(ctx)
	if errors.Is(err, collections.ErrNotFound) {
		bridged.Validators = types.ValidatorsOf(given)
		err = k.bridgedSet.Set(ctx, bridged)
	}
	if err != nil || !handoff.NeedsBridge(types.SetOf(bridged.Validators), next) {
		return err
	}
	// The next block's header announces the new set.
	return errors.Join(k.bridges.Set(ctx, height+1, types.Bridge{Height: height + 1}), k.bridgedSet.Set(ctx, types.BridgedSet{Validators: types.ValidatorsOf(next)}))
}

// removeBridge leaves the header of one that was a handoff too.
func (k *Keeper) removeBridge(ctx sdk.Context, height int64) error {
	if isBridge, err := k.bridges.Has(ctx, height); err != nil || !isBridge {
		return err
	}
	history, err := k.historySince(ctx, height)
	if err == nil && !slices.ContainsFunc(history, func(c types.Changeover) bool { return c.HandoffHeight == height }) {
		err = k.handoffHeaders.Remove(ctx, height)
	}
	return errors.Join(err, k.bridges.Remove(ctx, height))
}

func (q queries) Bridges(ctx context.Context, _ *types.QueryBridgesRequest) (*types.QueryBridgesResponse, error) {
	var bridges []types.Bridge
	err := q.bridges.Walk(ctx, new(collections.Range[int64]).Descending(), func(_ int64, bridge types.Bridge) (bool, error) {
		bridges = append(bridges, bridge)
		return len(bridges) == mostBridges, nil
	})
	slices.Reverse(bridges)
	return &types.QueryBridgesResponse{Bridges: bridges}, err
}
