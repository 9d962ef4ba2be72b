package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	"github.com/cosmos/cosmos-sdk/server"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/multistore"
	"example.org/changeover/node/internal/application"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/derived"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/join"
)

const (
	// leastSkipped is more blocks than a node is behind when changesets have done what they can.
	leastSkipped = 10
	// skipVariable carries a running node's wish to skip ahead across its restart.
	skipVariable = "CHANGEOVER_SKIP_AHEAD"
	byChangesets = "1"
	byAnyMeans   = "any" // of a node whose peers have pruned its next block
	// skipRetry is how long a node executes blocks after it has failed to skip.
	skipRetry = 5 * time.Minute
	// rejoinRetry is how long one that was left behind then waits for a peer with its next block.
	rejoinRetry = 20 * time.Second
)

// skipIfFarBehind has a node that starts far behind a busy chain apply changesets in place of blocks. Executing gains on such a
// chain only by what is left of each second, and changesets are ten times as fast. It is decided now, to open the store only once.
func (n *node) skipIfFarBehind(ctx context.Context) error {
	wish := os.Getenv(skipVariable)
	if err := errors.Join(os.Unsetenv(skipVariable), n.undoSkip()); err != nil {
		return err
	}
	states, blocks, err := n.Recovery.CometStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	switch {
	case err != nil || state.LastBlockHeight == 0:
		return err
	case wish == byAnyMeans:
		return n.skip(ctx, state.LastBlockHeight, wish)
	case n.Settings.Store != home.ChunkedStore:
		return nil
	}
	wished := wish != ""
	perSecond := recentTraffic(blocks).perSecond
	missedMany := func(by time.Time) bool {
		return n.Settings.SkipAfterTxs > 0 && perSecond*by.Sub(state.LastBlockTime).Seconds() >= float64(n.Settings.SkipAfterTxs)
	}
	held := history.Span{Base: blocks.Base(), Height: blocks.Height()}
	if worthTrying := wished || missedMany(time.Now()) && maySkip(n.Home, held, held.Height); !worthTrying {
		return nil
	}

	var preparing errgroup.Group
	preparing.Go(func() error { // which takes seconds, and is needed either way. A failure will be met again.
		_, err := n.openChunked()
		return err
	})
	if !wished {
		preparing.Go(func() error { return n.scout(ctx, state.LastBlockHeight, missedMany) })
	}
	if err := preparing.Wait(); err != nil {
		n.Log.Info("Not skipping ahead by changesets", "height", state.LastBlockHeight, "why", err)
		return ctx.Err()
	}
	return n.skip(ctx, state.LastBlockHeight, byChangesets)
}

// scout fails unless skipping seems worth trying. If it is, the verified tip becomes the anchor.
func (n *node) scout(ctx context.Context, height int64, missedMany func(by time.Time) bool) error {
	trust, err := n.Anchor.RootOfTrust()
	if err != nil {
		return err
	}
	tip, err := join.Scout(ctx, n.joinConfig(trust), height, leastSkipped)
	if err != nil {
		return err
	}
	if !missedMany(tip.Time) {
		return errors.New("the chain has done little since")
	}
	if err := checkNoHaltBy(n.Home, tip.Height, tip.Time); err != nil {
		return err
	}
	return n.Anchor.Save(tip.Height, tip.Hash())
}

