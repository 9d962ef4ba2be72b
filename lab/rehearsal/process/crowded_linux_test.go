package process

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACrowdedProcessIsScheduledAsOneAndItKeepsItsShare(t *testing.T) {
	s, err := NewSupervisor(t.TempDir(), func(string, error) {})
	require.NoError(t, err)
	defer s.Close()
	nicePolicyAndSlack := func(name string, crowded bool) []string {
		c := shell(name, "cut -d' ' -f19,41 /proc/self/stat; cat /proc/self/timerslack_ns")
		c.Crowded = crowded
		require.NoError(t, s.Start(c))
		require.NoError(t, s.Wait(t.Context(), name))
		said, err := os.ReadFile(s.LogPath(name))
		require.NoError(t, err)
		return strings.Fields(string(said))
	}
	usual := nicePolicyAndSlack("before", false)
	const normal, batch = "0", "3"
	require.Equal(t, []string{usual[0], strings.ReplaceAll(usual[1], normal, batch), "1000000"}, nicePolicyAndSlack("crowded", true))
	require.Equal(t, usual, nicePolicyAndSlack("after", false))
}
