package ibcclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	cmtmath "github.com/cometbft/cometbft/libs/math"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// gapped lacks the headers from one height to another, but for those that the module keeps.
type gapped struct {
	*history
	from, to       int64
	listed, unsent []int64
}

func (g gapped) Landmarks(context.Context) (landmarks []Landmark, _ error) {
	for _, height := range g.listed {
		landmarks = append(landmarks, Landmark{Height: height})
	}
	return landmarks, nil
}

func (g gapped) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	if kept := slices.Contains(g.listed, height) && !slices.Contains(g.unsent, height); g.from <= height && height <= g.to && !kept {
		return nil, fmt.Errorf("height %d is not available, lowest height is %d", height, g.to+1)
	}
	return g.history.LightBlock(ctx, height)
}

// eras has each set sign a hundred blocks, the first from 1 to 100. Its validators are equal.
func eras(sets ...[]int) *history {
	return &history{powers: func(height int64) map[int]int64 {
		powers := map[int]int64{}
		for _, validator := range sets[min(int(height-1)/100, len(sets)-1)] {
			powers[validator] = 1
		}
		return powers
	}}
}

func pathThrough(t *testing.T, source Source, h *history, level cmtmath.Fraction) ([]int64, error) {
	next, _ := h.set(11)
	tip, err := h.LightBlock(t.Context(), 1000)
	require.NoError(t, err)
	path, err := FindPath(t.Context(), source, Trust{10, next, level}, tip, Bisect)
	return heights(path), err
}

func TestAPathGoesRoundPrunedHeights(t *testing.T) {
	a, b, c, d := []int{0, 1, 2}, []int{3}, []int{4}, []int{5}
	for name, test := range map[string]struct {
		source gapped
		want   []int64
	}{
		"three handoffs, all pruned":          {gapped{history: eras(a, b, c, d), to: 900, listed: []int64{100, 200, 300}}, []int64{100, 200, 300}},
		"the headers are above the gap":       {gapped{history: eras(a, a, a, a, a, a, a, a[:2], b), to: 690}, []int64{700, 800}},
		"the headers are below the gap":       {gapped{history: eras(a, a[:2], b), from: 210, to: 900}, []int64{100, 200}},
		"a kept header, and then the node's":  {gapped{history: eras(a, b, b, b, b, b, b, b, c), to: 750, listed: []int64{100}}, []int64{100, 800}},
		"a set returns after a lost handoff":  {gapped{history: eras(a, b, a, c), to: 900, listed: []int64{100, 200, 300}, unsent: []int64{200}}, []int64{300}},
		"a list that is made up does no harm": {gapped{history: eras(a, b), listed: []int64{-5, 11, 12, 50, 99, 400, 5000}}, []int64{100}},
	} {
		got, err := pathThrough(t, test.source, test.source.history, twoThirds)
		require.NoError(t, err, name)
		require.Equal(t, append(test.want, 1000), got, name)
	}
}

func TestAPathThatNeedsAPrunedHeaderSaysSo(t *testing.T) {
	h := eras([]int{0}, []int{1})
	_, err := pathThrough(t, gapped{history: h, to: 900, listed: []int64{100}, unsent: []int64{100}}, h, third)
	require.ErrorIs(t, err, ErrPruned)
	require.ErrorIs(t, err, ErrNoPath)
	require.ErrorContains(t, err, "lowest height is 901")
}

type unreachable struct{ *history }

func (u unreachable) LightBlock(context.Context, int64) (*cmttypes.LightBlock, error) {
	u.fetched++
	return nil, errors.New("connection refused")
}

func TestASearchDoesNotTakeAFailureForAGap(t *testing.T) {
	h := eras([]int{0}, []int{1})
	_, err := pathThrough(t, unreachable{h}, h, third)
	require.ErrorContains(t, err, "connection refused")
	require.NotErrorIs(t, err, ErrNoPath)
	require.Equal(t, 2, h.fetched, "the tip, and one try")
}
