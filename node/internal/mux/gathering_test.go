package mux

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyANodeOfALargeSetThatWaitsForCoresHasSlack(t *testing.T) {
	require.Zero(t, Slack(8))
	require.Zero(t, slack(180, 0.3))
	require.Equal(t, 8*time.Millisecond, slack(24, 1.25))
	require.Equal(t, mostSlack, slack(10_000, 100))
}
