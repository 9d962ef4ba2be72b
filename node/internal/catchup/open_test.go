package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

func TestASteadyDelayIsSeenThroughASlowClockThoughASecondServerIsDown(t *testing.T) {
	if knownbug.Open(t, "V11", "it calls an old state the latest") {
		return
	}
	f := follower{skew: 10 * time.Second}
	f.Expect("down")
	for range 60 {
		f.gets(10 * time.Second)
	}
	require.False(t, f.gets(10*time.Second), "it calls an old state the latest")
}
