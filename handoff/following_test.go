package handoff_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/changeover/handoff"
	"example.org/changeover/handoff/following"
)

const step = 20 // blocks, at one a second

var followingRules = following.Rules{
	Cap: handoff.Fraction{Numerator: 1, Denominator: 4}, DailyTurnover: handoff.Fraction{Numerator: 1, Denominator: 4},
	MinValidators: 4, Delay: time.Minute, Step: step * time.Second,
}

// follower runs the rules block by block. Whoever is not absent is ready and live.
type follower struct {
	following.Seats
	following.Roll
}

func newFollower(candidates handoff.Set) *follower {
	return &follower{
		following.Seats{Set: following.Capped(candidates, followingRules.Cap), Stepped: epoch, Judged: at(0)},
		following.Roll{Now: at(0), Candidates: candidates},
	}
}

func (f *follower) blocks(count int, absent ...int) {
	for range count {
		f.Now, f.Absent = at(f.Now.Height+1), addresses(absent...)
		f.Live = addresses(slices.DeleteFunc(span(0, 12), func(n int) bool { return slices.Contains(absent, n) })...)
		f.Ready, f.Earliest = f.Live, f.Now.Time
		f.Seats = f.Next(followingRules, f.Roll)
	}
}

// canSkip tries every commit of the later set on a light client that trusts the earlier, at trust level 1/3.
func canSkip(trusted, later handoff.Set) bool {
	var search func(i int, signed, known int64) bool
	quorum, total := later.Quorum(), trusted.Total()
	search = func(i int, signed, known int64) bool {
		if 3*known > total || i == len(later) {
			return 3*known > total || signed < quorum
		}
		old, _ := trusted.Find(later[i].Address)
		return search(i+1, signed, known) && search(i+1, signed+later[i].Power, known+old.Power)
	}
	return search(0, 0, 0)
}

func TestAClientThatIsADayBehindCanAlwaysSkip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rules := followingRules
		rules.MinValidators = rapid.IntRange(1, 5).Draw(t, "fewest")
		rules.Cap.Denominator = int64(rules.MinValidators)
		rules.DailyTurnover.Denominator = rapid.Int64Range(3, 5).Draw(t, "turnover")
		all := addresses(span(0, 12)...)
		roll := following.Roll{Now: at(0), Candidates: drawWeights(t, rules.MinValidators), Ready: all, Live: all}
		seats := following.Seats{Set: following.Capped(roll.Candidates, rules.Cap), Stepped: epoch, Judged: at(0)}
		type ended struct {
			set handoff.Set
			at  time.Time
		}
		var past []ended
		for range rapid.IntRange(1, 4).Draw(t, "upheavals") {
			roll.Candidates = drawWeights(t, 1)
			gap := rapid.SampledFrom([]int64{step, step / 2, 3 * step}).Draw(t, "block time")
			for range 30 {
				roll.Now = at(roll.Now.Height + gap)
				past = append(past, ended{seats.Set, roll.Now.Time})
				seats = seats.Next(rules, roll)
				for _, trusted := range past {
					if roll.Now.Time.Sub(trusted.at) <= following.StepsPerDay*rules.Step {
						require.LessOrEqual(t, moved(trusted.set, seats.Set), rules.DailyTurnover.Of(following.WholePower))
						require.True(t, canSkip(trusted.set, seats.Set))
					}
				}
			}
		}
	})
}

func TestAWholeNewSetTakesFourDaysAndAClientThreeDaysBehindCannotSkip(t *testing.T) {
	f := newFollower(set(1, 1, 1, 1))
	first := f.Set
	f.Candidates = set(1, 1, 1, 1, 1, 1, 1, 1).Without(first.Addresses())
	f.blocks(3 * following.StepsPerDay * step)
	require.False(t, canSkip(first, f.Set))
	f.blocks(27 * step)
	require.Len(t, f.Set, 8)
	f.blocks(step)
	require.Equal(t, following.Capped(f.Candidates, followingRules.Cap), f.Set)
}

