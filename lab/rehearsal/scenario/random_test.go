package scenario

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRandomScenariosAreValidRepeatableAndVaried(t *testing.T) {
	verbs, events, picks := map[Verb]bool{}, map[Event]bool{}, map[Pick]bool{}
	groups, apps, rescues := map[Group]bool{}, map[App]bool{}, map[bool]bool{}
	epochs, inflations, fixed := map[int64]bool{}, map[float64]bool{}, map[float64]bool{}
	for i := range int64(1500) {
		seed := i/3 + []int64{0, lastPlainSeed + 1, lastSeedWithoutFollow + 1}[i%3]
		text := Random(seed)
		require.Equal(t, text, Random(seed))
		s, err := Parse(text)
		require.NoError(t, err, text)
		require.NotEmpty(t, s.Faults, text)
		epochs[s.Hub.Epoch], inflations[s.Chain.Inflation], fixed[s.Load.Fixed] = true, true, true
		apps[s.Chain.App] = true
		rescues[s.Couriers.Rescue] = true
		for _, f := range s.Faults {
			verbs[f.Do], events[f.At.Event], picks[f.Who.Pick], groups[f.Who.Group] = true, true, true, true
		}
	}
	require.Equal(t, []int{3, 3, 3}, []int{len(epochs), len(inflations), len(fixed)})
	require.ElementsMatch(t, Verbs, slices.Collect(maps.Keys(verbs)))
	require.True(t, apps[Larkspur] && apps[Wasm])
	require.Len(t, rescues, 2)
	require.True(t, groups[Sentries] && groups[Strangers])
	require.ElementsMatch(t, []Event{Start, Planned, Syncing, Ready, Handoff}, slices.Collect(maps.Keys(events)))
	require.Subset(t, slices.Collect(maps.Keys(picks)), []Pick{All, Drawn, Share, Top, Rank, Proposer})
}

func TestTheRecordedSeedsAreAsTheyWere(t *testing.T) {
	all := sha256.New()
	for seed := range int64(lastSeedWithoutRoute) {
		all.Write([]byte(Random(seed + 1)))
	}
	require.Equal(t, "141984c6222a05a0bd1da4a0026d0eb12f91d147becd9b7ca343efd5b605ee58", hex.EncodeToString(all.Sum(nil)))
}

func TestLaterSeedsHandOverFromEverySourceToEvery(t *testing.T) {
	requirePairsOfSources(t, lastSeedWithoutRoute, 9)
	requirePairsOfSources(t, lastSeedWithoutFollow, 16)
}

func requirePairsOfSources(t *testing.T, above int64, want int) {
	pairs, legs := map[[2]Source]bool{}, map[int]bool{}
	for seed := range int64(200) {
		s, err := Parse(Random(above + 1 + seed))
		require.NoError(t, err)
		from := FromStaking
		for _, to := range s.Plan.Route {
			pairs[[2]Source{from, to}], from = true, to
		}
		for _, f := range s.Faults {
			legs[f.Leg] = true
		}
	}
	require.Len(t, pairs, want)
	require.Len(t, legs, 3)
}

func TestSeedsUpToAMillionAreAsTheyWere(t *testing.T) {
	all := sha256.New()
	for _, first := range []int64{-100, 880_000, lastPlainSeed - 999} {
		for seed := range int64(1000) {
			all.Write([]byte(Random(first + seed)))
		}
	}
	require.Equal(t, "b2afcc5edb79dfffc4906122c3493089d694fc820c443cc29a42ca2837fa5fd6", hex.EncodeToString(all.Sum(nil)))
}
