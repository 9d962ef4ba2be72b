package uptime

import (
	"errors"
	"time"

	"cosmossdk.io/collections"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"

	"example.org/changeover/x/changeover/types"
)

// neverJailed is how x/slashing writes that.
var neverJailed = time.Unix(0, 0).UTC()

// Shown is a context for x/slashing's own query server, which must be thrown away afterwards. In it, x/slashing's store has these infos too:
// all, or only that of one address. So its errors, order and pages are x/slashing's. While it counts the signers itself, what it has stored gets only the tombstones.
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
		own, lacking := n.slashing.GetValidatorSigningInfo(ctx, info.Address)
		if !slashingCounts || lacking != nil {
			err = errors.Join(err, n.show(ctx, info))
		} else if info.Tombstoned {
			own.Tombstoned, own.JailedUntil = true, info.JailedUntil
			err = errors.Join(err, n.slashing.SetValidatorSigningInfo(ctx, info.Address, own))
		}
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

// StartMissing gives x/slashing an info of each voter that has none, since it fails the block on such a vote.
// Staking's hooks move an info when its key is rotated, and where they are not wired, make none for the new key.
func StartMissing(ctx sdk.Context, slashing slashingkeeper.Keeper, votes []abci.VoteInfo) (err error) {
	for _, vote := range votes {
		if !slashing.HasValidatorSigningInfo(ctx, vote.Validator.Address) {
			err = errors.Join(err, slashing.Hooks().AfterValidatorBonded(ctx, vote.Validator.Address, nil))
		}
	}
	return err
}
