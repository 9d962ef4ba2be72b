package rounds

import (
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/node/internal/pulse"
)

func (s *sitting) pulsesAt(i int, height int64) {
	s.lives[string(s.address(i))] = pulse.Life{Until: time.Now().Add(time.Hour), Promised: true, Height: height}
}

func (s *sitting) vouchedAfter(wait time.Duration) {
	from := time.Now().Add(wait)
	s.Vouched = func() int64 {
		if time.Now().Before(from) {
			return 8
		}
		return 9
	}
}

func TestAProposerThatIsBehindAQuorumIsNotWaitedForLong(t *testing.T) {
	const whole, grace = timeoutPropose, timeoutPropose / 8
	for name, test := range map[string]struct {
		change func(*sitting)
		want   time.Duration
	}{
		"it is executing the last block":     {func(*sitting) {}, grace},
		"it is building its own":             {func(s *sitting) { s.pulsesAt(0, 10) }, whole},
		"the quorum is slow too":             {func(s *sitting) { s.vouchedAfter(3 * time.Second) }, 3*time.Second + grace},
		"only the next block will vouch":     {func(s *sitting) { s.vouchedAfter(time.Hour) }, whole},
		"this node's own blocks take long":   {func(s *sitting) { s.commits[0] = 3 * time.Second }, grace + 3*time.Second},
		"it has the pause to catch up in":    {(*sitting).justCommitted, timeoutCommit + grace},
		"there is no quorum without it":      {func(s *sitting) { s.dies(1) }, neededPatience * whole},
		"its proposal has outrun its pulses": {func(s *sitting) { s.state.Proposal = new(cmttypes.Proposal) }, whole},
		"a stranger carried its pulses": {func(s *sitting) {
			s.lives[string(s.address(0))] = pulse.Life{Until: time.Now().Add(time.Hour), Height: 9}
		}, whole},
	} {
		sit(t, 4, func(s *sitting) {
			s.pulsesAt(0, 9)
			s.vouchedAfter(0)
			test.change(s)
			require.Equal(t, test.want, s.waitsForProposer(), name)
		})
	}
}

func TestToPassOverAProposerThatIsBehindCostsOneExchangeOfVotes(t *testing.T) {
	sit(t, 4, func(s *sitting) {
		s.pulsesAt(0, 9)
		s.vouchedAfter(0)
		s.waitsForProposer()
		s.state.Step = cstypes.RoundStepPrevote
		s.vote(prevote, noBlock, 3)
		require.Equal(t, cstypes.RoundStepPrevoteWait, s.end(waiting{timeout{timeoutPropose, 10, 0, cstypes.RoundStepPropose}, time.Now()}, s.state).step)
	})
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
	if knownbug.Open(t, "B160", "it is passed over") {
		return
	}
	sit(t, 4, func(s *sitting) {
		s.lives[string(s.address(0))] = pulse.Life{Until: time.Now().Add(-time.Hour), Promised: true, Height: 3}
		s.vouchedAfter(0)
		require.Equal(t, timeoutPropose, s.waitsForProposer(), "it is passed over")
	})
}
