package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

// follower is a node's clock on a chain whose validators' clocks are ahead of it by skew.
type follower struct {
	Clock
	skew          time.Duration
	height        int64
	made, decided time.Time // the last block, by the node's clock and by the validators'
}

// gets has the chain make a block a second after the last, and the node get it so much later. It reports whether the node would then answer.
func (f *follower) gets(late time.Duration) bool {
	if f.height++; f.height == 1 {
		f.made, f.decided = now, now.Add(f.skew)
	}
	f.made = f.made.Add(time.Second)
	block := Arrival{Proposed: f.decided, Decided: f.made.Add(f.skew), Committed: f.made.Add(late)}
	if !block.Decided.After(block.Proposed) {
		block.Decided = block.Proposed.Add(time.Millisecond)
	}
	f.decided = block.Decided
	v := View{Now: block.Committed, Height: f.height, BlockInterval: time.Second}
	v.Peers = []Report{{Height: f.height, Listed: true, Asked: v.Now}}
	return new(Tracker).CaughtUp(f.Complete(v, func() (Arrival, bool) { return block, true }))
}

func (f *follower) follows(blocks int) (answers bool) {
	for range blocks {
		answers = f.gets(0)
	}
	return answers
}

func TestOldBlocksThatComeAsACutHealsAreNotRecentWhateverTheClock(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 0, 25 * time.Second, time.Hour} {
		f := follower{skew: skew}
		require.True(t, f.follows(15), "with a skew of %s", skew)
		for late := 20; late > 4; late-- {
			require.False(t, f.gets(time.Duration(late)*time.Second), "%d s late, with a skew of %s", late, skew)
		}
		require.True(t, f.gets(4*time.Second))
	}
}

func TestANodeThatStartsWithASlowClockBelievesNoRushOfBlocks(t *testing.T) {
	f := follower{skew: time.Minute}
	for late := 20 * time.Second; late > 0; late -= 900 * time.Millisecond {
		require.False(t, f.gets(late))
	}
	require.True(t, f.follows(2))
}

func TestANodeThatGetsEachBlockLaterThanTheLastDoesNotBlameItsClock(t *testing.T) {
	var f follower
	require.True(t, f.follows(3))
	for late := time.Duration(0); late < time.Minute; late += 100 * time.Millisecond {
		require.Equal(t, late <= 4*time.Second, f.gets(late), late)
	}
}

func TestANodeGoesOnAnsweringWhenTheValidatorsClocksAreSetBack(t *testing.T) {
	f := follower{skew: 25 * time.Second}
	require.True(t, f.follows(3))
	f.skew = 0
	for range 40 {
		require.True(t, f.gets(0))
	}
}

// Its one neighbour is behind the same slow link, and so is level with it.
func TestASteadyDelayIsNotTakenForAWrongClock(t *testing.T) {
	if knownbug.Open(t, "V10") {
		return
	}
	var f follower
	require.True(t, f.follows(3))
	for range 60 {
		require.False(t, f.gets(10*time.Second))
	}
}
