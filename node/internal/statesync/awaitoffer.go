package statesync

import (
	"bytes"
	"context"
	"errors"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/application"
	"example.org/changeover/node/internal/statesync/join"
)

// awaitOffer returns once a peer has a state that will do. Which will may depend on an upgrade's plan, which governance can change.
func (d *driver) awaitOffer(ctx context.Context, why error) error {
	fault := "The node's state is wrong"
	if d.mismatch == nil {
		fault = "This binary cannot go on from the node's state"
	}
	d.Log.Error(fault+", and it will fetch another", "why", why)
	trust, err := d.Anchor.RootOfTrust()
	if err != nil {
		return err
	}
	for plan := (pendingUpgrade{height: d.intent.Planned, asOf: d.height, count: d.intent.UpgradeCount}); ; {
		config, replanned := d.joinConfig(trust), make(chan pendingUpgrade)
		asPlanned, cancel := context.WithCancel(ctx)
		go func() {
			next := plan.awaitChange(asPlanned, config)
			cancel()
			replanned <- next
		}()
		err := join.AwaitOffer(asPlanned, config, func() {
			d.Log.Error(fault+", and no peer offers another yet. It can be stopped", "why", why, "from_height", d.lowest, "by_hand", rollBackByHand)
		})
		cancel()
		if plan = <-replanned; ctx.Err() != nil || !errors.Is(err, context.Canceled) {
			return err
		}
		d.intent.Planned, d.lowest = plan.height, 0
		if err := d.readFacts(ctx); err != nil {
			return err
		}
	}
}

// A pendingUpgrade is the height of the one that the state of asOf has scheduled, or 0.
type pendingUpgrade struct {
	height, asOf int64
	count        []byte // of the upgrades before it
}

// awaitChange returns once a later state is proven to say otherwise, or ctx ends.
func (p pendingUpgrade) awaitChange(ctx context.Context, config join.Config) pendingUpgrade {
	const askInterval = 5 * time.Second
	for wait.Sleep(ctx, askInterval) {
		if p.height <= p.asOf {
			continue
		}
		height, asOf, err := p.ask(ctx, config)
		if err != nil {
			config.Log.Info("Cannot tell whether the upgrade is still planned", "height", p.height, "err", err)
		} else if asOf > p.asOf {
			if p.asOf = asOf; height != p.height {
				p.height = height
				break
			}
		}
	}
	return p
}

// ask returns the upgrade's height by the latest state that can be proven. For one that is done or cancelled, that is no later than the state's own.
func (p pendingUpgrade) ask(ctx context.Context, config join.Config) (height, asOf int64, _ error) {
	encoded, asOf, err := join.LatestValue(ctx, config, upgradetypes.StoreKey, upgradetypes.PlanKey())
	if err != nil || encoded == nil {
		return min(p.height, asOf), asOf, err
	}
	count, err := join.ProvenValue(ctx, config, upgradetypes.StoreKey, application.UpgradeCountKey, asOf)
	if err != nil || !bytes.Equal(count, p.count) { // so the plan is the next upgrade's
		return min(p.height, asOf), asOf, err
	}
	var plan upgradetypes.Plan
	err = plan.Unmarshal(encoded)
	return plan.Height, asOf, err
}
