package uptime_test

import (
	"testing"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/testutil"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/uptime"
	"example.org/changeover/x/changeover/types"
)

func TestCountsHoldAcrossPagesAroundTheRingAndThroughAnExport(t *testing.T) {
	key, transient := storetypes.NewKVStoreKey("store"), storetypes.NewTransientStoreKey("transient")
	records := uptime.New(codec.NewProtoCodec(codectypes.NewInterfaceRegistry()), runtime.NewKVStoreService(key))
	ctx := testutil.DefaultContext(key, transient)
	runs := [][2]int64{{1, 1}, {1020, 1023}, {1024, 1030}, {2000, 9000}, {uptime.Kept + 3, uptime.Kept + 5}, {uptime.Kept + 8000, uptime.Kept + 8001}, {2 * uptime.Kept, 4 * uptime.Kept}}
	for i, run := range runs {
		require.NoError(t, records.Miss(ctx, handoff.Address{1}, run[0], run[1]))
		var genesis types.GenesisState
		require.NoError(t, records.Export(ctx, &genesis))
		require.NoError(t, genesis.Validate())
		ctx = testutil.DefaultContext(key, transient)
		require.NoError(t, records.Import(ctx, genesis, false))

		record, err := records.Of(ctx, handoff.Address{1})
		require.NoError(t, err)
		missedSince := func(first int64) (missed int64) {
			for _, run := range runs[:i+1] {
				missed += max(0, run[1]-max(first, run[0])+1)
			}
			return missed
		}
		require.Equal(t, missedSince(0), record.Missed)
		for _, window := range []int64{1, 10, 1024, 10_000, uptime.Kept} {
			last := run[1] + 3
			missed, err := records.Count(ctx, record, last-window+1, last)
			require.NoError(t, err)
			require.Equal(t, missedSince(last-window+1), missed, "%d up to %d", window, last)
		}
	}
}
