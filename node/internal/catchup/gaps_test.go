package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeThatHasJustJoinedLearnsThePaceFromAFewPromptBlocks(t *testing.T) {
	f := follower{pause: 6 * time.Second, prompt: true}
	require.True(t, f.follows(fewPrompt))
	require.True(t, f.answersAfter(8*time.Second))
	require.False(t, f.answersAfter(10*time.Second))
}

// A stall with no quorum stays in the first round.
func TestAStallAmongAJoinersFirstBlocksIsNotThePace(t *testing.T) {
	f := follower{prompt: true}
	f.follows(fewPrompt - 1)
	f.pause = time.Minute
	require.True(t, f.follows(1))
	require.False(t, f.answersAfter(5*time.Second))
}
