package changeover_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestAStepWaitsForARenewalThatComesAfterAShortDelay(t *testing.T) {
	for name, grown := range map[string][]string{"the set counts": {"d"}, "the set is refused meanwhile": {"d", "e"}} {
		t.Run(name, func(t *testing.T) {
			f := followingFounders(t)
			f.bonded["hub/b"] = 10
			f.do(f.setProof())
			f.blocks(followDelay)
			for _, name := range grown {
				f.bonded["hub/"+name] = 100
			}
			f.do(f.setProof())
			f.blocks(followDelay + 3)
			before := f.seat("b")
			f.blocks(followStep)
			require.ElementsMatch(t, grown, f.proveOutdated())
			f.blocks(followStep)
			require.Equal(t, before, f.seat("b"))
			f.blocks(followStep)
			require.Less(t, f.seat("b"), before)
		})
	}
}

func TestASwapWaitsForARenewalThatComesAfterAShortDelay(t *testing.T) {
	f := planToFollow(t)
	f.optIn(founders...)
	f.blocks(followDelay)
	f.bonded["hub/d"] = 100
	f.do(f.setProof())
	f.blocks(followDelay)
	f.run(founders...)
	f.blocks(followDelay)
	require.Equal(t, []string{"d"}, f.proveOutdated())
	f.until(types.PhaseSwitched)
	f.requireSeats(powers{"a": 25, "b": 21, "c": 21, "d": 21, "e": 10})
}

func TestSetsThatAlwaysOutgrowAStakeStopNeitherTheSwapNorTheSteps(t *testing.T) {
	f := planToFollow(t)
	f.optIn(founders...)
	f.blocks(followDelay)
	outgrow := func(times int) {
		for range times {
			f.bonded["hub/d"] += 10
			f.do(f.setProof())
			f.blocks(followDelay)
		}
	}
	outgrow(1)
	f.run(founders...)
	outgrow(8)
	require.Equal(t, types.PhaseSwitched, f.status().Changeover.Phase)
	before := f.seat("b")
	f.bonded["hub/b"] = 10
	outgrow(6)
	require.Less(t, f.seat("b"), before)
}

func TestASetDoesNotCountWithOnlyTheFirstRenewals(t *testing.T) {
	f := followingFounders(t)
	f.outlastUnbonding()
	set := f.setProof()
	f.do(set)
	f.blocks(followDelay + 1)
	for _, optIn := range f.followed()[0].OptIns {
		f.do(f.recordProof(optIn.Listing.Name, &optIn.Listing))
		f.blocks(3)
	}
	for range followDelay {
		f.block()
		require.EqualValues(t, 800, f.followed()[0].SeatedPower)
		f.requireSeats(founded)
	}
	require.Equal(t, set.Height, f.followed()[0].Provider.Set.Height)
}

func TestAnOperatorCannotKeepASetRefusedByRenewingOverAndOver(t *testing.T) {
	f := followingFounders(t)
	f.outlastUnbonding()
	set := f.setProof()
	f.do(set)
	f.optIn("a", "b", "c", "e")
	for i := range 2*followDelay + 2 {
		f.do(f.tagged("d", f.listing("d", "d", func(l *types.Listing) { l.Name = strconv.Itoa(i) })))
		f.block()
	}
	require.Equal(t, set.Height, f.followed()[0].Provider.Set.Height)
}
