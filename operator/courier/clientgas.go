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

// These end the names of the budgets for [clientUpdater.chargeOwn].
const ownShares, ownSharesOfHandoff = ", each client's own", ", each client's own for a handoff"

var errTooDear = errors.New("an endpoint says that the update takes far more gas than it should")

func (k *clientUpdater) named() bool { return len(k.host.config.Clients) > 0 }

// charge gives shares to places and not to ids, of which a stranger can have a new one whenever it likes.
// All the later places have one between them, and named clients need none.
func (k *clientUpdater) charge(trial ibcclient.Trial, to *budget, believed int, kept uint64) error {
	switch {
	case trial.GasUsed > uint64(len(trial.Msgs)*believed*headerGas):
		return errTooDear
	case k.named():
		return to.spendLeaving(kept, trial, nil)
	}
	return to.spendLeaving(kept, trial, []string{fmt.Sprint("place ", min(k.place(), maxClients))})
}

func (k *clientUpdater) chargeCommon(trial ibcclient.Trial) error {
	return k.charge(trial, k.common, commonlyBelieved, k.common.kept)
}

// chargeOwn is for a client whose place has had its share, which may have gone to others. It has one more, by its id.
// Those for a handoff are counted apart, so that nothing can be spent of them before it, and there is one for every client that is kept.
func (k *clientUpdater) chargeOwn(trial ibcclient.Trial, to *budget, v view) error {
	purpose, id := ownShares, k.id
	if k.lacksNewHandoff(v) {
		purpose, id = ownSharesOfHandoff, fmt.Sprint(k.id, " across ", v.handoffs[len(v.handoffs)-1].Height)
	}
	return to.pay(k.keptFromIt(v), trial, func(t terms, gas uint64) (bill, bool) {
		name := t[0].name + purpose
		covered := to.book.share(name, id)+gas <= dearestShared && to.book.spent(name)+gas <= mostKept*dearestShared
		return bill{name: {Gas: gas, Shares: map[string]uint64{id: gas}}}, covered
	})
}

// resort is for a client that the common budget has refused. It pays only for what the client would be lost without,
// and goes by headers alone: that a block was a handoff is on an endpoint's word, but not that the client cannot skip it.
// It takes nothing from the feed or a survey, whose endpoint may not be this turn's.
func (k *clientUpdater) resort(ctx context.Context, refusal error) error {
	ctx = k.lastResort.turn(ctx, k.turns)
	k.turns++
	tip, err := k.feed.chain.Tip(ctx)
	if err != nil {
		return err
	}
	header, err := k.host.chain.Latest(ctx)
	if err != nil {
		return err
	}
	k.heard = &hearing{clock: time.Until(header.Time)}
	defer func() { k.heard = nil }()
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
	if !k.named() {
		k.heard.place = k.placeHeard(ctx)
	}
	path, err := k.findPath(ctx, need, target)
	if len(path.msgs) == 0 {
		return err
	}
	return k.update(ctx, need, path, func(trial ibcclient.Trial) error {
		pairs := k.lastResort.budgetOf(ctx)
		err := k.charge(trial, pairs, lastlyBelieved, k.keptFromIt(v))
		if errors.Is(err, relay.ErrOverBudget) && !k.named() {
			return k.chargeOwn(trial, pairs, v)
		}
		return err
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

// keptFromIt is the gas that the client must leave of what its pair can reach in the account: a header for each older one, and more unless a handoff has just been.
func (k *clientUpdater) keptFromIt(v view) uint64 {
	switch {
	case k.named() || k.place() == 0:
		return 0
	case k.lacksNewHandoff(v):
		return uint64(k.place()) * headerGas
	}
	return uint64(k.place())*headerGas + reserveGas
}
