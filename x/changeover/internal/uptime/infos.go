package uptime

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	evidencetypes "cosmossdk.io/x/evidence/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// Infos are the signing infos of validators whose votes x/slashing does not count, by x/slashing's own rules. They are kept apart
// from its state, because a key can be staked too, and staking must not jail it for what it missed under another source.
//
// x/slashing writes every info in every block. Here an info is brought up to date only when its validator enters or leaves
// the commits, ends a silence or is convicted, or when the window changes.
type Infos struct {
	ledger // by each validator's first key

	firstKey func(sdk.Context, handoff.Address) (handoff.Address, error)
	counted  collections.Item[types.CountedCommit]
}

// Silences say which block first noted the absence of each key that the last counted commit lacks.
type Silences = map[handoff.Address]handoff.BlockInfo

// NewInfos reads nothing. firstKey follows a key's rotations back.
func NewInfos(
	cdc codec.BinaryCodec, store store.KVStoreService, slashing slashingkeeper.Keeper, firstKey func(sdk.Context, handoff.Address) (handoff.Address, error),
) *Infos {
	schema := collections.NewSchemaBuilder(store)
	return &Infos{
		ledger:   newLedger(cdc, store, slashing),
		firstKey: firstKey,
		counted:  collections.NewItem(schema, collections.NewPrefix(52), "counted_commit", codec.CollValue[types.CountedCommit](cdc)),
	}
}

// past is what is known of the commits up to a height, besides the stored infos.
type past struct {
	types.CountedCommit

	height   int64
	silences Silences
}

func (n *Infos) pastUpTo(ctx sdk.Context, height int64, silences Silences) (past, error) {
	counted, err := stored.OrZero(n.counted.Get(ctx))
	return past{counted, height, silences}, err
}

// Count takes in the block's last commit. It has no voters if x/slashing counts that commit itself. The silences are as the last block left them.
func (n *Infos) Count(ctx sdk.Context, voters, absent handoff.Set, silences Silences) error {
	before, err := n.pastUpTo(ctx, ctx.BlockHeight()-2, silences)
	if err != nil || len(voters) == 0 && len(before.Voters) == 0 {
		return err
	}
	var now types.CountedCommit
	if now.Window, err = n.slashing.SignedBlocksWindow(ctx); err != nil {
		return err
	}
	for _, voter := range voters {
		now.Voters = append(now.Voters, voter.Address[:])
	}
	unchanged := now.Window == before.Window && slices.EqualFunc(now.Voters, before.Voters, bytes.Equal)
	if !unchanged {
		if err := n.changeVoters(ctx, before, now); err != nil {
			return err
		}
	}
	for _, address := range slices.SortedFunc(maps.Keys(silences), handoff.Address.Compare) {
		if returned := voters.Has(address) && !absent.Has(address); returned {
			err = errors.Join(err, n.update(ctx, address, before, func(*types.SigningInfo) {}))
		}
	}
	return err
}

// changeVoters stops the count of those who have left before it starts that of newcomers, since a rotated key is both.
func (n *Infos) changeVoters(ctx sdk.Context, before past, now types.CountedCommit) (err error) {
	were, are := types.AddressSetOf(before.Voters), types.AddressSetOf(now.Voters)
	for _, address := range were.Sorted() {
		switch {
		case !are[address]:
			err = errors.Join(err, n.update(ctx, address, before, func(info *types.SigningInfo) { info.Voter = nil }))
		case now.Window != before.Window:
			err = errors.Join(err, n.update(ctx, address, before, func(*types.SigningInfo) {}))
		}
	}
	for _, address := range are.Sorted() {
		if !were[address] {
			err = errors.Join(err, n.update(ctx, address, before, func(info *types.SigningInfo) {
				if !info.Tombstoned {
					info.Voter, info.CountedThrough = address[:], before.height
				}
			}))
		}
	}
	return errors.Join(err, n.counted.Set(ctx, now))
}

