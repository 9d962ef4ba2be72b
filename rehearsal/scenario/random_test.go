package scenario

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRandomScenariosAreValidRepeatableAndVaried(t *testing.T) {
	verbs, events, picks := map[Verb]bool{}, map[Event]bool{}, map[Pick]bool{}
	for seed := range int64(500) {
		text := Random(seed)
		require.Equal(t, text, Random(seed))
		s, err := Parse(text)
		require.NoError(t, err, text)
		require.NotEmpty(t, s.Faults, text)
		for _, f := range s.Faults {
			verbs[f.Do], events[f.At.Event], picks[f.Who.Pick] = true, true, true
		}
	}
	require.ElementsMatch(t, Verbs, slices.Collect(maps.Keys(verbs)))
	require.ElementsMatch(t, []Event{Start, Planned, Syncing, Ready, Handoff}, slices.Collect(maps.Keys(events)))
	require.Subset(t, slices.Collect(maps.Keys(picks)), []Pick{All, Drawn, Share, Top, Rank, Proposer})
}
