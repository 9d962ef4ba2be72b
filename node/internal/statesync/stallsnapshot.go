package statesync

import (
	"context"
	"slices"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/statesync/join"
)

// snapshotInAStall is for a node that came by the swarm, and so has no snapshot until the chain reaches the next interval.
// The chain may be waiting for a validator on stock IAVL that has no other peer.
func (k *Keeper) snapshotInAStall(ctx context.Context) {
	const stalledAfter = 5 * time.Second
	if k.App.Chunked == nil || k.App.Snapshots == nil || k.SDK.StateSync.SnapshotInterval == 0 {
		return
	}
	for height := int64(-1); wait.Sleep(ctx, stalledAfter); {
		view, held := k.Tip.Now().View, k.App.Held()
		if slices.ContainsFunc(held, func(s *snapshottypes.Snapshot) bool { return int64(s.Height)+join.ProofBlocks <= view.Height }) {
			return
		}
		stalled := view.Height == height && !view.BlockSyncing && !view.Executing
		if height = view.Height; !stalled || height <= join.ProofBlocks || history.Held(k.Node.BlockStore()).Base <= k.Genesis.InitialHeight {
			continue
		}
		// As after a backup is restored. It may be the only record of that state.
		if slices.ContainsFunc(held, func(s *snapshottypes.Snapshot) bool { return int64(s.Height) > height }) {
			continue
		}
		if _, err := k.App.Chunked.DB().View(height - join.ProofBlocks); err != nil { // so it could make none in their place
			continue
		}
		// Any that it has is too late to be proven, and the SDK makes none below another. This fails while one is being made.
		if _, err := k.App.Snapshots.Prune(0); err != nil {
			continue
		}
		go func() { // as the SDK does, since it cannot be interrupted
			if _, err := k.App.Snapshots.Create(uint64(height - join.ProofBlocks)); err != nil {
				k.Log.Error("The chain has stalled, and the node cannot make a snapshot for its peers: it will try again", "err", err)
			}
		}()
	}
}
