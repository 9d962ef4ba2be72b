package rounds

import (
	"testing"
	"testing/synctest"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/pulse"
)

const (
	testChain = "chain"
	ms        = time.Millisecond

	timeoutPropose, timeoutCommit = 8 * time.Second, 1600 * ms

	prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType
)

var aBlock, noBlock = cmttypes.BlockID{Hash: make([]byte, 32), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}, cmttypes.BlockID{}

// sitting is a set of equals at height 10, whose pause has just ended. They propose in their order, and the node is the last.
type sitting struct {
	*Rounds
	t     *testing.T
	keys  []cmttypes.PrivValidator
	state *cstypes.RoundState
	lives map[string]pulse.Life
}

func sit(t *testing.T, validators int, test func(*sitting)) {
	synctest.Test(t, func(t *testing.T) {
		set, keys := cmttypes.RandValidatorSet(validators, 1)
		s := &sitting{t: t, keys: keys, lives: map[string]pulse.Life{}, state: &cstypes.RoundState{
			Height: 10, Validators: set, LastValidators: set, Votes: cstypes.NewHeightVoteSet(testChain, 10, set),
			CommitTime: time.Now().Add(-timeoutCommit), StartTime: time.Now(),
		}}
		timers := &cmtconfig.ConsensusConfig{TimeoutPropose: timeoutPropose, TimeoutCommit: timeoutCommit}
		s.Rounds = newRounds(s.address(validators-1), timers, steady{interval: timeoutCommit}, func(address cmttypes.Address) pulse.Life { return s.lives[string(address)] })
		s.startAt(1)
		for i := range validators {
			s.lastVoted(i, 9)
		}
		test(s)
	})
}

func (s *sitting) address(i int) cmttypes.Address { return s.state.Validators.Validators[i].Address }

func (s *sitting) lastVoted(i int, height int64) {
	s.votes[string(s.address(i))] = lastVote{height, time.Now().Add(-time.Second)}
}

func (s *sitting) pulseLasts(i int, more time.Duration) {
	s.lives[string(s.address(i))] = pulse.Life{Until: time.Now().Add(more), Promised: true}
}

func (s *sitting) dies(i int) {
	s.lastVoted(i, 0)
	s.pulseLasts(i, 0)
}

func (s *sitting) handOver() {
	s.state.LastValidators, _ = cmttypes.RandValidatorSet(1, 1)
	clear(s.votes)
}

func (s *sitting) signed(i int, height int64, kind cmtproto.SignedMsgType, block cmttypes.BlockID) *cmttypes.Vote {
	vote := cmttypes.MakeVoteNoError(s.t, s.keys[i], testChain, int32(i), height, s.state.Round, kind, block, time.Now())
	vote.ExtensionSignature = nil
	s.Saw(vote)
	return vote
}

func (s *sitting) vote(kind cmtproto.SignedMsgType, block cmttypes.BlockID, voters ...int) {
	for _, i := range voters {
		_, err := s.state.Votes.AddVote(s.signed(i, 10, kind, block), "", false)
		require.NoError(s.t, err)
	}
}

func (s *sitting) nextRound() {
	s.state.Round++
	s.state.Validators = s.state.Validators.CopyIncrementProposerPriority(1)
	s.state.Votes.SetRound(s.state.Round + 1)
}

func (s *sitting) justCommitted() {
	s.state.CommitTime, s.state.StartTime = time.Now(), time.Now().Add(timeoutCommit)
}

// waits says for how long a step that begins now is left alone.
func (s *sitting) waits(step cstypes.RoundStepType, asked time.Duration) time.Duration {
	s.state.Step = step
	for w := (waiting{timeout{asked, 10, s.state.Round, step}, time.Now()}); ; {
		end := s.end(w, s.state)
		if require.Equal(s.t, step, end.Step); !end.At.After(time.Now()) {
			return time.Since(w.began)
		}
		time.Sleep(time.Until(end.At))
	}
}

