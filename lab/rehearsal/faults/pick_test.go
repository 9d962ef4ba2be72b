package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/changeover/lab/rehearsal/scenario"
)

// fieldOf names its candidates a, b, c...
func fieldOf(powers ...int64) field {
	var from field
	for i, power := range powers {
		from.candidates = append(from.candidates, candidate{name: string(rune('a' + i)), power: power})
		from.total += power
	}
	return from
}

func picked(t require.TestingT, do scenario.Verb, who string, from field, seed uint64) []string {
	selector, err := scenario.ParseSelector("old:" + who)
	require.NoError(t, err)
	names, err := pick(scenario.Fault{Do: do, Who: selector}, from, rand.New(rand.NewPCG(seed, 0)))
	require.NoError(t, err)
	return names
}

func powerNamed(from field, names []string) int64 {
	return powerOf(slices.DeleteFunc(slices.Clone(from.candidates), func(c candidate) bool { return !slices.Contains(names, c.name) }))
}

func TestSelectorsThatLeaveNothingToChance(t *testing.T) {
	from := fieldOf(10, 40, 30, 20, 0)
	from.proposer = "d"
	for who, want := range map[string][]string{
		"all":       {"b", "c", "d", "a", "e"},
		"top:2":     {"b", "c"},
		"rank:2..4": {"c", "d", "a"},
		"proposer":  {"d"},
		"29%":       {"d"},
		"95%":       {"b", "c", "d"},
		"9%":        {},
		"4":         {"b", "c", "d", "a"},
	} {
		require.Equal(t, want, picked(t, scenario.Kill, who, from, 1), who)
	}
}

func TestASelectorThatAsksForMoreThanThereAreFails(t *testing.T) {
	for who, from := range map[string]field{"3": fieldOf(1, 1), "top:3": fieldOf(1, 1), "rank:1..3": fieldOf(1, 1), "all": {}} {
		selector, err := scenario.ParseSelector("old:" + who)
		require.NoError(t, err)
		_, err = pick(scenario.Fault{Who: selector}, from, rand.New(rand.NewPCG(1, 0)))
		require.Error(t, err, who)
	}
}

func TestAShareIsOfCountWhereThereIsNoPower(t *testing.T) {
	require.Len(t, picked(t, scenario.Kill, "30%", fieldOf(make([]int64, 10)...), 1), 3)
	require.Len(t, picked(t, scenario.Kill, "39%", fieldOf(make([]int64, 10)...), 1), 3)
}

func TestAShareIsTheNearestWithoutGoingOver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		powers := rapid.SliceOfN(rapid.Int64Range(1, 5000), 1, 10).Draw(t, "powers")
		percent := rapid.Int64Range(1, 100).Draw(t, "percent")
		from := fieldOf(powers...)
		var best int64
		for members := range 1 << len(powers) {
			var sum int64
			for i, power := range powers {
				sum += power * int64(members>>i&1)
			}
			if 100*sum <= percent*from.total {
				best = max(best, sum)
			}
		}
		require.Equal(t, best, powerNamed(from, picked(t, scenario.Kill, fmt.Sprint(percent, "%"), from, rapid.Uint64().Draw(t, "seed"))))
	})
}

func TestAShareOfHugePowersIsNearAndNotOver(t *testing.T) {
	var powers []int64
	for i := range int64(180) {
		powers = append(powers, 1e15/(i+1))
	}
	from := fieldOf(powers...)
	got := float64(powerNamed(from, picked(t, scenario.Kill, "33%", from, 1))) / float64(from.total)
	require.LessOrEqual(t, got, 0.33)
	require.Greater(t, got, 0.3299)
}

func TestADrawAvoidsThoseHeldWhileThereAreOthers(t *testing.T) {
	from := fieldOf(1, 1, 1, 1)
	from.candidates[0].held, from.candidates[2].held = true, true
	seen := map[string]bool{}
	for seed := range uint64(30) {
		require.Equal(t, []string{"b", "d"}, picked(t, scenario.Leave, "2", from, seed))
		require.Equal(t, []string{"b", "d"}, picked(t, scenario.Leave, "50%", from, seed))
		require.Subset(t, picked(t, scenario.Leave, "3", from, seed), []string{"b", "d"})
		require.Equal(t, picked(t, scenario.Leave, "1", from, seed), picked(t, scenario.Leave, "1", from, seed))
		seen[picked(t, scenario.Leave, "1", from, seed)[0]] = true
	}
	require.Len(t, seen, 2, "the seed should matter")
}

func TestDamageToDisksStaysUnderAThirdWhereItCan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from := fieldOf(rapid.SliceOfN(rapid.Int64Range(1, 100), 1, 12).Draw(t, "powers")...)
		n := rapid.IntRange(1, len(from.candidates)).Draw(t, "n")
		names := picked(t, scenario.Wipe, fmt.Sprint(n), from, rapid.Uint64().Draw(t, "seed"))
		require.Len(t, names, n)
		require.Equal(t, 3*powerOf(smallest(from.candidates, n)) < from.total, 3*powerNamed(from, names) < from.total)
	})
}
