package uptime

import (
	"errors"
	"time"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// neverJailed is how x/slashing writes that.
var neverJailed = time.Unix(0, 0).UTC()

// Shown is a context for x/slashing's own query server, which must be thrown away afterwards. In it, x/slashing's store has these infos too:
// all, or only that of one address. So its errors, order and pages are x/slashing's. While it counts the signers itself, what it has stored is left alone.
func (n *Infos) Shown(ctx sdk.Context, only sdk.ConsAddress, silences Silences, slashingCounts bool) (sdk.Context, error) {
	ctx, _ = ctx.CacheContext()
	var which collections.Ranger[[]byte]
	if only != nil {
		first, err := n.firstKey(ctx, types.AddressOf(only))
		if err != nil {
			return ctx, err
		}
		which = new(collections.Range[[]byte]).Prefix(first[:])
	}
	infos, err := n.current(ctx, which, silences)
	for _, info := range infos {
		if slashingCounts && n.slashing.HasValidatorSigningInfo(ctx, info.Address) {
			continue
		}
		shown := slashingtypes.NewValidatorSigningInfo(info.Address, info.StartHeight, info.IndexOffset, info.JailedUntil, info.Tombstoned, info.MissedBlocksCounter)
		err = errors.Join(err, n.slashing.SetValidatorSigningInfo(ctx, info.Address, shown))
	}
	return ctx, err
}

// Querier is x/slashing's query server.
func (n *Infos) Querier() slashingkeeper.Querier { return slashingkeeper.NewQuerier(n.slashing) }

// TakeOver is for a swap after which x/slashing no longer counts the signers. What it has stored of a key is
// what clients have last been told, so any older info of that key is dropped, and the next is inherited from x/slashing.
func (n *Infos) TakeOver(ctx sdk.Context) error {
	infos, err := n.list(ctx, nil)
	for _, info := range infos {
		if !info.Tombstoned && n.slashing.HasValidatorSigningInfo(ctx, info.Address) {
			_, failure := n.bitmaps.trim(ctx, info.Validator, 0)
			err = errors.Join(err, failure, n.infos.Remove(ctx, info.Validator))
		}
	}
	return err
}

// inherit begins an info, as a copy of x/slashing's if that has one of the key.
func (n *Infos) inherit(ctx sdk.Context, validator []byte, address handoff.Address) (types.SigningInfo, error) {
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

// inheritBitmap reads x/slashing's only where a miss may be, since each place costs a read. x/slashing's iterator
// numbers its chunks as if none were lacking, so that tells where in a chunk a miss is, but not in which.
func (n *Infos) inheritBitmap(ctx sdk.Context, info types.SigningInfo) error {
	const chunk = slashingtypes.MissedBlockBitmapChunkSize
	var missedAt [chunk]bool
	err := n.slashing.IterateMissedBlockBitmap(ctx, info.Address, func(index int64, missed bool) (stop bool) {
		missedAt[index%chunk] = missedAt[index%chunk] || missed
		return false
	})
	if err != nil {
		return err
	}
	window, err := n.slashing.SignedBlocksWindow(ctx)
	for place := int64(0); err == nil && place < min(window, info.IndexOffset); place++ {
		if !missedAt[place%chunk] {
			continue
		}
		var missed bool
		if missed, err = n.slashing.GetMissedBlockBitmapValue(ctx, info.Address, place); missed {
			_, err = n.bitmaps.fill(ctx, info.Validator, place, place+1, true)
		}
	}
	return err
}