func (s *sitting) waitsForProposer() time.Duration {
	return s.waits(cstypes.RoundStepPropose, timeoutPropose+time.Duration(s.state.Round)*time.Second)
}

func TestAProposerIsWaitedForAsItsOwnSignaturesWarrant(t *testing.T) {
	const whole, quarter = timeoutPropose, timeoutPropose / 4
	for name, test := range map[string]struct {
		change func(*sitting)
		want   time.Duration
	}{
		"it votes, and makes no pulses":         {func(*sitting) {}, whole},
		"it missed a height":                    {func(s *sitting) { s.lastVoted(0, 8) }, quarter},
		"it missed two":                         {func(s *sitting) { s.lastVoted(0, 7) }, 0},
		"its vote came too late for consensus":  {func(s *sitting) { s.lastVoted(0, 0); s.signed(0, 9, precommit, aBlock) }, whole},
		"this node has just started":            {func(s *sitting) { s.lastVoted(0, 0); s.startAt(9) }, whole},
		"it missed two, and pulses":             {func(s *sitting) { s.lastVoted(0, 0); s.pulseLasts(0, time.Hour) }, whole},
		"it dies while it is waited for":        {func(s *sitting) { s.pulseLasts(0, 3*time.Second) }, 3 * time.Second},
		"it died since its last vote":           {func(s *sitting) { s.pulseLasts(0, 0) }, quarter},
		"its pulses are withheld, but it votes": {func(s *sitting) { s.pulseLasts(0, -time.Minute) }, whole},
		"it is new, and makes no pulses":        {(*sitting).handOver, quarter},
		"and has missed a round":                {func(s *sitting) { s.handOver(); s.nextRound() }, 0},
		"or has voted in one":                   {func(s *sitting) { s.handOver(); s.vote(prevote, noBlock, 1); s.nextRound() }, whole + time.Second},
		"it is new, and pulses":                 {func(s *sitting) { s.handOver(); s.pulseLasts(0, time.Hour) }, whole},
		"it is new, and died a block before":    {func(s *sitting) { s.handOver(); s.dies(0) }, 0},
		"it seems dead, but has proposed":       {func(s *sitting) { s.dies(0); s.state.Proposal = new(cmttypes.Proposal) }, whole},
		"this node's own blocks take long":      {func(s *sitting) { s.commits[0] = 3 * time.Second }, whole + 6*time.Second},
		"there is no quorum without it":         {func(s *sitting) { s.dies(1); s.pulseLasts(0, time.Hour) }, neededPatience * whole},
		"a stranger carried its pulses": {func(s *sitting) {
			s.lives[string(s.address(0))] = pulse.Life{Until: time.Now()}
		}, whole},
	} {
		sit(t, 4, func(s *sitting) {
			test.change(s)
			require.Equal(t, test.want, s.waitsForProposer(), name)
		})
	}
}

func TestEachOfManyDeadProposersInARowCostsOneExchangeOfVotes(t *testing.T) {
	const validators, dead = 37, 12
	sit(t, validators, func(s *sitting) {
		s.handOver()
		for i := range dead {
			s.dies(i)
		}
		s.justCommitted()
		require.Zero(t, s.waits(cstypes.RoundStepNewHeight, timeoutCommit))
		for range dead {
			require.Zero(t, s.waitsForProposer())
			s.state.Step = cstypes.RoundStepPrevote
			proposal := waiting{timeout{timeoutPropose, 10, s.state.Round, cstypes.RoundStepPropose}, time.Now()}
			require.Zero(t, s.end(proposal, s.state))
			s.vote(prevote, noBlock, validators-1)
			require.Equal(t, Ending{cstypes.RoundStepPrevoteWait, time.Now(), outvoted}, s.end(proposal, s.state))
			for i := dead; i < validators; i++ {
				s.vote(precommit, noBlock, i)
			}
			require.Zero(t, s.waits(cstypes.RoundStepPrecommitWait, time.Second))
			s.nextRound()
		}
		require.Equal(t, timeoutCommit+timeoutPropose+dead*time.Second, s.waitsForProposer(), "the first that lives may take the rest of the pause")
	})
}

