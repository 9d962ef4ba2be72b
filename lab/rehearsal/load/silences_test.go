package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWalletsTakeTurnsAtASilentNodeUntilItReplies(t *testing.T) {
	var s silences
	now := time.Now()
	s.note("a", true, now)
	require.False(t, s.mayAsk("a", now))
	require.True(t, s.mayAsk("b", now))

	now = now.Add(askSilentEvery)
	require.True(t, s.mayAsk("a", now))
	require.False(t, s.mayAsk("a", now))

	s.note("a", false, now)
	require.True(t, s.mayAsk("a", now))
	require.True(t, s.mayAsk("a", now))
}
