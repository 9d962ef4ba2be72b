package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

// Only unmodified nodes or strangers lead to the validators.
func TestNodesThatAreEachOthersServersAnswerAgainWithNoWayToAThird(t *testing.T) {
	if knownbug.Open(t, "V15", "they refuse until one restarts") {
		return
	}
	p := slowPair()
	require.Equal(t, 2, p.get(5, 0))
	for _, f := range p {
		f.made, f.skew = f.made.Add(f.skew), 0
	}
	require.Equal(t, 2, p.get(120, 0), "they refuse until one restarts")
}

// The slow link lies beyond an unmodified peer.
func TestASteadyDelayIsSeenThroughASlowClockWhereverSomethingCouldShowIt(t *testing.T) {
	const skew = 10 * time.Second
	for name, f := range map[string]*follower{
		"one of two servers is as slow": {skew: skew, lie: -skew},
		"a validator with no server":    {skew: skew, serverless: true, self: []byte("a validator")},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, "V130", "it calls an old state the latest") {
				return
			}
			for range 60 {
				f.gets(skew)
			}
			require.False(t, f.gets(skew), "it calls an old state the latest")
		})
	}
}

func TestASteadyDelayIsSeenThroughASlowClockThoughAllServersAreDown(t *testing.T) {
	const skew = 10 * time.Second
	for name, blocksWithAServer := range map[string]int{"from the start": 0, "after one has shown the delay": 20} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, "V130", "it calls an old state the latest") {
				return
			}
			f := follower{skew: skew}
			f.Expect("down")
			for range blocksWithAServer {
				require.False(t, f.gets(skew), "the server shows it")
			}
			f.serverless = true
			for range 60 {
				f.gets(skew)
			}
			require.False(t, f.gets(skew), "it calls an old state the latest")
		})
	}
}
