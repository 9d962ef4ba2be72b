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

// snapshotInAStall is for a node that has no usable snapshot until the chain reaches the next interval: it came by the swarm, the chain
// has had an upgrade, or its snapshots were damaged. The chain may be waiting for a validator that needs one.
func (k *Keeper) snapshotInAStall(ctx context.Context) {
	const stalledAfter = 5 * time.Second
	_ = k.App.DropExtraSnapshot() // it only takes room
	if k.App.Snapshots == nil || k.SDK.StateSync.SnapshotInterval == 0 {
		return
	}
	for height := int64(-1); wait.Sleep(ctx, stalledAfter); {
		view := k.Tip.Now().View
		stalled := view.Height == height && !view.BlockSyncing && !view.Executing
		height = view.Height
		upgraded := max(notedUpgrade(k.Home), k.App.Upgraded.Load())
		usable := slices.DeleteFunc(k.App.Held(), func(s *snapshottypes.Snapshot) bool { return !isUsable(int64(s.Height), upgraded, height) })
		if slices.ContainsFunc(usable, func(s *snapshottypes.Snapshot) bool { return !k.App.IsExtra(s) }) {
			_ = k.App.DropExtraSnapshot()
		}
		provable := height - join.ProofBlocks
		replayable := max(history.Held(k.Node.BlockStore()).Base, upgraded) <= k.Genesis.InitialHeight
		if !stalled || replayable || len(usable) > 0 || !isUsable(provable, upgraded, height) {
			continue
		}
		if _, pruned := k.App.Store.CacheMultiStoreWithVersion(provable); pruned != nil {
			continue
		}
		made := make(chan error, 1)
		go func() { made <- k.App.MakeExtraSnapshot(provable) }() // as the SDK does, since it cannot be interrupted
		select {
		case <-ctx.Done():
		case err := <-made:
			if err != nil {
				k.Log.Error("The chain has stalled, and the node cannot make a snapshot for its peers: it will try again", "err", err)
			}
		}
	}
}
