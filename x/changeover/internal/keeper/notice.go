package keeper

import (
	"errors"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// leaversKey is the consensus key of a validator that may give notice: one that is seated during a plan, or whose heartbeat
// the chain would go on counting. The second gives one notice for each heartbeat at most, which bounds its free transactions.
func (k *Keeper) leaversKey(ctx sdk.Context, address handoff.Address) (types.PublicKey, error) {
	if key, err := k.leavers.Get(ctx, address[:]); !errors.Is(err, collections.ErrNotFound) {
		return key, err
	}
	switch counted, err := k.heartbeats.Has(ctx, address[:]); {
	case err != nil:
		return types.PublicKey{}, err
	case counted:
		return k.awaitedKey(ctx, address)
	}
	return types.PublicKey{}, types.ErrForeignHeartbeat.Wrapf(
		"no notice is taken from %s: it has given one already, or has neither a heartbeat that counts nor a seat during a plan", consAddress(address))
}

// checkNoticeDue says why a validator may not give a notice that names a height. No notice counts twice: it is refused
// while it stands, after a heartbeat has undone it, and once its height is too old for either to be remembered.
func (k *Keeper) checkNoticeDue(ctx sdk.Context, latest types.Changeover, address handoff.Address, height int64) (types.RecentAppHash, error) {
	recent, err := k.recentAppHash(ctx, height)
	if err != nil {
		return recent, err
	}
	switch stands, err := k.notices.Has(ctx, address[:]); {
	case err != nil:
		return recent, err
	case stands:
		return recent, types.ErrEarlyHeartbeat.Wrap("the validator has given notice already")
	}
	switch last, err := k.heartbeats.Get(ctx, address[:]); {
	case errors.Is(err, collections.ErrNotFound) && latest.Phase.Pending():
		return recent, nil
	case errors.Is(err, collections.ErrNotFound):
		return recent, types.ErrForeignHeartbeat.Wrap("with no plan pending, a notice is taken only to withdraw a heartbeat")
	case err == nil && height < last.Height:
		return recent, types.ErrStaleHeartbeat.Wrapf("the notice names height %d, and a heartbeat has named %d", height, last.Height)
	default:
		return recent, err
	}
}

// earlierNotices leaves out those of the block that is running, whose end takes their senders off the list of who may give one.
func (k *Keeper) earlierNotices(ctx sdk.Context, s situation) (handoff.AddressSet, error) {
	earlier := handoff.AddressSet{}
	for _, address := range s.notices.Sorted() {
		switch fresh, err := k.leavers.Has(ctx, address[:]); {
		case err != nil:
			return nil, err
		case !fresh:
			earlier[address] = true
		}
	}
	return earlier, nil
}

// expireNotices keeps that of a validator which is still seated and silent, since the chain may yet need to shed it.
func (k *Keeper) expireNotices(ctx sdk.Context, rules handoff.Rules) error {
	silent := votersWhere(ctx, absent).Addresses()
	return removeBlockInfos(ctx, k.notices, func(address handoff.Address, named handoff.BlockInfo) bool {
		return rules.NoticeLapsed(named, now(ctx)) && !silent[address]
	})
}

// awaitingShedding lists those who are silent on their notice, and for whom the chain has only put shedding off.
func (k *Keeper) awaitingShedding(ctx sdk.Context, latest types.Changeover) (handoff.AddressSet, error) {
	away := handoff.AddressSet{}
	if !latest.Phase.Pending() && latest.Phase != types.PhaseCommitted {
		return away, nil
	}
	notices, err := readBlockInfos(ctx, k.notices)
	if err != nil || len(notices) == 0 {
		return away, err
	}
	silences, err := readBlockInfos(ctx, k.silences)
	leaving := handoff.Heartbeats(notices).Ready()
	overdue := handoff.View{Now: now(ctx), Silences: silences, Leaving: leaving}.Departed(latest.Rules())
	return votersWhere(ctx, absent).Only(leaving).Without(overdue).Addresses(), err
}

// importNotices dates them afresh, since heights may have begun again.
func (k *Keeper) importNotices(ctx sdk.Context, leaving [][]byte) (err error) {
	for _, address := range types.AddressSetOf(leaving).Sorted() {
		err = errors.Join(err, k.notices.Set(ctx, address[:], types.BlockInfo(now(ctx))))
	}
	return err
}