func TestANodeThatPrevotedForABlockDoesNotHurryItsPrecommit(t *testing.T) {
	sit(t, 4, func(s *sitting) {
		s.dies(0)
		s.state.Step = cstypes.RoundStepPrevote
		s.vote(prevote, aBlock, 3)
		require.Zero(t, s.end(waiting{timeout{timeoutPropose, 10, 0, cstypes.RoundStepPropose}, time.Now()}, s.state))
	})
}

func TestEitherKindOfVoteLosesARoundButOnlyIfAThirdIsForNoBlock(t *testing.T) {
	for _, kind := range []cmtproto.SignedMsgType{prevote, precommit} {
		sit(t, 6, func(s *sitting) {
			s.vote(kind, aBlock, 0, 1, 2)
			s.vote(kind, noBlock, 3)
			require.Equal(t, timeoutPropose, s.waitsForProposer())
			s.vote(kind, noBlock, 4)
			require.Zero(t, s.waitsForProposer())
			s.nextRound()
			require.Greater(t, s.waitsForProposer(), timeoutPropose)
		})
	}
}

func TestSplitVotesDoNotWaitForTheDeadToDecide(t *testing.T) {
	sit(t, 4, func(s *sitting) {
		s.vote(prevote, aBlock, 0, 3)
		s.vote(prevote, noBlock, 2)
		require.Equal(t, time.Second, s.waits(cstypes.RoundStepPrevoteWait, time.Second))
		s.dies(1)
		require.Zero(t, s.waits(cstypes.RoundStepPrevoteWait, time.Second))
	})
}

func TestALateRoundEndsEarlyOnlyIfItsProposerIsNotPresent(t *testing.T) {
	sit(t, 6, func(s *sitting) {
		for range 2 * 6 {
			s.nextRound()
		}
		s.vote(precommit, noBlock, 1, 2, 3, 4, 5)
		require.Equal(t, time.Second, s.waits(cstypes.RoundStepPrecommitWait, time.Second))
		s.lastVoted(0, 0)
		require.Zero(t, s.waits(cstypes.RoundStepPrecommitWait, time.Second))
	})
}

func TestThePauseShrinksWithDemand(t *testing.T) {
	for name, test := range map[string]struct {
		demand        float64
		reserve, want time.Duration
	}{
		"an idle chain keeps its pace":   {0, time.Minute, timeoutCommit},
		"in proportion":                  {busy / 4, time.Minute, timeoutCommit * 3 / 4},
		"never five times as often":      {9, time.Minute, timeoutCommit / 5},
		"nor twice, without the reserve": {9, 0, timeoutCommit / 2},
	} {
		sit(t, 1, func(s *sitting) {
			s.Demand, s.pace.reserve, s.pace.proposed = func() float64 { return test.demand }, test.reserve, time.Now()
			s.justCommitted()
			require.Equal(t, test.want, s.waits(cstypes.RoundStepNewHeight, timeoutCommit), name)
		})
	}
}

func TestALargeSetsBlocksStayFurtherApartUpToHalfOfTheUsualTime(t *testing.T) {
	for validators, want := range map[int]time.Duration{24: quickest, 36: 300 * time.Millisecond, 180: 500 * time.Millisecond} {
		require.Equal(t, want, (&pace{usual: time.Second, reserve: fullReserve, validators: validators}).least())
	}
}

func TestALargeSetHurriesOnlyForAsMuchAsOutweighsItsBlock(t *testing.T) {
	large, committed := &pace{usual: time.Second, reserve: fullReserve, validators: 10 * smallSet}, time.Now()
	pause := func(demand float64) float64 {
		return large.due(committed, committed.Add(time.Second), demand).Sub(committed).Seconds()
	}
	require.InDelta(t, 0.9, pause(busy), 1e-6)
	require.Zero(t, pause(10*busy))
}

