package uptime

import (
	"errors"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// A ledger has signing infos and their bitmaps, by x/slashing's rules and parameters, in a store that staking's hooks cannot reach.
type ledger struct {
	slashing slashingkeeper.Keeper
	infos    collections.Map[[]byte, types.SigningInfo] // by their Validator
	bitmaps  bitmaps
}

func newLedger(cdc codec.BinaryCodec, store store.KVStoreService, slashing slashingkeeper.Keeper) ledger {
	schema := collections.NewSchemaBuilder(store)
	return ledger{
		slashing: slashing,
		infos:    collections.NewMap(schema, collections.NewPrefix(50), "signing_infos", collections.BytesKey, codec.CollValue[types.SigningInfo](cdc)),
		bitmaps: bitmaps{collections.NewMap(schema, collections.NewPrefix(51), "missed_bitmaps",
			collections.PairKeyCodec(collections.BytesKey, collections.Int64Key), codec.CollValue[types.MissedPage](cdc))},
	}
}

// countRun does at once what x/slashing does for each commit of a run that was all signed or all missed.
func (n ledger) countRun(ctx sdk.Context, info *types.SigningInfo, through int64, missed bool, window int64) (err error) {
	commits := through - info.CountedThrough
	if commits <= 0 || window <= 0 {
		return nil
	}
	first, length := info.IndexOffset%window, min(commits, window)
	info.IndexOffset, info.CountedThrough = info.IndexOffset+commits, through
	if !missed && info.MissedBlocksCounter == 0 {
		return nil
	}
	if err := n.keepWithin(ctx, info, window); err != nil {
		return err
	}
	beforeWrapping := min(length, window-first)
	for _, places := range [][2]int64{{first, first + beforeWrapping}, {0, length - beforeWrapping}} {
		change, err := n.bitmaps.fill(ctx, info.Validator, places[0], places[1], missed)
		if err != nil {
			return err
		}
		info.MissedBlocksCounter += change
	}
	return n.keepWithin(ctx, info, window)
}

// keepWithin is for a window that has shrunk. x/slashing goes on counting the misses beyond its end, until it jails the validator and
// clears them. It always does that once they outnumber the window. Nobody is jailed here, so they are dropped at that point.
func (n ledger) keepWithin(ctx sdk.Context, info *types.SigningInfo, window int64) (err error) {
	if info.MissedBlocksCounter > window {
		info.MissedBlocksCounter, err = n.bitmaps.trim(ctx, info.Validator, window)
	}
	return err
}

func (n ledger) list(ctx sdk.Context, which collections.Ranger[[]byte]) ([]types.SigningInfo, error) {
	stored, err := n.infos.Iterate(ctx, which)
	if err != nil {
		return nil, err
	}
	return stored.Values()
}

// inherit begins an info, as a copy of x/slashing's if that has one of the key.
func (n ledger) inherit(ctx sdk.Context, validator []byte, address handoff.Address) (types.SigningInfo, error) {
	info := types.SigningInfo{Validator: validator, Address: address[:], JailedUntil: neverJailed}
	if !n.slashing.HasValidatorSigningInfo(ctx, address[:]) {
		return info, nil
	}
	own, err := n.slashing.GetValidatorSigningInfo(ctx, address[:])
	info.StartHeight, info.IndexOffset, info.JailedUntil, info.Tombstoned = own.StartHeight, own.IndexOffset, own.JailedUntil, own.Tombstoned
	if info.MissedBlocksCounter = own.MissedBlocksCounter; err != nil || own.MissedBlocksCounter == 0 {
		return info, err
	}
	return info, n.inheritBitmap(ctx, info)
}

// inheritBitmap copies x/slashing's, whose chunks are as long as our pages. Its iterator passes over the chunks that are not
// stored, and does not say which. So each that has a miss is the next one in which x/slashing finds that miss.
func (n ledger) inheritBitmap(ctx sdk.Context, info types.SigningInfo) error {
	const chunk = slashingtypes.MissedBlockBitmapChunkSize
	var chunks [][]int64 // the places of their misses
	last := int64(-1)
	err := n.slashing.IterateMissedBlockBitmap(ctx, info.Address, func(index int64, missed bool) (stop bool) {
		if missed && index/chunk != last {
			chunks, last = append(chunks, nil), index/chunk
		}
		if missed {
			chunks[len(chunks)-1] = append(chunks[len(chunks)-1], index%chunk)
		}
		return false
	})
	for number := int64(0); err == nil && len(chunks) > 0 && number*chunk < info.IndexOffset; number++ {
		var found bool
		if found, err = n.slashing.GetMissedBlockBitmapValue(ctx, info.Address, number*chunk+chunks[0][0]); !found {
			continue
		}
		page := types.MissedPage{Address: info.Validator, Number: number, Bits: make([]byte, types.PageHeights/8)}
		for _, place := range chunks[0] {
			page.Bits[place/8] |= 1 << (place % 8)
		}
		chunks, err = chunks[1:], n.bitmaps.Set(ctx, collections.Join(info.Validator, number), page)
	}
	return err
}

// Import is the inverse of an export. If the chain counts its heights from one again, start heights become zero, as x/slashing's do in such an export.
func (n ledger) Import(ctx sdk.Context, all types.SigningInfos, fromOne bool) (err error) {
	for _, info := range all.Infos {
		if info.Voter = nil; fromOne {
			info.StartHeight = 0
		}
		err = errors.Join(err, n.infos.Set(ctx, info.Validator, info))
	}
	for _, page := range all.Bitmaps {
		err = errors.Join(err, n.bitmaps.Set(ctx, collections.Join(page.Address, page.Number), page))
	}
	return err
}

// export adds the bitmaps to infos.
func (n ledger) export(ctx sdk.Context, infos []types.SigningInfo) (types.SigningInfos, error) {
	all := types.SigningInfos{Infos: infos}
	err := n.bitmaps.Walk(ctx, nil, func(_ collections.Pair[[]byte, int64], page types.MissedPage) (stop bool, _ error) {
		all.Bitmaps = append(all.Bitmaps, page)
		return false, nil
	})
	return all, err
}

// show puts an info in x/slashing's store, for a query.
func (n ledger) show(ctx sdk.Context, info types.SigningInfo) error {
	shown := slashingtypes.NewValidatorSigningInfo(info.Address, info.StartHeight, info.IndexOffset, info.JailedUntil, info.Tombstoned, info.MissedBlocksCounter)
	return n.slashing.SetValidatorSigningInfo(ctx, info.Address, shown)
}
