package keeper

import (
	"cmp"
	"fmt"
	"time"

	"cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/x/changeover/types"
)

// liability is the parameters by which old keys can be punished for as long as they can fool a light client.
type liability struct {
	unbonding, evidenceAge time.Duration
	evidenceRoom           int64
	penalty                math.LegacyDec
	denom                  string
	stranded               bool // the bonded stake is in another coin than denom
}

func (k *Keeper) liability(ctx sdk.Context) (l liability, err error) {
	if l.unbonding, err = k.unbondingTime(ctx); err != nil {
		return l, err
	}
	if k.ownStaking == nil {
		l.penalty = math.LegacyZeroDec()
	} else if l.penalty, err = k.ownStaking.Penalty(ctx); err != nil {
		return l, err
	} else if l.denom, l.stranded, err = k.ownStaking.Coin(ctx); err != nil {
		return l, err
	}
	params, err := k.ownParams(ctx)
	l.evidenceAge, l.evidenceRoom = params.Evidence.GetMaxAgeDuration(), params.Evidence.GetMaxBytes()
	return l, err
}

// check refuses parameters with which evidence against a set of this size would be lost. CometBFT's default age is two days.
func (l liability) check(validators int) error {
	switch needed := types.EvidenceRoom(validators); {
	case l.evidenceAge < l.unbonding:
		return fmt.Errorf("evidence expires after %s, but the old validators must stay slashable for %s: first raise the consensus parameter evidence.max_age_duration",
			l.evidenceAge, l.unbonding)
	case l.evidenceRoom < needed:
		return fmt.Errorf("a block takes %d bytes of evidence, and that of a forged header can have %d: first raise the consensus parameter evidence.max_bytes",
			l.evidenceRoom, needed)
	case l.stranded:
		return fmt.Errorf("the bonded stake is not held in %s, so it could not be slashed: first set the staking parameter bond_denom back", l.denom)
	}
	return nil
}

// checkChange refuses only what makes matters worse, so that parameters which an upgrade has spoiled can be mended one at a time.
func (l liability) checkChange(was liability, owed time.Duration) error {
	switch {
	case l.unbonding < min(was.unbonding, owed):
		return fmt.Errorf("the unbonding period must stay at %s or more", owed)
	case l.evidenceAge < min(was.evidenceAge, max(l.unbonding, owed)), l.unbonding > max(was.unbonding, l.evidenceAge):
		return fmt.Errorf("evidence.max_age_duration must be at least the unbonding period, %s", max(l.unbonding, owed))
	case l.evidenceRoom < was.evidenceRoom:
		return fmt.Errorf("evidence.max_bytes must stay at %d or more", was.evidenceRoom)
	case l.penalty.LT(was.penalty):
		return fmt.Errorf("slash_fraction_double_sign must stay at %s or more", was.penalty)
	case l.denom != was.denom && (l.stranded || !was.stranded):
		return fmt.Errorf("bond_denom must stay %s", was.denom)
	}
	return nil
}

// KeepLiable wraps the handler of a message that changes parameters. From a plan's approval until its changeover
// has settled, it fails one that would free the old stake, whose holders go on governing.
//
// To put the values back at the end of the block would be too late for stake that began to unbond within it.
func (k *Keeper) KeepLiable(handle baseapp.MsgServiceHandler) baseapp.MsgServiceHandler {
	return func(ctx sdk.Context, msg sdk.Msg) (*sdk.Result, error) {
		// No changeover has a shorter liability than an unsettled one before it, so the newest settles last.
		history, err := k.historyBackTo(ctx, func(c types.Changeover) bool { return c.Phase != types.PhaseCancelled })
		if err != nil {
			return nil, err
		}
		if len(history) == 0 || history[0].Phase == types.PhaseCancelled || history[0].Phase == types.PhaseSettled {
			return handle(ctx, msg)
		}
		was, err := k.liability(ctx)
		if err != nil {
			return nil, err
		}
		trial, keep := ctx.CacheContext()
		result, err := handle(trial, msg)
		if err != nil {
			return nil, err
		}
		changed, err := k.liability(trial)
		if err != nil {
			return nil, err
		}
		owed := cmp.Or(history[0].Liability, was.unbonding) // an earlier release recorded none
		if err := changed.checkChange(was, owed); err != nil {
			return nil, sdkerrors.ErrInvalidRequest.Wrapf("until changeover %d has settled or is cancelled, %s", history[0].Id, err)
		}
		keep()
		return result, nil
	}
}