// Seat is for a key that this block gives to CometBFT, which had the set before. As on bonding, its start height
// is this one, and its counters go on from where they were. A rotated key takes its predecessor's info as it is.
func (n *Infos) Seat(ctx sdk.Context, address handoff.Address, before handoff.AddressSet) error {
	info, err := n.infoOf(ctx, address)
	if err != nil {
		return err
	}
	if rotated := before[types.AddressOf(info.Address)]; !rotated {
		info.StartHeight = ctx.BlockHeight()
	}
	info.Address = address[:]
	return n.infos.Set(ctx, info.Validator, info)
}

// Tombstone does to an offender's info what x/evidence would. It comes after the block's last commit is counted, and its silences noted.
func (n *Infos) Tombstone(ctx sdk.Context, offender handoff.Address, silences Silences) error {
	_, known, err := n.stored(ctx, offender)
	if err != nil || !known && n.slashing.IsTombstoned(ctx, offender[:]) {
		return err
	}
	soFar, err := n.pastUpTo(ctx, ctx.BlockHeight()-1, silences)
	if err != nil {
		return err
	}
	return n.update(ctx, offender, soFar, tombstone)
}

func tombstone(info *types.SigningInfo) {
	info.Tombstoned, info.JailedUntil, info.Voter = true, evidencetypes.DoubleSignJailEndTime, nil
}

// stored has only the validator's first key if there is no info.
func (n *Infos) stored(ctx sdk.Context, address handoff.Address) (_ types.SigningInfo, found bool, _ error) {
	first, err := n.firstKey(ctx, address)
	if err != nil {
		return types.SigningInfo{}, false, err
	}
	info, err := n.infos.Get(ctx, first[:])
	if errors.Is(err, collections.ErrNotFound) {
		return types.SigningInfo{Validator: first[:]}, false, nil
	}
	return info, err == nil, err
}

// infoOf begins one if there is none. The caller must store it.
func (n *Infos) infoOf(ctx sdk.Context, address handoff.Address) (types.SigningInfo, error) {
	info, found, err := n.stored(ctx, address)
	if err != nil || found {
		return info, err
	}
	return n.inherit(ctx, info.Validator, address)
}

// update brings a validator's info up to date, and then changes it.
func (n *Infos) update(ctx sdk.Context, address handoff.Address, soFar past, change func(*types.SigningInfo)) error {
	info, err := n.infoOf(ctx, address)
	if err != nil {
		return err
	}
	if err := n.catchUp(ctx, &info, soFar); err != nil {
		return err
	}
	change(&info)
	return n.infos.Set(ctx, info.Validator, info)
}

// catchUp counts the commits since an info was stored. Its validator has signed all of them, but for a silence at their end.
func (n *Infos) catchUp(ctx sdk.Context, info *types.SigningInfo, soFar past) error {
	if len(info.Voter) == 0 {
		return nil
	}
	signedThrough := soFar.height
	if silence, silent := soFar.silences[types.AddressOf(info.Voter)]; silent {
		signedThrough = silence.Height - 2 // it missed the commit before the block that noted that
	}
	return errors.Join(n.countRun(ctx, info, signedThrough, false, soFar.Window), n.countRun(ctx, info, soFar.height, true, soFar.Window))
}

// current lists the infos as of the context's block. It writes to the bitmaps and not to the infos, so the context must be thrown away.
func (n *Infos) current(ctx sdk.Context, which collections.Ranger[[]byte], silences Silences) ([]types.SigningInfo, error) {
	soFar, err := n.pastUpTo(ctx, ctx.BlockHeight()-1, silences)
	if err != nil {
		return nil, err
	}
	infos, err := n.list(ctx, which)
	for i := range infos {
		err = errors.Join(err, n.catchUp(ctx, &infos[i], soFar))
	}
	return infos, err
}

// Export stops every count, since the first block of the next chain has no commit.
func (n *Infos) Export(ctx sdk.Context, silences Silences) (all types.SigningInfos, err error) {
	ctx, _ = ctx.CacheContext()
	if all.Infos, err = n.current(ctx, nil, silences); err != nil {
		return all, err
	}
	for i := range all.Infos {
		all.Infos[i].Voter, all.Infos[i].CountedThrough = nil, 0
	}
	return n.export(ctx, all.Infos)
}
