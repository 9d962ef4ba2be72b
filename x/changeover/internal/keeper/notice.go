package keeper

import (
	"errors"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// leaversKey is the consensus key of a validator that may give notice.
func (k *Keeper) leaversKey(ctx sdk.Context, address handoff.Address) (types.PublicKey, error) {
	key, err := k.leavers.Get(ctx, address[:])
	if errors.Is(err, collections.ErrNotFound) {
		err = types.ErrForeignHeartbeat.Wrapf("no notice is taken from %s: it has no seat, or no plan is pending", consAddress(address))
	}
	return key, err
}

// checkNoticeDue says why a validator may not give a notice that names a height. No notice counts twice: it is refused
// while it stands, after a heartbeat has undone it, and once its height is too old for either to be remembered.
func (k *Keeper) checkNoticeDue(ctx sdk.Context, latest types.Changeover, address handoff.Address, height int64) (types.RecentAppHash, error) {
	if !latest.Phase.Pending() {
		return types.RecentAppHash{}, types.ErrForeignHeartbeat.Wrap("a notice is taken only while a plan is pending")
	}
	recent, err := k.recentAppHash(ctx, height)
	if err != nil {
		return recent, err
	}
	switch stands, err := k.notices.Has(ctx, address[:]); {
	case err != nil:
		return recent, err
	case stands:
		return recent, types.ErrEarlyHeartbeat.Wrap("it has given notice already")
	}
	switch last, err := k.heartbeats.Get(ctx, address[:]); {
	case errors.Is(err, collections.ErrNotFound):
		return recent, nil
	case err == nil && height < last.Height:
		return recent, types.ErrStaleHeartbeat.Wrapf("the notice names %d, and a heartbeat has named %d", height, last.Height)
	default:
		return recent, err
	}
}

// expireNotices keeps that of a validator which is still seated and silent, since the cap or a hold may only have put off its shedding.
func (k *Keeper) expireNotices(ctx sdk.Context, rules handoff.Rules) error {
	silent := votersWhere(ctx, absent).Addresses()
	return removeBlockInfos(ctx, k.notices, func(address handoff.Address, named handoff.BlockInfo) bool {
		return rules.Expired(named, now(ctx)) && !silent[address]
	})
}
