package behaviour_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/behaviour"
)

func TestAProcessIsHonestUntilToldOtherwiseAndAgainAfterwards(t *testing.T) {
	path := filepath.Join(t.TempDir(), "relayer0", "behaviour.json")
	file := behaviour.Watch(path)
	require.Zero(t, file.Current())

	for _, want := range []behaviour.Behaviour{{Lie: true, Skew: -time.Second}, {Drop: true}, {}} {
		require.NoError(t, behaviour.Write(path, want))
		require.Eventually(t, func() bool { return file.Current() == want }, time.Minute, time.Millisecond)
	}
}

func TestNoFileMeansHonest(t *testing.T) {
	require.Zero(t, behaviour.Watch("").Current())
}
