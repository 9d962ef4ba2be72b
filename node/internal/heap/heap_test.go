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
