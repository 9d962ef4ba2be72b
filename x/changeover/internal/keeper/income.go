package keeper

import (
	"errors"
	"slices"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// An overlap's cut comes before any source's, and a source may empty the fee collector as a block begins or as it ends. So the cut is
// taken before both, each time from what has come in since the modules last had their turns.

// NoteIncome follows the modules' turns. What they have left in the fee collector has been cut already.
func (k *Keeper) NoteIncome(ctx sdk.Context) error {
	scale, scaleErr := k.scaleAt(ctx, ctx.BlockHeight())
	lastScale, lastErr := k.scaleAt(ctx, ctx.BlockHeight()-1)
	was, err := k.cutAlready(ctx)
	var left sdk.Coins
	if max(scale, lastScale) > 1 {
		left = k.payroll.Collected(ctx)
	}
	if err = errors.Join(scaleErr, lastErr, err); err != nil || left.Equal(was) {
		return err
	}
	err = k.cut.Clear(ctx, nil)
	for _, coin := range left {
		err = errors.Join(err, k.cut.Set(ctx, coin.Denom, coin.Amount))
	}
	return err
}

func (k *Keeper) cutAlready(ctx sdk.Context) (coins sdk.Coins, _ error) {
	err := k.cut.Walk(ctx, nil, func(denom string, amount math.Int) (stop bool, _ error) {
		coins = append(coins, sdk.Coin{Denom: denom, Amount: amount})
		return false, nil
	})
	return coins, err
}

// PayOverlap comes before the modules' turns. It pays the seat whose turn it is, if that has signed the last block: so the cost is the same however many there are.
func (k *Keeper) PayOverlap(ctx sdk.Context) error {
	seated := votersWhere(ctx, oldSeat)
	scale, err := k.scaleAt(ctx, ctx.BlockHeight()-1)
	if err != nil || scale == 1 || len(seated) == 0 {
		return err
	}
	history, historyErr := k.historySince(ctx, ctx.BlockHeight()-1)
	cut, err := k.cutAlready(ctx)
	inPower, _ := history.InPowerAt(ctx.BlockHeight() - 1)
	turn := seated[ctx.BlockHeight()%int64(len(seated))]
	seat, found := inPower.Overlap.Find(turn.Address)
	if err = errors.Join(err, historyErr); err != nil || !found || !votersWhere(ctx, signedBlock).Has(turn.Address) {
		return err
	}
	collected := k.payroll.Collected(ctx)
	pay := types.CutsOf(inPower.Rules(), nil).Overlap.Of(collected.Sub(collected.Min(cut)...))
	if err := k.paySeat(ctx, seat, pay); err != nil {
		logger(ctx).Error("an old validator could not be paid for the overlap", "validator", consAddress(turn.Address), "err", err)
	}
	return nil
}

// paySeat pays as the seat's own source would pay a bonus. Where that cannot, as on a chain with no community pool, it pays the seat's payee.
func (k *Keeper) paySeat(ctx sdk.Context, seat types.OverlapSeat, pay sdk.Coins) error {
	source, err := k.sourceNamed(ctx, seat.Source, seat.HandoffHeight)
	if err != nil {
		return err
	}
	if pay, err = payable(ctx, source, pay); err != nil || pay.IsZero() {
		return err
	}
	if k.community != nil {
		trial, keep := ctx.CacheContext()
		funded, err := k.community.Fund(trial, authtypes.FeeCollectorName, pay)
		if err != nil {
			return err
		}
		if paid, err := source.PayBonus(trial, funded, handoff.Set{seat.Member()}); err != nil {
			return err
		} else if !paid.IsZero() {
			keep()
			return nil
		}
	}
	who, err := identitiesOf(ctx, source)
	if err != nil {
		return err
	}
	return k.payroll.PayFromFees(ctx, pay, seat.Member().Address, who)
}

// payable is the part of an amount in which a source's validators can be paid.
func payable(ctx sdk.Context, source types.Source, amount sdk.Coins) (sdk.Coins, error) {
	some, limited := source.(types.PaidInSome)
	if !limited {
		return amount, nil
	}
	denoms, err := some.PaidDenoms(ctx)
	return slices.DeleteFunc(slices.Clone(amount), func(coin sdk.Coin) bool { return !slices.Contains(denoms, coin.Denom) }), err
}
