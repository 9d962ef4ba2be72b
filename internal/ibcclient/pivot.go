package ibcclient

import (
	"context"
	"fmt"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"
)

// mostLandmarks is how many are tried for one hop, since a list can be made up.
const mostLandmarks = 32

// pivotSearch finds the blocks in between for one path.
type pivotSearch struct {
	source    Source
	landmarks []int64                        // in order
	fetched   map[int64]*cmttypes.LightBlock // nil for a landmark that the source could not give
}

// farthest gives a block below the unreachable one that the client would accept.
func (s *pivotSearch) farthest(ctx context.Context, from Trust, unreachable int64) (*cmttypes.LightBlock, error) {
	if block := s.farthestLandmark(ctx, from, unreachable); block != nil {
		return block, nil
	}
	// A node that prunes has the heights above a gap, and one that has stopped has those below.
	best, gap, err := s.bisect(ctx, from, unreachable, true)
	if best == nil && gap != nil && err == nil {
		best, gap, err = s.bisect(ctx, from, unreachable, false)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("bisecting from height %d: %w", from.Height, err)
	case best != nil:
		return best, nil
	case gap != nil:
		return nil, fmt.Errorf("%w: from height %d to %d: %w", ErrPruned, from.Height, unreachable, gap)
	}
	return nil, fmt.Errorf("%w: no block follows from height %d", ErrNoPath, from.Height)
}

// farthestLandmark begins with the last, since a set that has handed over may return. It fails silently: bisection needs no list.
func (s *pivotSearch) farthestLandmark(ctx context.Context, from Trust, unreachable int64) *cmttypes.LightBlock {
	if s.fetched == nil {
		s.fetched = map[int64]*cmttypes.LightBlock{}
		listed, _ := s.source.Landmarks(ctx)
		for _, landmark := range listed {
			s.landmarks = append(s.landmarks, landmark.Height)
		}
	}
	first, _ := slices.BinarySearch(s.landmarks, from.Height+1)
	end, _ := slices.BinarySearch(s.landmarks, max(unreachable, from.Height+1))
	for _, height := range slices.Backward(s.landmarks[first:min(end, first+mostLandmarks)]) {
		block, tried := s.fetched[height]
		if !tried {
			block, _ = s.source.LightBlock(ctx, height)
			s.fetched[height] = block
		}
		if block != nil && from.Reaches(block) {
			return block
		}
	}
	return nil
}

// bisect looks for a block that can be reached while the one after it cannot. It goes on above or below a height
// that the source lacks, and gap is what the source said of the last such.
func (s *pivotSearch) bisect(ctx context.Context, from Trust, high int64, aboveGaps bool) (best *cmttypes.LightBlock, gap, _ error) {
	for low := from.Height; high-low > 1; {
		middle := low + (high-low)/2
		block, err := s.source.LightBlock(ctx, middle)
		missing := LacksHeight(err)
		if missing {
			gap = err
		}
		switch {
		case err != nil && !missing:
			return nil, nil, err
		case missing && aboveGaps:
			low = middle
		case !missing && from.Reaches(block):
			best, low = block, middle
		default:
			high = middle
		}
	}
	return best, gap, nil
}
