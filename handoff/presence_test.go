package handoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

func TestHeartbeatsExpireByBothTimeAndBlocks(t *testing.T) {
	require.False(t, defaults.Expired(at(100), at(119)))
	require.True(t, defaults.Expired(at(100), at(120)))
	require.False(t, defaults.Expired(at(100), handoff.BlockInfo{Height: 400, Time: at(115).Time}), "fast blocks")
	require.False(t, defaults.Expired(at(100), handoff.BlockInfo{Height: 102, Time: at(100).Time.Add(time.Hour)}), "a stall")
}

func TestHeartbeatsAreRationed(t *testing.T) {
	require.False(t, defaults.HeartbeatDue(at(100), at(100), 0), "a replay")
	require.False(t, defaults.HeartbeatDue(at(100), at(90), 0), "an older one")
	require.False(t, defaults.HeartbeatDue(at(100), at(104), 0))
	require.True(t, defaults.HeartbeatDue(at(100), at(105), 0))

	require.True(t, defaults.HeartbeatDue(at(100), at(101), 101), "the roll call")
	require.False(t, defaults.HeartbeatDue(at(101), at(102), 101), "which is answered once")
}