// skip gives up the node's blocks only once its store is near the tip, and the light client has vouched for it; or else
// for a whole snapshot that has been verified. Until then a failure, or a crash, leaves the node where it was.
func (n *node) skip(ctx context.Context, height int64, means string) error {
	from := height
	if n.Settings.Store == home.ChunkedStore {
		chunked, err := n.openChunked()
		if err != nil {
			return nil //nolint:nilerr // it will be met again, where damage is dealt with
		}
		from = chunked.DB().Latest().Version
		if err := n.Data.BeginSkip(from); err != nil {
			return err
		}
	}
	n.Log.Info("The node is far behind: fetching the changes since its state", "height", from)
	reached, err := n.fetchNewer(ctx, from, means)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if !n.Data.IsUnusable() && err == nil && reached.State.LastBlockHeight <= from {
		err = errors.New("the rpc_servers are no further on than this node")
	}
	if !n.Data.IsUnusable() && err == nil { // the chain has gone on since the node chose to skip
		err = checkNoHaltBy(n.Home, reached.State.LastBlockHeight, reached.State.LastBlockTime)
	}
	if err == nil && means == byChangesets {
		var chunked *multistore.Store
		if chunked, err = n.openChunked(); err == nil {
			err = application.CheckNoUpgradeSince(chunked.DB(), from)
		}
	}
	switch {
	case err != nil && n.Data.IsUnusable():
		return n.doWithout(ctx, err)
	case err != nil:
		n.Log.Error("Cannot skip ahead, and will execute the blocks", "height", from, "why", err)
		n.arrival = arrival{skipFailed: true}
		return n.undoSkip()
	}
	if err := n.giveUpData(from); err != nil {
		return err
	}
	return n.bootstrap(reached)
}

// giveUpData sets aside what the node has, unless it has done so already. Until [node.bootstrap], a restart finds it condemned.
// What is left there from an earlier repair goes first, or it would be kept in the place of this.
func (n *node) giveUpData(version int64) error {
	if n.Data.IsUnusable() {
		return nil
	}
	if err := derived.TruncateAbove(n.Home, version); err != nil {
		return err
	}
	if err := n.Data.DropSetAside(append(history.RetentionOf(n.Home).Entries(), datadir.Archive)...); err != nil {
		return err
	}
	return n.Data.GiveUp(version)
}

func (n *node) fetchNewer(ctx context.Context, from int64, means string) (join.Result, error) {
	trust, err := n.Anchor.RootOfTrust()
	if err := errors.Join(err, n.Data.CheckMovable()); err != nil {
		return join.Result{}, err
	}
	config := n.joinConfig(trust)
	config.ChangesetsOnly, config.Patience = means == byChangesets, storePatience
	config.Import = func(ctx context.Context, snapshot snapshottypes.Snapshot, chunks []string) error {
		if err := checkNoHaltBy(n.Home, int64(snapshot.Height), time.Now()); err != nil {
			return err
		}
		if err := n.giveUpData(from); err != nil {
			return err
		}
		return n.importSnapshot(ctx, snapshot, chunks)
	}
	config.Holds = func() int64 {
		if n.Data.IsUnusable() {
			return n.Data.GivenUpAt()
		}
		return from
	}
	if config.Extensions, err = nameExtensions.Send(ctx, nothing{}); err != nil {
		return join.Result{}, err
	}
	return n.runJoin(ctx, config)
}

// undoSkip takes the store back to the node's blocks, if a skip has failed or was interrupted. The
// store still has that version, since it prunes nothing until the application is opened on it.
func (n *node) undoSkip() error {
	from, err := n.Data.SkippingFrom()
	if err != nil {
		return err
	}
	if !n.Data.IsUnusable() {
		if err := n.takeStoreBack(from); err != nil {
			return fmt.Errorf("undo skipping ahead: %w", err)
		}
	}
	return n.Data.EndSkip()
}

func (n *node) takeStoreBack(version int64) error {
	if n.Data.HasSpare() {
		if err := errors.Join(n.closeChunked(), n.Data.RestoreSpare()); err != nil {
			return err
		}
	}
	if version == 0 || n.Settings.Store != home.ChunkedStore {
		return nil
	}
	chunked, err := n.openChunked()
	if err != nil || chunked.DB().Latest().Version <= version {
		return err
	}
	n.swarm.Offer(nil) // peers' leases would keep the later checkpoints
	defer n.swarm.Offer(chunked.DB())
	return chunked.DB().Rollback(version)
}

// maySkip is false of a node that keeps history, or that is to halt on the way, since skipping is only faster.
func maySkip(h *home.Home, held history.Span, tip int64) bool {
	keep := history.RetentionOf(h)
	return keep.Blocks != history.All && keep.Forbids(held, h.Genesis.InitialHeight, tip) == nil && checkNoHaltBy(h, tip, time.Now()) == nil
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
