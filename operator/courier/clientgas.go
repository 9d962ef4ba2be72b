package courier

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/relay"
)

const (
	// headerGas is about what an update takes for the largest sets.
	headerGas = 1_000_000
	// An endpoint is believed if it says that a header takes so many times that: for the common budget, and for its own.
	commonlyBelieved, lastlyBelieved = 3, 10

	day = 24 * time.Hour // which is how long a budget remembers
)

var errTooDear = errors.New("an endpoint says that the update takes far more gas than it should")

func (k *clientUpdater) named() bool { return len(k.host.config.Clients) > 0 }

// place is the client's among the live ones, oldest first. All the later have the same.
func (k *clientUpdater) place() int {
	listed, _ := k.places.Load(k.id)
	place, _ := listed.(int)
	return min(place, maxClients)
}

// charge gives shares to places and not to ids, of which a stranger can have a new one whenever it likes. Named clients need none.
func (k *clientUpdater) charge(trial ibcclient.Trial, to *budget, believed int) error {
	switch {
	case trial.GasUsed > uint64(len(trial.Msgs)*believed*headerGas):
		return errTooDear
	case k.named():
		return to.Spend(trial, nil)
	}
	return to.Spend(trial, []string{fmt.Sprint("place ", k.place())})
}

func (k *clientUpdater) chargeCommon(trial ibcclient.Trial) error {
	return k.charge(trial, k.common, commonlyBelieved)
}

// resort is for a client that the common budget has refused. It pays only for what the client would be lost without,
// and goes by headers alone: that a block was a handoff is on an endpoint's word, but not that the client cannot skip it.
// It takes nothing from the feed, whose endpoint may not be this turn's.
func (k *clientUpdater) resort(ctx context.Context, refusal error) error {
	ctx = k.lastResort.turn(ctx, k.turns)
	k.turns++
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
	if need == needRefresh && !k.isVital(need, v) && !k.standing.canSkipTo(v.tip) {
		need = needBridge
	}
	if need != needNothing && !k.named() {
		_ = k.feed.findHandoffs(ctx, &v, k.standing.trust.Height) // without them, less is vital
	}
	if !k.isVital(need, v) {
		return refusal
	}
	path, err := k.findPath(ctx, need, target)
	if len(path.msgs) == 0 {
		return err
	}
	return k.update(ctx, need, path, func(trial ibcclient.Trial) error {
		if kept := k.keptFromIt(v); kept > 0 && !k.host.funds.take(trial.GasLimit, kept) {
			return relay.ErrOverBudget
		}
		return k.charge(trial, k.lastResort.budgetOf(ctx), lastlyBelieved)
	})
}

// isVital leaves out what a stranger's client could want all day long.
func (k *clientUpdater) isVital(need need, v view) bool {
	switch client := k.standing.client; need {
	case needRefresh:
		return expiring(client, k.now()) && (k.named() || client.State.TrustingPeriod >= day)
	case needBridge:
		return k.named() || !need.canBeContrived(k.standing.trust) || k.lacksNewHandoff(v)
	default:
		return false
	}
}

func (k *clientUpdater) lacksNewHandoff(v view) bool {
	if len(v.handoffs) == 0 {
		return false
	}
	newest := v.handoffs[len(v.handoffs)-1]
	return newest.Height > k.standing.trust.Height && v.tip.Time.Sub(newest.Time) < day
}

// keptFromIt is the gas that the client must leave in the account: a header for each older one, and more unless a handoff has just been.
func (k *clientUpdater) keptFromIt(v view) uint64 {
	switch {
	case k.named() || k.place() == 0:
		return 0
	case k.lacksNewHandoff(v):
		return uint64(k.place()) * headerGas
	}
	return uint64(k.place())*headerGas + reserveGas
}
