package tip

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/catchup"
)

// Tools take the height in that error for the chain's last, and ask there.
func TestANodeThatIsProvenBehindSuggestsNoStall(t *testing.T) {
	at := Snapshot{Block: Block{Height: 9}, Vouched: 9, Standing: Following}
	require.ErrorContains(t, at.Require(Current), nodestatus.MayHaveStalled(9))
	at.View.Proven = 30
	require.ErrorIs(t, at.Require(Current), ErrCatchingUp)
	require.NotContains(t, at.Require(Current).Error(), nodestatus.MayHaveStalled(9))
}

func TestABlockIsNotDueSoonerThanTheChainsPace(t *testing.T) {
	at := Snapshot{Block: Block{Committed: time.Unix(100, 0)}}
	at.View.BlockInterval = time.Second
	require.Equal(t, time.Unix(101, 0), at.due())
	at.View.Pace = 5 * time.Second
	require.Equal(t, time.Unix(105, 0), at.due())
}

func TestAHaltedNodeIsNotWithAChainThatHasGoneOn(t *testing.T) {
	at := Snapshot{Block: Block{Height: 9}, Standing: Following, Halted: true}
	at.View.Proven = 10
	require.True(t, at.HaltedWithChain())
	at.View.Proven = 11
	require.False(t, at.HaltedWithChain())
}

// The node has just come back, and committed the block at which the chain stalled long ago.
func TestTheStateBeforeAnOldBlockIsNotTheLatestWhileThatAwaitsItsQuorum(t *testing.T) {
	now := time.Now()
	s := Snapshot{Block: Block{Height: 5, Committed: now}, Vouched: 4, Standing: Current}
	s.View.Now, s.View.BlockTime = now, now.Add(-20*time.Second)
	_, err := s.Latest()
	require.ErrorIs(t, err, ErrCatchingUp)
	require.True(t, s.settling(), "the signatures are on their way")
	s.View.Now = now.Add(2 * time.Second)
	require.True(t, s.settling(), "a slow disk holds them up")
	s.View.Now = now.Add(longestCommit)
	require.False(t, s.settling())
}

// The node was cut off between a block's commit and the signatures on its outcome.
func TestTheStateBeforeABlockIsTheLatestForThreeSecondsUnlessOnlyTheNextCanVouch(t *testing.T) {
	for _, c := range []struct {
		signed bool
		age    time.Duration
		latest bool
	}{{true, 2900 * time.Millisecond, true}, {true, 3100 * time.Millisecond, false}, {false, 3600 * time.Millisecond, true}, {false, 3800 * time.Millisecond, false}} {
		chain := New(3)
		for height := int64(4); height <= 5; height++ {
			chain.Executing(height)
			if chain.Commit(Block{Height: height}); c.signed && height == 4 {
				chain.Vouch(height)
			}
		}
		s, now := chain.Now(), time.Now()
		s.Standing, s.View.Now, s.View.BlockTime, s.View.Pace = Current, now, now.Add(-c.age), 700*time.Millisecond
		_, err := s.Latest()
		require.Equal(t, c.latest, err == nil, "%+v", c)
	}
}

func TestANodeLagsOnlyIfItIsProvenBehindWhileBlocksCome(t *testing.T) {
	now := time.Now()
	lags := func(proven int64, sinceCommit time.Duration, executing bool) bool {
		return Snapshot{Block: Block{Height: 10, Committed: now.Add(-sinceCommit)}, View: catchup.View{Now: now, Proven: proven, Executing: executing}}.Lags()
	}
	require.True(t, lags(20, time.Second, false))
	require.True(t, lags(20, time.Minute, true))
	require.False(t, lags(20, time.Minute, false), "it is cut off, and a server has told it")
	require.False(t, lags(11, time.Second, false), "it has lost its peers just after a late block")
	require.False(t, lags(11, time.Minute, true), "the whole chain is slow to execute a block")
}

// Blocks take 6 s. The last came 4 s ago, so the next is not due, but it may have been made.
func TestAnAnswerFromTheLatestStateWaitsForProofThatTheChainHasNotSpedUp(t *testing.T) {
	nextBlock := func(s *Snapshot) { s.Height, s.Vouched, s.View.BlockTime = s.Height+1, s.Vouched+1, s.View.Now }
	pulses := func(s *Snapshot) { s.View.Undecided = true }
	for name, c := range map[string]struct {
		vouched, latest int64
		inASecond       func(*Snapshot)
	}{
		"the next block comes":                        {5, 6, nextBlock},
		"a quorum says that there is none":            {5, 5, pulses},
		"nothing comes":                               {5, 0, func(*Snapshot) {}},
		"the next block vouches for the last":         {4, 5, nextBlock},
		"a quorum's word leaves the last unconfirmed": {4, 0, pulses},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			latest, err := fresh(t.Context(), func(_ context.Context, wait func()) { wait() }, func() Snapshot {
				s := Snapshot{Block: Block{Height: 5}, Vouched: c.vouched, Standing: Current}
				s.View = catchup.View{Now: time.Now(), Height: 5, BlockTime: began.Add(-4 * time.Second), Pace: 6 * time.Second}
				if time.Since(began) >= time.Second {
					c.inASecond(&s)
				}
				return s
			}).Latest()
			if c.latest == 0 {
				require.ErrorIs(t, err, ErrCatchingUp, name)
				return
			}
			require.NoError(t, err, name)
			require.Equal(t, c.latest, latest, name)
			require.Equal(t, time.Second, time.Since(began), name)
		})
	}
}
