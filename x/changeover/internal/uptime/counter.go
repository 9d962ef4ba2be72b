package uptime

import (
	"errors"
	"strconv"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// A Counter does x/slashing's work, vote by vote and with its events, for a source that acts on downtime itself.
// x/slashing's own store would not do: anyone can register a signer's key in x/staking, whose hooks then reset, move or delete its info.
type Counter struct{ ledger }

// NewCounter takes the prefixes 50 and 51 of a store that has no [Infos].
func NewCounter(cdc codec.BinaryCodec, store store.KVStoreService, slashing slashingkeeper.Keeper) Counter {
	return Counter{newLedger(cdc, store, slashing)}
}

// Has reports whether a key has ever been started.
func (c Counter) Has(ctx sdk.Context, address handoff.Address) (bool, error) {
	return c.infos.Has(ctx, address[:])
}

func (c Counter) infoOf(ctx sdk.Context, address []byte) (types.SigningInfo, error) {
	info, err := c.infos.Get(ctx, address)
	if errors.Is(err, collections.ErrNotFound) {
		return types.SigningInfo{Validator: address, Address: address, StartHeight: ctx.BlockHeight(), JailedUntil: neverJailed}, nil
	}
	return info, err
}

// Start is as bonding: a window passes before the key can have missed too much.
func (c Counter) Start(ctx sdk.Context, address []byte) error {
	info, err := c.infoOf(ctx, address)
	info.StartHeight = ctx.BlockHeight()
	return errors.Join(err, c.infos.Set(ctx, address, info))
}

// Count takes in a vote, and reports whether x/slashing would now jail its validator. Its count then begins again.
func (c Counter) Count(ctx sdk.Context, params slashingtypes.Params, vote abci.VoteInfo) (down bool, _ error) {
	info, err := c.infoOf(ctx, vote.Validator.Address)
	if err != nil {
		return false, err
	}
	window, missed := params.SignedBlocksWindow, vote.BlockIdFlag == cmtproto.BlockIDFlagAbsent
	if err := c.countRun(ctx, &info, info.CountedThrough+1, missed, window); err != nil {
		return false, err
	}
	info.CountedThrough = 0 // nothing is ever left to add
	if missed {
		announce(ctx, slashingtypes.EventTypeLiveness, info,
			sdk.NewAttribute(slashingtypes.AttributeKeyMissedBlocks, strconv.FormatInt(info.MissedBlocksCounter, 10)),
			sdk.NewAttribute(slashingtypes.AttributeKeyHeight, strconv.FormatInt(ctx.BlockHeight(), 10)))
	}
	allowed := window - params.MinSignedPerWindow.MulInt64(window).RoundInt64()
	if down = ctx.BlockHeight() > info.StartHeight+window && info.MissedBlocksCounter > allowed; down {
		announce(ctx, slashingtypes.EventTypeSlash, info,
			sdk.NewAttribute(slashingtypes.AttributeKeyPower, strconv.FormatInt(vote.Validator.Power, 10)),
			sdk.NewAttribute(slashingtypes.AttributeKeyReason, slashingtypes.AttributeValueMissingSignature),
			sdk.NewAttribute(slashingtypes.AttributeKeyJailed, sdk.ConsAddress(info.Address).String()),
			sdk.NewAttribute(slashingtypes.AttributeKeyBurnedCoins, "0"))
		info.JailedUntil, info.IndexOffset = ctx.BlockTime().Add(params.DowntimeJailDuration), 0
		info.MissedBlocksCounter, err = c.bitmaps.trim(ctx, info.Validator, 0)
	}
	return down, errors.Join(err, c.infos.Set(ctx, info.Validator, info))
}

func announce(ctx sdk.Context, kind string, info types.SigningInfo, attributes ...sdk.Attribute) {
	address := sdk.NewAttribute(slashingtypes.AttributeKeyAddress, sdk.ConsAddress(info.Address).String())
	ctx.EventManager().EmitEvent(sdk.NewEvent(kind, address).AppendAttributes(attributes...))
}

// Forgive forgets every miss.
func (c Counter) Forgive(ctx sdk.Context) error {
	infos, err := c.list(ctx, nil)
	for _, info := range infos {
		if info.MissedBlocksCounter > 0 {
			info.MissedBlocksCounter = 0
			err = errors.Join(err, c.infos.Set(ctx, info.Validator, info))
		}
	}
	return errors.Join(err, c.bitmaps.Clear(ctx, nil))
}

// Adopt takes over what x/slashing has counted of a key, if anything. Its misses no longer count there.
func (c Counter) Adopt(ctx sdk.Context, address handoff.Address) error {
	if !c.slashing.HasValidatorSigningInfo(ctx, address[:]) {
		return nil
	}
	info, err := c.inherit(ctx, address[:], address)
	if err != nil {
		return err
	}
	forgiven := info
	forgiven.MissedBlocksCounter = 0
	return errors.Join(c.infos.Set(ctx, address[:], info), c.show(ctx, forgiven), c.slashing.DeleteMissedBlockBitmap(ctx, address[:]))
}

// Show puts the infos in x/slashing's store, in a context that must be thrown away: all, or only that of one address.
// Unless they are the current ones, those that it has stay.
func (c Counter) Show(ctx sdk.Context, only sdk.ConsAddress, current bool) error {
	var which collections.Ranger[[]byte]
	if only != nil {
		which = new(collections.Range[[]byte]).Prefix(only)
	}
	infos, err := c.list(ctx, which)
	for _, info := range infos {
		if c.slashing.IsTombstoned(ctx, info.Address) {
			tombstone(&info)
		}
		if current || !c.slashing.HasValidatorSigningInfo(ctx, info.Address) {
			err = errors.Join(err, c.show(ctx, info))
		}
	}
	return err
}

// Export is for a genesis file.
func (c Counter) Export(ctx sdk.Context) (types.SigningInfos, error) {
	infos, err := c.list(ctx, nil)
	if err != nil {
		return types.SigningInfos{}, err
	}
	return c.export(ctx, infos)
}
