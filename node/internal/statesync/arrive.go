package statesync

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cometbft/cometbft/light"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/derived"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/join"
	"example.org/changeover/node/internal/subprocess"
)

// A driver performs the effects of the machine in machine.go.
type driver struct {
	*Syncer
	facts
	missedManyBy func(time.Time) bool
	from         int64       // the height that a skip began at
	reached      join.Result // of the last search
}

// arrive returns once the node has a state to follow the chain from, or is to start from genesis.
func (s *Syncer) arrive(ctx context.Context) error {
	d := &driver{Syncer: s}
	var failure error
	for at := inspecting; at != following; {
		if err := d.readFacts(ctx); err != nil {
			return err
		}
		step := at.advance(d.facts, failure)
		for _, effect := range step.effects {
			if failure = d.perform(ctx, effect, step.why); ctx.Err() != nil {
				return ctx.Err()
			} else if failure != nil && !effect.isSearch() {
				return failure
			}
		}
		if at = step.next; at == stopped {
			return step.why
		}
	}
	return os.RemoveAll(s.Data.Path(rebuildingFile))
}

func (d *driver) readFacts(ctx context.Context) error {
	states, blocks, err := d.Recovery.CometStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	if err != nil {
		return err
	}
	perSecond, held := txsPerSecond(blocks), history.Held(blocks)
	d.missedManyBy = func(by time.Time) bool {
		return d.Settings.SkipAfterTxs > 0 && perSecond*by.Sub(state.LastBlockTime).Seconds() >= float64(d.Settings.SkipAfterTxs)
	}
	if d.intent.Height > state.LastBlockHeight+1 { // so it was of other data
		d.intent = intent{}
	}
	d.facts = facts{
		height: state.LastBlockHeight, quarantined: d.Data.IsUnusable(), givenUpAt: d.Data.GivenUpAt(), bearable: d.Data.IsBearable(),
		hasFollowed: d.Anchor.Read().Height > 0, hasStore: d.Data.Has(datadir.Chunked),
		chunked:     d.Settings.Store == home.ChunkedStore,
		missedMany:  d.missedManyBy(time.Now()) && checkSkip(d.Home, byChangesets, held, held.Height) == nil,
		hadMismatch: d.Data.Has(datadir.Mismatch),
		syncIsOn:    d.Comet.StateSync.Enable, mustJoin: d.Syncer.mustJoin(),
		noReplay: checkReplayable(d.Home), lowest: max(d.lowest, d.Anchor.Read().Upgraded),
	}
	if checkSkip(d.Home, d.intent.Means, held, d.intent.Proven) == nil {
		d.wanted = d.intent.Means
	}
	trust, noTrust := d.Anchor.RootOfTrust()
	if mayFetch := d.height == 0 || d.hadMismatch || d.intent.Refusal != ""; mayFetch && noTrust == nil { // others need not wait for a subprocess
		extensions, err := d.nameExtensions(ctx)
		if err != nil {
			return err
		}
		noTrust = extensions.CheckFetchable(d.Home)
	}
	if d.noTrust = noTrust; d.quarantined {
		return nil
	}
	if d.intent.Refusal != "" {
		d.refusal = fmt.Errorf("block %d has failed: %s", d.intent.Height+1, d.intent.Refusal)
	}
	if d.hadMismatch {
		d.mismatch, err = d.readMismatch(state)
	}
	if d.refusal != nil || d.mismatch != nil {
		d.noRefetch = errors.Join(d.noTrust, d.checkWorthRefetching(d.height, held.Base, trust.Height), d.Data.CheckMovable())
	}
	if d.refusal != nil || d.mismatch != nil && d.isArriving(d.height) { // so the same snapshot would come to the same again
		d.lowest = max(d.lowest, d.height+1, trust.Height, d.intent.Planned)
	}
	return err
}