func TestADeadProposerDoesNotHurryAnIdleChain(t *testing.T) {
	sit(t, 4, func(s *sitting) {
		s.nextRound()
		s.nextRound()
		s.justCommitted()
		s.vote(precommit, noBlock, 0, 1, 3)
		require.Equal(t, timeoutCommit, s.waits(cstypes.RoundStepPrecommitWait, time.Minute))
	})
}

func TestAChainThatIsAlwaysBusyMakesTwiceTheBlocksAndItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, blocks := pace{usual: time.Second, reserve: fullReserve}, 0
		for began := time.Now(); time.Since(began) < time.Hour; blocks++ {
			p.noteProposal(time.Now())
			require.GreaterOrEqual(t, p.least(), quickest)
			time.Sleep(p.least())
		}
		require.InDelta(t, 2*(time.Hour+fullReserve).Seconds(), blocks, 1)
	})
}

func TestLatePrecommitsAreWaitedForUntilTheyCome(t *testing.T) {
	sit(t, 4, func(s *sitting) {
		s.Demand, s.self = func() float64 { return 9 }, s.address(0)
		s.state.LastCommit = cmttypes.NewVoteSet(testChain, 9, 0, precommit, s.state.Validators)
		require.Equal(t, timeoutCommit/16, s.waits(cstypes.RoundStepNewHeight, -time.Second), "even after a long execution")
		for i := range 4 {
			s.justCommitted()
			require.Equal(t, timeoutCommit/4, s.waits(cstypes.RoundStepNewHeight, timeoutCommit))
			_, err := s.state.LastCommit.AddVote(s.signed(i, 9, precommit, aBlock))
			require.NoError(t, err)
		}
		s.justCommitted()
		require.Zero(t, s.waits(cstypes.RoundStepNewHeight, timeoutCommit))
	})
}

func TestTheTickerEndsOnlyTheLatestWaitOnceAndHeedsNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		news, lengths := make(chan struct{}, 1), make(chan time.Duration, 3)
		waits := newTicker(func(timeout) {}, news, func() {}, func(w waiting) Ending { return Ending{Step: w.Step, At: w.began.Add(<-lengths)} })
		latest, began := timeout{Height: 5, Round: 1, Step: cstypes.RoundStepPropose}, time.Now()
		waits.ScheduleTimeout(latest)
		waits.ScheduleTimeout(timeout{Height: 5, Step: cstypes.RoundStepNewHeight}) // as CometBFT does after replaying its log
		require.NoError(t, waits.Start())
		lengths <- time.Hour
		time.Sleep(time.Second)
		close(lengths)
		news <- struct{}{}
		require.Equal(t, latest, <-waits.Chan())
		require.Equal(t, time.Second, time.Since(began))

		news <- struct{}{}
		select {
		case <-waits.Chan():
			t.Error("it ended twice")
		case <-time.After(2 * time.Hour):
		}
		require.NoError(t, waits.Stop())
	})
}

// CometBFT's times have no steady reading, so after the wall clock is set back they lie in the future.
func TestSettingTheClockBackLengthensNoWait(t *testing.T) {
	sit(t, 4, func(s *sitting) {
		const step = 5 * time.Minute
		s.state.CommitTime, s.state.StartTime = s.state.CommitTime.Add(step), s.state.StartTime.Add(step)
		require.LessOrEqual(s.t, s.waitsForProposer(), timeoutCommit+timeoutPropose, "it waits out the step")
		s.nextRound()
		s.nextRound() // and the one after is the node's own
		require.LessOrEqual(s.t, s.waits(cstypes.RoundStepPrecommitWait, time.Second), timeoutCommit, "it waits out the step")
	})
}
