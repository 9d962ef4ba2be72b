package heap

import (
	"context"
	"math"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/home"
)

func TestTheOperatorsGOGCLeavesTheMemoryLimitInForce(t *testing.T) {
	t.Setenv("GOGC", "50")
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	ended, end := context.WithCancel(t.Context())
	end()
	Tune(ended, &home.Home{Settings: home.Settings{Store: home.ChunkedStore, StoreMemoryMB: 1536}}, func() nodestatus.Status { return nodestatus.Status{} })
	require.Less(t, debug.SetMemoryLimit(-1), int64(5.6e9))
	require.Equal(t, 50, debug.SetGCPercent(50))
}

func TestRoomForGarbageFollowsTheRateOfAllocationWithinBounds(t *testing.T) {
	const small, large = 64 << 20, 2560 << 20
	require.Equal(t, idlePercent, percent(1e6, small))
	require.Equal(t, 150, percent(18e6, small))
	require.Equal(t, 600, percent(500e6, small))
	require.Equal(t, 210, percent(500e6, large))
}

func TestGosLimitLeavesSlackBelowTheManualsFigure(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	ended, end := context.WithCancel(t.Context())
	end()
	Tune(ended, &home.Home{Settings: home.Settings{Store: home.ChunkedStore, StoreMemoryMB: 1536}}, func() nodestatus.Status { return nodestatus.Status{} })
	const manual, beyondTheLimit = 5240 << 20, 150 << 20 // as measured of a process
	require.Less(t, debug.SetMemoryLimit(-1), int64(manual-2*beyondTheLimit))
}

func TestANodeBorrowsOnlyMemoryThatItsMachineCanSpare(t *testing.T) {
	const gb, least = 1 << 30, 5 << 30
	for name, c := range map[string]struct{ machine, asked, live, available, want int64 }{
		"a small heap":                 {32 * gb, math.MaxInt64, gb, 26 * gb, least},
		"a large heap":                 {32 * gb, math.MaxInt64, 3 * gb, 26 * gb, 9*gb + busyRoom},
		"a machine of 8 GB":            {8 * gb, math.MaxInt64, 3 * gb, 3 * gb, 6 * gb},
		"a huge machine":               {256 * gb, math.MaxInt64, 9 * gb, 200 * gb, 5 * least / 2},
		"a cap at the manual's figure": {6 * gb, math.MaxInt64, 3 * gb, gb, least},
		"an unknown machine":           {0, math.MaxInt64, 3 * gb, 0, least},
		"busy neighbours":              {32 * gb, math.MaxInt64, 3 * gb, 9 * gb, 7 * gb},
		"a full machine":               {32 * gb, math.MaxInt64, 3 * gb, gb, least},
		"GOMEMLIMIT":                   {32 * gb, 6 * gb, 3 * gb, 26 * gb, 6 * gb},
		"a low GOMEMLIMIT":             {32 * gb, 4 * gb, 3 * gb, 26 * gb, 4 * gb},
	} {
		const held = 6 * gb
		bounds := newLimits(least, c.machine, c.asked)
		require.Equal(t, c.want, bounds.due(c.live, bounds.allowed(held, c.available)), name)
	}
}

func TestOnlyALargeStateOnARoomyMachineHasALargerCache(t *testing.T) {
	const gb, least, store = 1 << 30, 5 << 30, 3 << 29
	bounds := newLimits(least, 30*gb, math.MaxInt64)
	require.EqualValues(t, 5*gb/4, bounds.forCaches(bounds.allowed(6*gb, 20*gb), store, 20*gb))
	require.Zero(t, bounds.forCaches(bounds.allowed(6*gb, 20*gb), store, 2*gb))
	require.Zero(t, bounds.forCaches(bounds.allowed(6*gb, 8*gb), store, 20*gb))
}

func TestACollectorThatIsShortOfRoomGetsAllButTheMachinesSlack(t *testing.T) {
	const mb, least, held = 1 << 20, 4850 << 20, 5000 << 20
	for name, c := range map[string]struct{ machine, asked, live, available, want int64 }{
		"room enough":                  {8000 * mb, math.MaxInt64, 2400 * mb, 2000 * mb, 5000 * mb},
		"a growing heap":               {8000 * mb, math.MaxInt64, 2700 * mb, 2000 * mb, 5400 * mb},
		"a backlog":                    {8000 * mb, math.MaxInt64, 4000 * mb, 2000 * mb, 5720 * mb},
		"a cap of 8 GB":                {8000 * mb, math.MaxInt64, 4000 * mb, 3000 * mb, 6720 * mb},
		"a cap at the manual's figure": {5240 * mb, math.MaxInt64, 4000 * mb, 240 * mb, least},
		"busy neighbours":              {8000 * mb, math.MaxInt64, 4000 * mb, 900 * mb, least},
		"an unknown machine":           {0, math.MaxInt64, 4000 * mb, 0, least},
		"GOMEMLIMIT":                   {8000 * mb, 5100 * mb, 4000 * mb, 3000 * mb, 5100 * mb},
	} {
		bounds := newLimits(least, c.machine, c.asked)
		require.Equal(t, c.want, max(bounds.due(c.live, bounds.allowed(held, c.available)), bounds.inNeed(c.live, held, c.available)), name)
	}
}

func TestTheStoreGivesRoomBackOnlyWhileTheCollectorLacksIt(t *testing.T) {
	const limit, store = 6000, 1536
	settle := func(debt, rest int64) int64 {
		for range 20 {
			debt = owed(debt, rest+store-debt, limit, store)
		}
		return debt
	}
	require.Zero(t, settle(0, 2000))
	require.InDelta(t, 336, settle(0, 2800), 2)
	require.EqualValues(t, store/2, settle(0, 4000))
	require.Zero(t, settle(store/2, 2000))
}
