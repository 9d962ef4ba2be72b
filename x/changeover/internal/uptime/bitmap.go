package uptime

import (
	"context"
	"errors"
	"math/bits"

	"cosmossdk.io/collections"

	"example.org/changeover/x/changeover/types"
)

// bitmaps have a bit for each place in each validator's window, which is set for a miss. A page with none set is not stored.
type bitmaps struct {
	collections.Map[collections.Pair[[]byte, int64], types.MissedPage]
}

// fill sets or clears the places from first up to end, and returns by how much that changes the number of misses.
func (b bitmaps) fill(ctx context.Context, validator []byte, first, end int64, missed bool) (change int64, _ error) {
	for first < end {
		key := collections.Join(validator, first/types.PageHeights)
		from := first % types.PageHeights
		length := min(types.PageHeights-from, end-first)
		first += length

		page, err := b.Get(ctx, key)
		if errors.Is(err, collections.ErrNotFound) {
			page = types.MissedPage{Address: validator, Number: key.K2(), Bits: make([]byte, types.PageHeights/8)}
		} else if err != nil {
			return 0, err
		}
		before := missesIn(page)
		if before == 0 && !missed {
			continue
		}
		for place := from; place < from+length; place++ {
			if bit := byte(1) << (place % 8); missed {
				page.Bits[place/8] |= bit
			} else {
				page.Bits[place/8] &^= bit
			}
		}
		after := missesIn(page)
		if after == 0 {
			err = b.Remove(ctx, key)
		} else if after != before {
			err = b.Set(ctx, key, page)
		}
		if err != nil {
			return 0, err
		}
		change += after - before
	}
	return change, nil
}

// trim clears every place from end on, and returns the number of misses that are left.
func (b bitmaps) trim(ctx context.Context, validator []byte, end int64) (left int64, _ error) {
	stored, err := b.Iterate(ctx, collections.NewPrefixedPairRange[[]byte, int64](validator))
	if err != nil {
		return 0, err
	}
	pages, err := stored.Values()
	for _, page := range pages {
		first := page.Number * types.PageHeights
		change, failure := b.fill(ctx, validator, max(first, end), first+types.PageHeights, false)
		left, err = left+missesIn(page)+change, errors.Join(err, failure)
	}
	return left, err
}

func missesIn(page types.MissedPage) (misses int64) {
	for _, eight := range page.Bits {
		misses += int64(bits.OnesCount8(eight))
	}
	return misses
}
