package statesync

import (
	"context"
	"math"
	"slices"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/statesync/join"
)

// snapshotInAStall is for a node that has no usable snapshot until the chain reaches the next interval: it came by the swarm, or the chain
// has had an upgrade. The chain may be waiting for a validator on stock IAVL.
//
// A node on IAVL makes none, since the SDK stops pruning that store for good after a snapshot between two intervals.
func (k *Keeper) snapshotInAStall(ctx context.Context) {
	const stalledAfter = 5 * time.Second
	if k.App.Chunked == nil || k.App.Snapshots == nil || k.SDK.StateSync.SnapshotInterval == 0 {
		return
	}
	for height := int64(-1); wait.Sleep(ctx, stalledAfter); {
		view := k.Tip.Now().View
		stalled := view.Height == height && !view.BlockSyncing && !view.Executing
		if height = view.Height; !stalled {
			continue
		}
		upgraded, held := max(notedUpgrade(k.Home), k.App.Upgraded.Load()), k.App.Held()
		holds := func(lowest, highest int64) bool {
			return slices.ContainsFunc(held, func(s *snapshottypes.Snapshot) bool { return lowest <= int64(s.Height) && int64(s.Height) <= highest })
		}
		provable := height - join.ProofBlocks
		replayable := max(history.Held(k.Node.BlockStore()).Base, upgraded) <= k.Genesis.InitialHeight
		if replayable || !isUsable(provable, upgraded, height) || holds(upgraded, provable) {
			continue
		}
		if _, err := k.App.Chunked.DB().View(provable); err != nil {
			continue
		}
		// The SDK makes none below another, and deletes only from the oldest on.
		if holds(provable+1, math.MaxInt64) {
			// One from before the upgrade, or from before a backup was restored, may be the only record of that state.
			if holds(0, provable) || holds(height+1, math.MaxInt64) {
				continue
			}
			if _, err := k.App.Snapshots.Prune(0); err != nil { // as while one is being made
				continue
			}
		}
		go func() { // as the SDK does, since it cannot be interrupted
			if _, err := k.App.Snapshots.Create(uint64(provable)); err != nil {
				k.Log.Error("The chain has stalled, and the node cannot make a snapshot for its peers: it will try again", "err", err)
			}
		}()
	}
}