func (d *driver) perform(ctx context.Context, e effect, why error) (err error) {
	switch e {
	case retractBlock:
		return derived.Reconcile(d.Home, d.height-1)
	case awaitOffer:
		return d.awaitOffer(ctx, why)
	case quarantine:
		if err := d.Data.Damaged(); err != nil {
			return err
		}
		return errors.Join(durable.WriteFile(d.Data.Path(refetchedFile), []byte(subprocess.ProgramHash())), d.Data.Clear())
	case forgetMismatch:
		return os.RemoveAll(d.Data.Path(datadir.Mismatch))
	case undoSkip:
		return d.undoSkip()
	case giveUp:
		return d.giveUp()
	case install:
		return d.install()
	case takeBack:
		d.Log.Info("Going back to the state that was set aside", "no_state_because", why)
		d.arrival = arrival{skipFailed: true}
		if err := d.store.CloseChunked(); err != nil {
			return err
		}
		_, err = d.Data.TakeBack()
	case bearDamage:
		return d.bearDamage(ctx, why)
	case noteFailedSkip:
		d.Log.Error("Cannot skip ahead, and will execute the blocks", "height", d.from, "why", why)
		d.arrival = arrival{skipFailed: true}
	case awaitFollower:
		return join.AwaitFollower(ctx, d.joinConfig(light.TrustOptions{}), d.complainOfNoFollower)
	case startFromGenesis:
		d.Log.Info("Starting from genesis", "no_state_because", why)
		d.arrival.fromGenesis, d.arrival.asArchive = true, d.rebuildsArchive()
		if d.quarantined {
			if err := d.setStoreAside(); err != nil {
				return err
			}
		}
		return errors.Join(d.store.CloseChunked(), d.Data.MarkUsable())
	case scout:
		if err = d.scout(ctx); err != nil {
			d.Log.Info("Not skipping ahead by changesets", "height", d.height, "why", err)
		}
	case fetchChangesets:
		return d.skip(ctx, byChangesets)
	case fetchNewer:
		return d.skip(ctx, byAnyMeans)
	case fetchState:
		if err = d.join(ctx); err != nil {
			return fmt.Errorf("fetch the state: %w", err)
		}
	}
	return err
}

// giveUp sets aside what the node has, unless it has done so already. Until [driver.install], a restart finds it quarantined.
// What is left there from an earlier repair goes first, or it would be kept in the place of this.
func (d *driver) giveUp() error {
	if d.Data.IsUnusable() {
		return nil
	}
	if err := derived.Reconcile(d.Home, d.from); err != nil {
		return err
	}
	if err := d.Recovery.DropSetAside(append(history.RetentionOf(d.Home).Entries(), datadir.Archive)...); err != nil {
		return err
	}
	return d.Data.GiveUp(d.from)
}

// bearDamage restarts the node, so that what it takes back is checked as at any start.
func (d *driver) bearDamage(ctx context.Context, why error) error {
	d.Log.Error("No peer gave a state, so the node goes on with its damaged data, and will try again", "no_state_because", why)
	if err := d.store.CloseChunked(); err != nil {
		return err
	}
	_, err := d.Data.TakeBack()
	if err := errors.Join(err, intent{Chain: d.Genesis.ChainID, Unmended: true}.save(d.Home)); err != nil {
		return err
	}
	d.Recovery.Restart("going back to the data that was set aside")
	<-ctx.Done()
	return ctx.Err()
}

// install tells CometBFT where the fetched state stands in the chain. Its last write, a rename, makes that the node's data.
func (d *driver) install() error {
	if err := d.Recovery.Bootstrap(d.reached.State, d.reached.Commit); err != nil {
		return err
	}
	if d.hasFollowed { // or else they may be of a former chain
		if err := d.Data.ReturnIndexes(); err != nil {
			return err
		}
	}
	if others := d.Data.OtherDatabases(); len(others) > 0 {
		d.Log.Error("The node has fetched a state, and left these as they were. Any that follows the chain is now out of date", "databases", others)
	}
	d.arrival.nearTip, d.arrival.extensionsChecked = d.reached.NearTip, true
	return d.Data.MarkReplaced()
}
