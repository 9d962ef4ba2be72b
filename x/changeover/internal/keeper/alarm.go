package keeper

import (
	errorsmod "cosmossdk.io/errors"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// An alarm is logged again at this many blocks, so that it is in any stretch of log that an operator reads.
const alarmInterval = 100

// soundAlarm makes it known that the source in power is lost or silent, or offers
// no set that can be used, or that is running. It changes nothing else: the last set is the only one that
// can carry the chain to the plan that replaces it.
func soundAlarm(ctx sdk.Context, d decision, was string) (string, error) {
	reason, err := d.source.Alarm(ctx)
	if err != nil {
		return "", err
	}
	if reason == "" && errorsmod.IsOf(d.held, types.ErrUnusableSet, types.ErrNoSetYet, errHeldTooLong, errHeldOnAndOn) {
		reason = d.held.Error()
	}
	if reason != "" && (reason != was || ctx.BlockHeight()%alarmInterval == 0) {
		logger(ctx).Error("THE CHAIN IS RUNNING ON ITS LAST KNOWN VALIDATORS, whose stake may no longer back them: plan a changeover", "reason", reason)
	}
	if reason == was {
		return reason, nil
	}
	return reason, ctx.EventManager().EmitTypedEvent(&types.EventAlarm{Reason: reason})
}
