package home

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/scenario"
)

func TestASnapshotOutlivesAJoinAtAnyPace(t *testing.T) {
	for _, blockTime := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, time.Second, time.Minute} {
		r := RetentionFor(scenario.Chain{BlockTime: blockTime, KeepBlocks: 100, StateBytes: 20e6, StockNodes: 1})
		sinceSuperseded := time.Duration(r.SnapshotInterval*(r.Snapshots-1)) * blockTime
		require.GreaterOrEqual(t, sinceSuperseded, 20*time.Second, blockTime)
		require.EqualValues(t, 100, r.Blocks)

		pace := PaceFor(blockTime)
		require.Positive(t, pace.Commit)
		require.Less(t, pace.Commit, blockTime)
		require.Greater(t, pace.Propose, blockTime)
	}
}

func TestKeepingAllBlocksKeepsAllState(t *testing.T) {
	r := RetentionFor(scenario.Chain{BlockTime: time.Second, StockNodes: 1})
	require.Zero(t, r.Blocks)
	require.Zero(t, r.States)
	require.Positive(t, r.SnapshotInterval, "stock nodes still need a snapshot")
}
