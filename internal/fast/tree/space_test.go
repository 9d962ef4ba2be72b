package tree

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Old records are amended at random, and each time their chunk comes out a little too long for the gap that another has left.
func TestGrowingChunksDoNotFragmentTheFile(t *testing.T) {
	t.Parallel()
	random, s := newRandom(1), &space{}
	chunks := make([]extent, 2000)
	for i := range chunks {
		chunks[i] = s.take(17_000 + random.Int64N(100))
	}
	for range 500 {
		for range 10 {
			i := random.IntN(len(chunks))
			chunks[i] = s.take(int64(chunks[i].length) + 50)
		}
		var alive []stretch
		for _, e := range chunks {
			alive = e.appendTo(alive)
		}
		s = spaceAround(alive)
		require.True(t, slices.IsSortedFunc(alive, byOffset))
		for i := 1; i < len(alive); i++ {
			if alive[i-1].end() > alive[i].offset {
				t.Fatalf("%v overlaps %v", alive[i-1], alive[i])
			}
		}
	}
	require.Less(t, s.freeBytes, s.end/25)
}

func TestStretchesAreSortedByOffsetsOfAnyLength(t *testing.T) {
	t.Parallel()
	random := newRandom(1)
	for bits := range 63 {
		all := make([]stretch, 10*bits)
		for i := range all {
			all[i] = stretch{random.Int64N(1 << bits), int64(i)}
		}
		want := slices.SortedStableFunc(slices.Values(all), byOffset)
		sortByOffset(all)
		require.True(t, slices.Equal(want, all), bits)
	}
}