func TestANewcomerIsSeatedOnlyOnceItIsReady(t *testing.T) {
	f := newFollower(set(1, 1, 1, 1))
	f.Candidates = set(1, 1, 1, 1, 100)
	f.blocks(5*step, 4)
	require.Len(t, f.Set, 4)
	f.blocks(step)
	require.Equal(t, handoff.Member{Address: address(4), Power: percent}, f.Set[4])
}

func TestWhoeverMissesHalfOfAStepIsOutForTheNext(t *testing.T) {
	f := newFollower(set(30, 20, 20, 10, 10, 10))
	f.blocks(step/2-1, 1)
	f.blocks(step/2 + 1)
	require.Len(t, f.Set, 6)

	before := f.Set
	f.blocks(step/2, 1)
	f.blocks(step / 2)
	require.False(t, f.Set.Has(address(1)))
	require.EqualValues(t, 25*percent, f.Set[0].Power, "the cap holds at once")
	require.Equal(t, before[1].Power, moved(before, f.Set), "and moves nothing more")
	f.blocks(step - 1)
	require.False(t, f.Set.Has(address(1)))
	f.blocks(2)
	require.True(t, f.Set.Has(address(1)))
}

func TestASmallRemovalMovesLittleWhileSeatsAreAboveTheCap(t *testing.T) {
	f := newFollower(set(1, 1, 1, 1, 1))
	before := set(33*percent, 33*percent, 32*percent, percent, percent)
	f.Set, f.Barred = before, addresses(4)
	f.blocks(1)
	require.EqualValues(t, percent, moved(before, f.Set))
}

func TestTheSlowDoNotWearTheSetAway(t *testing.T) {
	f := newFollower(set(1, 1, 1, 1, 1, 1, 1, 1, 1, 1))
	f.blocks(step/2, 0, 1, 2)
	f.blocks(step/2, 3, 4, 5)
	f.blocks(1)
	require.Len(t, f.Set, 7, "less than a third goes at a time")

	f = newFollower(set(1, 1, 1, 1))
	f.blocks(1)
	f.blocks(step-1, 0)
	require.Len(t, f.Set, 4, "one of the last few has signed a block")
	f.blocks(step, 0)
	require.Len(t, f.Set, 3)
}

func TestLeaversStayWhileTooFewWouldBeLeft(t *testing.T) {
	f := newFollower(set(1, 1, 1, 1))
	first := f.Set
	f.Candidates = set(1, 1, 1, 1, 1)[1:]
	f.blocks(30*step, 4)
	require.Equal(t, first, f.Set)
	f.blocks(25 * step)
	require.Equal(t, following.Capped(f.Candidates, followingRules.Cap), f.Set)
}

func TestNoChangeIsMadeThatLacksALiveQuorum(t *testing.T) {
	f := newFollower(set(1, 1, 1, 1))
	f.Barred = addresses(0)
	f.blocks(step-1, 1)
	require.Len(t, f.Set, 4, "without the double-signer, a third would be absent")
	f.blocks(1, 1)
	require.Equal(t, addresses(2, 3), f.Set.Addresses())

	f = newFollower(set(165, 165, 224, 223, 223))
	first := f.Set
	f.Candidates = set(1, 1, 1, 1, 1)
	f.blocks(step - 1)
	f.blocks(3, 0, 1)
	require.Equal(t, first, f.Set, "a step would take the absent from 33% to 34%")
	f.blocks(1)
	require.EqualValues(t, percent, moved(first, f.Set))
}

func TestAStepIsCountedFromTheEndOfAHold(t *testing.T) {
	f := newFollower(set(1, 1, 1, 1))
	f.Candidates, f.Held = set(1, 1, 1, 1, 1), true
	f.blocks(3 * step)
	f.Held = false
	f.blocks(step - 1)
	require.Len(t, f.Set, 4)
	f.blocks(1)
	require.Len(t, f.Set, 5)
}

func TestAHaltOfThisChainIsNoTimeToReportAForgery(t *testing.T) {
	require.False(t, followingRules.Waited(at(0), handoff.BlockInfo{Height: 1, Time: epoch.Add(time.Hour)}))
	require.False(t, followingRules.Waited(at(0), at(59)))
	require.True(t, followingRules.Waited(at(0), at(60)))
}
