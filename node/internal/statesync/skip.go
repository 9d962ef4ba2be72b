package statesync

import (
	"context"
	"errors"
	"fmt"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	"github.com/cosmos/cosmos-sdk/server"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/application"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/join"
)

// leastSkipped is more blocks than a node is behind when changesets have done what they can.
const leastSkipped = 10

// scout fails unless skipping seems worth trying. If it is, the verified tip becomes the anchor.
func (d *driver) scout(ctx context.Context) error {
	var preparing errgroup.Group
	preparing.Go(func() error { // which takes seconds, and is needed either way. A failure will be met again.
		_, err := d.store.OpenChunked()
		return err
	})
	preparing.Go(func() error {
		trust, err := d.Anchor.RootOfTrust()
		if err != nil {
			return err
		}
		tip, err := join.Scout(ctx, d.joinConfig(trust), d.height, leastSkipped)
		if err != nil {
			return err
		}
		if !d.missedManyBy(tip.Time) {
			return errors.New("the chain has done little since")
		}
		if err := checkNoHaltBy(d.Home, tip.Height, tip.Time); err != nil {
			return err
		}
		return d.Anchor.Save(tip.Height, tip.Hash())
	})
	return preparing.Wait()
}

// skip is the search of a node that has a state. It gives up the node's blocks only for a whole snapshot that has
// been verified. Otherwise a failure, or a crash, leaves the node where it was.
func (d *driver) skip(ctx context.Context, by means) error {
	if d.from = d.height; d.chunked {
		chunked, err := d.store.OpenChunked()
		if err != nil {
			return err // it will be met again, where damage is dealt with
		}
		d.from = chunked.SavedVersion()
		if err := d.Data.BeginSkip(d.from); err != nil {
			return err
		}
	}
	d.Log.Info("The node is far behind: fetching the changes since its state", "height", d.from)
	config, err := d.searchConfig(ctx)
	if err := errors.Join(err, d.Data.CheckMovable()); err != nil {
		return err
	}
	config.ChangesetsOnly, config.Patience = by == byChangesets, storePatience
	config.Import = func(ctx context.Context, snapshot snapshottypes.Snapshot, chunks []string) error {
		if err := checkNoHaltBy(d.Home, int64(snapshot.Height), time.Now()); err != nil {
			return err
		}
		if err := d.giveUp(); err != nil {
			return err
		}
		return d.importSnapshot(ctx, snapshot, chunks)
	}
	config.Holds = func() int64 {
		if d.Data.IsUnusable() {
			return d.Data.GivenUpAt()
		}
		return d.from
	}
	if err := d.search(ctx, config); err != nil || d.Data.IsUnusable() {
		return err
	}
	return d.checkReached(by)
}

// checkReached fails if the node is not to give up its blocks for the state that it has reached.
func (d *driver) checkReached(by means) error {
	state := d.reached.State
	if state.LastBlockHeight <= d.from {
		return errors.New("the rpc_servers are no further on than this node")
	}
	// The chain has gone on since the node chose to skip.
	if err := checkNoHaltBy(d.Home, state.LastBlockHeight, state.LastBlockTime); err != nil || by != byChangesets {
		return err
	}
	chunked, err := d.store.OpenChunked()
	if err != nil {
		return err
	}
	return application.CheckNoUpgradeSince(chunked, d.from)
}

// undoSkip takes the store back to the node's blocks, if a skip has failed or was interrupted. The
// store still has that version, since it prunes nothing until the application is opened on it.
func (s *Syncer) undoSkip() error {
	from, err := s.Data.SkippingFrom()
	if err != nil {
		return err
	}
	if !s.Data.IsUnusable() {
		if err := s.takeStoreBack(from); err != nil {
			return fmt.Errorf("undo skipping ahead: %w", err)
		}
	}
	return s.Data.EndSkip()
}

func (s *Syncer) takeStoreBack(version int64) error {
	if s.Data.HasSpare() {
		if err := errors.Join(s.store.CloseChunked(), s.Data.RestoreSpare()); err != nil {
			return err
		}
	}
	if version == 0 || s.Settings.Store != home.ChunkedStore {
		return nil
	}
	chunked, err := s.store.OpenChunked()
	if err != nil || chunked.SavedVersion() <= version {
		return err
	}
	s.offer(nil) // peers' leases would keep the later checkpoints
	defer s.offer(chunked)
	return chunked.TakeBackTo(version)
}

// checkSkip fails if the operator's settings rule out skipping from the blocks that the node holds to the tip.
func checkSkip(h *home.Home, by means, held history.Span, tip int64) error {
	keep := history.RetentionOf(h)
	if err := keep.Forbids(held, h.Genesis.InitialHeight, tip); err != nil {
		return waitForBlocks(err)
	}
	if by == byChangesets && keep.Blocks == history.All { // since those are only faster
		return errors.New("the node keeps every block")
	}
	if err := checkNoHaltBy(h, tip, time.Now()); err != nil {
		return fmt.Errorf("%w. Add an archive node to persistent_peers; or, to skip to the tip, remove that setting and restart", err)
	}
	return nil
}

func waitForBlocks(why error) error {
	return fmt.Errorf("the node will wait for one that does: %w. Add an archive node to persistent_peers; or, to skip to the tip, lower that setting and restart", why)
}

// checkNoHaltBy fails if the operator has asked for the state from before a block. BaseApp looks at these settings only as it executes one.
func checkNoHaltBy(h *home.Home, height int64, at time.Time) error {
	for setting, reached := range map[string]int64{server.FlagHaltHeight: height, server.FlagHaltTime: at.Unix()} {
		if halt := h.ServerCtx.Viper.GetInt64(setting); halt > 0 && reached >= halt {
			return fmt.Errorf("the node is to halt at %s = %d, which the chain has reached", setting, halt)
		}
	}
	return nil
}

// txsPerSecond is the rate of the node's last blocks, or zero if it has too few to tell.
func txsPerSecond(blocks comet.Blocks) float64 {
	const sampled = 20
	first, last := blocks.LoadBlockMeta(max(blocks.Base(), blocks.Height()-sampled)), blocks.LoadBlockMeta(blocks.Height())
	if first == nil || last == nil || !last.Header.Time.After(first.Header.Time) {
		return 0
	}
	txs := 0
	for height := first.Header.Height + 1; height <= last.Header.Height; height++ {
		if meta := blocks.LoadBlockMeta(height); meta != nil {
			txs += meta.NumTxs
		}
	}
	return float64(txs) / last.Header.Time.Sub(first.Header.Time).Seconds()
}
