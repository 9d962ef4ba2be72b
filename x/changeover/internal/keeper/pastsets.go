package keeper

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"time"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// To update a light client takes the set that it trusts, and a stock node has none from before it joined. So the module
// keeps each change of the set for an unbonding period, which no client's trust outlasts, and undoes changes to answer.

const (
	// wholeEvery bounds what a query undoes: the first change in each span of so many heights is stored with the whole set.
	// Each span begins with a record, even if nothing changed, so the module knows the time of a past height to within a span.
	wholeEvery = 1024
	// prunedAtOnce is more than the one change that a block adds.
	prunedAtOnce = 2
)

// recordChange is told the set that signs the next block, and its changes for the one after.
func (k *Keeper) recordChange(ctx sdk.Context, given, next handoff.Set) error {
	undo, height := next.ChangesTo(given), ctx.BlockHeight()+updateDelay
	if len(undo) == 0 && height%wholeEvery != 0 {
		if begun, err := k.hasRecordBy(ctx, height); begun || err != nil { // the first record says from when the sets are known
			return err
		}
	}
	change := types.SetChange{Time: ctx.BlockTime(), Before: types.ValidatorsOf(given), Whole: true}
	err := k.setChanges.Walk(ctx, new(collections.Range[int64]).StartInclusive(height-height%wholeEvery), func(int64, types.SetChange) (bool, error) {
		change.Before, change.Whole = types.ValidatorsOf(undo), false
		return true, nil
	})
	if err == nil {
		err = k.pruneChanges(ctx)
	}
	if err != nil {
		return err
	}
	return k.setChanges.Set(ctx, height, change)
}

// pruneChanges also ends reports of the heights before each record that it removes, to which the next would give a false time and set.
func (k *Keeper) pruneChanges(ctx sdk.Context) error {
	unbonding, err := k.unbondingTime(ctx)
	if err != nil {
		return nil //nolint:nilerr // a source that cannot say must not halt the chain, and the next change tries again
	}
	var expired []int64
	err = k.setChanges.Walk(ctx, nil, func(height int64, change types.SetChange) (bool, error) {
		if ctx.BlockTime().Sub(change.Time) <= unbonding {
			return true, nil
		}
		expired = append(expired, height)
		return len(expired) == prunedAtOnce, nil
	})
	for _, height := range expired {
		if err == nil {
			err = errors.Join(k.setChanges.Remove(ctx, height), k.removeBridge(ctx, height-1), k.refuseBefore(ctx, height))
		}
	}
	return err
}

// pastSet returns the set of a height only if it has the given hash. So a height from before the oldest change that is kept has no wrong answer.
func (k *Keeper) pastSet(ctx sdk.Context, height int64, hash []byte) (handoff.Set, error) {
	set, err := k.setAt(ctx, height)
	if err == nil && (len(set) == 0 || !bytes.Equal(types.HashOf(set), hash)) {
		return nil, types.ErrNotKept.Wrapf("no set with the hash %X at height %d", hash, height)
	}
	return set, err
}

// recordedSet needs no hash, and so answers only for the heights that the records cover.
func (k *Keeper) recordedSet(ctx sdk.Context, height int64) (handoff.Set, error) {
	if height > ctx.BlockHeight()+updateDelay {
		return nil, types.ErrNotKept.Wrapf("the set at height %d is not yet known", height)
	}
	recorded, err := k.hasRecordBy(ctx, height+1) // a record is of the set before it too
	if err != nil {
		return nil, err
	}
	if !recorded {
		return nil, types.ErrNotKept.Wrapf("no record of the set at height %d", height)
	}
	return k.setAt(ctx, height)
}

// hasRecordBy reports whether [Keeper.setAt] is certain of a height.
func (k *Keeper) hasRecordBy(ctx sdk.Context, height int64) (has bool, _ error) {
	err := k.setChanges.Walk(ctx, new(collections.Range[int64]).EndInclusive(height), func(int64, types.SetChange) (bool, error) {
		has = true
		return true, nil
	})
	return has, err
}

// timeAfter is the earliest time on record that a block was not later than. It is near if no more than a span lies between them.
func (k *Keeper) timeAfter(ctx sdk.Context, height int64) (_ time.Time, near bool, _ error) {
	later := now(ctx)
	err := k.setChanges.Walk(ctx, new(collections.Range[int64]).StartInclusive(height+updateDelay), func(from int64, change types.SetChange) (bool, error) {
		later.Height, later.Time = from-updateDelay, change.Time
		return true, nil
	})
	return later.Time, later.Height-height <= wholeEvery, err
}

// setAt gives the oldest set that it knows for a height before that.
func (k *Keeper) setAt(ctx sdk.Context, height int64) (handoff.Set, error) {
	var later []types.SetChange
	err := k.setChanges.Walk(ctx, new(collections.Range[int64]).StartExclusive(height), func(_ int64, change types.SetChange) (bool, error) {
		later = append(later, change)
		return change.Whole, nil
	})
	if err != nil {
		return nil, err
	}
	var validators []types.Validator
	if len(later) == 0 || !later[len(later)-1].Whole {
		active, err := k.activeSet.Get(ctx)
		if err != nil {
			return nil, err
		}
		validators = active.Validators
	}
	// The earliest change that names a validator has its power at that height.
	members := map[handoff.Address]handoff.Member{}
	for _, change := range append(later, types.SetChange{Before: validators}) {
		for _, v := range change.Before {
			member := types.MemberOf(v.PubKey, v.Power)
			if _, named := members[member.Address]; !named {
				members[member.Address] = member
			}
		}
	}
	return handoff.NewSet(slices.DeleteFunc(slices.Collect(maps.Values(members)), func(m handoff.Member) bool { return m.Power == 0 })...), nil
}

func (q queries) PastValidators(ctx context.Context, request *types.QueryPastValidatorsRequest) (*types.QueryPastValidatorsResponse, error) {
	hash, err := hex.DecodeString(request.GetValidatorsHash())
	if err != nil || request.GetHeight() < 1 {
		return nil, status.Error(codes.InvalidArgument, "give a height and, if you have it, the validators_hash of its header in hex")
	}
	var set handoff.Set
	if len(hash) == 0 {
		set, err = q.recordedSet(sdk.UnwrapSDKContext(ctx), request.Height)
	} else {
		set, err = q.pastSet(sdk.UnwrapSDKContext(ctx), request.Height, hash)
	}
	if err != nil {
		return nil, err
	}
	return &types.QueryPastValidatorsResponse{Validators: types.ValidatorsOf(set)}, nil
}
