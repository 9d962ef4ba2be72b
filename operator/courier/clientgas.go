package courier

import (
	"context"
	"errors"
	"time"

	"example.org/changeover/internal/ibcclient"
)

const (
	// headerGas is about what an update takes for the largest sets.
	headerGas = 1_000_000
	// An endpoint is believed if it says that a header takes so many times that: for the common budget, and for its own.
	commonlyBelieved, lastlyBelieved = 3, 10

	day = 24 * time.Hour // which is how long a budget remembers
)

var errTooDear = errors.New("an endpoint says that the update takes far more gas than it should")

func chargeUpdate(trial ibcclient.Trial, to *budget, believed int) error {
	if trial.GasUsed > uint64(len(trial.Msgs)*believed*headerGas) {
		return errTooDear
	}
	return to.Spend(trial, nil)
}

// resort is for a client that the common budget has refused. It pays only for what the client would be lost without,
// and goes by headers alone: that a block was a handoff is on an endpoint's word, but not that the client cannot skip it.
// It takes nothing from the feed or a survey, whose endpoint may not be this turn's.
func (k *clientUpdater) resort(ctx context.Context, refusal error) error {
	ctx = k.lastResort.turn(ctx, k.resorts)
	k.resorts++
	tip, err := k.feed.chain.Tip(ctx)
	if err != nil {
		return err
	}
	v := view{tip: tip}
	err = k.reread(ctx, v)
	if k.read = (time.Time{}); err != nil {
		return err
	}
	need, target := k.decide(v)
	if need.endsAtTip() && !expiring(k.standing.client, k.reading.now()) {
		if need = needBridge; k.standing.canSkipTo(v.tip) {
			return refusal
		}
	}
	if need == needNothing {
		return refusal
	}
	path, err := k.findPath(ctx, need, target)
	if len(path.msgs) == 0 {
		return err
	}
	return k.update(ctx, need, path, func(trial ibcclient.Trial) error {
		return chargeUpdate(trial, k.lastResort.budgetOf(ctx), lastlyBelieved)
	})
}
