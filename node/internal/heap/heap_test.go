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
