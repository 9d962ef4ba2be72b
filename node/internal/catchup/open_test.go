package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

// The chain makes every block, whatever the node's create_empty_blocks says.
func TestANodesOwnSettingOfIdlingDoesNotCapTheChainsPace(t *testing.T) {
	if knownbug.Open(t, "R12", "it refuses between two blocks") {
		return
	}
	f := follower{idles: true, pause: 6 * time.Second}
	require.True(t, f.follows(1000))
	require.True(t, f.answersAfter(5*time.Second), "it refuses between two blocks")
}

func TestANodeThatIsSlowToCommitTheChainsLastBlockStillAnswers(t *testing.T) {
	if knownbug.Open(t, "R14", "it refuses while it commits") {
		return
	}
	var f follower
	require.True(t, f.follows(20))
	f.view.Executing, f.view.Proven = true, f.height+1
	f.view.Peers = []Report{{Height: f.height, Listed: true, Asked: f.view.Now.Add(5 * time.Second)}}
	require.True(t, f.answersAfter(5*time.Second), "it refuses while it commits")
}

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
