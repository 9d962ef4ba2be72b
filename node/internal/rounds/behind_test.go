package rounds

import (
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/pulse"
)

func (s *sitting) proposerPulsesAt(height int64) {
	s.lives[string(s.address(0))] = pulse.Life{Until: time.Now().Add(time.Hour), Promised: true, Height: height, Heard: time.Now().Add(time.Hour)}
}

func TestOnlyAProposerThatIsTwoBlocksBehindIsNotWaitedForLong(t *testing.T) {
	const whole, quarter = timeoutPropose, timeoutPropose / 4
	for name, test := range map[string]struct {
		change func(*sitting)
		want   time.Duration
	}{
		"it has executed neither":            {func(*sitting) {}, quarter},
		"it is executing the last block":     {func(s *sitting) { s.proposerPulsesAt(9) }, whole},
		"it is building its own":             {func(s *sitting) { s.proposerPulsesAt(10) }, whole},
		"its vote is newer than its pulse":   {func(s *sitting) { s.lastVoted(0, 9) }, whole},
		"it catches up meanwhile":            {func(s *sitting) { time.AfterFunc(quarter-ms, func() { s.signed(0, 9, precommit, aBlock) }) }, whole},
		"this node's own blocks take long":   {func(s *sitting) { s.commits[0] = 3 * time.Second }, quarter + 6*time.Second},
		"it has the pause to catch up in":    {(*sitting).justCommitted, timeoutCommit + quarter},
		"there is no quorum without it":      {func(s *sitting) { s.dies(1) }, neededPatience * whole},
		"its proposal has outrun its pulses": {func(s *sitting) { s.state.Proposal = new(cmttypes.Proposal) }, whole},
		"a stranger carried its pulses": {func(s *sitting) {
			s.lives[string(s.address(0))] = pulse.Life{Until: time.Now().Add(time.Hour), Height: 8}
		}, whole},
	} {
		sit(t, 4, func(s *sitting) {
			s.lastVoted(0, 8)
			s.proposerPulsesAt(8)
			test.change(s)
			require.Equal(t, test.want, s.waitsForProposer(), name)
		})
	}
}

func TestToPassOverAProposerThatIsBehindCostsOneExchangeOfVotes(t *testing.T) {
	sit(t, 4, func(s *sitting) {
		s.lastVoted(0, 8)
		s.proposerPulsesAt(8)
		asked := waiting{timeout{timeoutPropose, 10, 0, cstypes.RoundStepPropose}, time.Now()}
		s.waitsForProposer()
		s.state.Step = cstypes.RoundStepPrevote
		s.vote(prevote, noBlock, 3)
		require.Equal(t, cstypes.RoundStepPrevoteWait, s.end(asked, s.state).Step)
	})
}

// A joiner's pulses are uneven while it fetches the state.
func TestANewProposerThatHungIsMissedAsSoonHoweverUnevenItsPulsesWere(t *testing.T) {
	const least, leeway = 600 * ms, 3400 * ms
	for name, test := range map[string]struct {
		height, voted int64
		needed        bool
		timeout, want time.Duration
	}{
		"before it had executed the last block": {9, 0, false, 2 * time.Second, least / 2},
		"after it had cast a vote":              {9, 8, false, 2 * time.Second, least},
		"the operator allows proposers long":    {9, 0, false, timeoutPropose, timeoutPropose / 8},
		"it may be building its own":            {10, 0, false, 2 * time.Second, least + leeway},
		"there is no quorum without it":         {9, 0, true, 2 * time.Second, least + leeway},
	} {
		sit(t, 4, func(s *sitting) {
			if s.handOver(); test.needed {
				s.dies(1)
			}
			s.lastVoted(0, test.voted)
			s.timers.TimeoutPropose = test.timeout
			s.lives[string(s.address(0))] = pulse.Life{Until: time.Now().Add(least + leeway), Promised: true, Height: test.height, Heard: time.Now()}
			require.Equal(t, test.want, s.waitsForProposer(), name)
		})
	}
}

func TestAStoppingValidatorStaysForItsTurnOnlyIfThatIsNear(t *testing.T) {
	for name, test := range map[string]struct {
		validators, self int
		block, want      time.Duration
	}{
		"it is proposing":          {6, 0, 200 * ms, 200 * ms},
		"three turns away":         {6, 3, 200 * ms, 800 * ms},
		"it will have been missed": {6, 4, 200 * ms, 0},
		"the chain stops with it":  {3, 1, 200 * ms, 0},
		"blocks are far apart":     {6, 1, time.Minute, longestStay},
	} {
		sit(t, test.validators, func(s *sitting) {
			began := time.Now()
			TakeLastTurn(s.address(test.self), func() *cstypes.RoundState {
				s.state.Height = 10 + int64(time.Since(began)/test.block)
				return s.state
			}, func() bool { return true })
			require.Equal(t, test.want, time.Since(began), name)
		})
	}
}

// It has gone back to the stock start, and votes as before.
func TestAProposerWhosePulsesHaveEndedIsWaitedFor(t *testing.T) {
	sit(t, 4, func(s *sitting) {
		s.lives[string(s.address(0))] = pulse.Life{Until: time.Now().Add(-time.Hour), Promised: true, Height: 3}
		require.Equal(t, timeoutPropose, s.waitsForProposer(), "it is passed over")
	})
}
