package uptime

import (
	"errors"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// Up to version 3, a key had a bit for each height that it missed. The page of its latest miss was in its record, and the rest formed a ring.
const ringPages = 512

// Rebuild makes the info of a seated key from such bits, and from a silence that lasts, up to the commit of a height.
// The key has signed since seatedSince or, if an amendment has renewed that, at least since its first miss in the window.
func (n *Infos) Rebuild(ctx sdk.Context, records Records, address handoff.Address, seatedSince, through int64, silences Silences) error {
	info, found, err := n.stored(ctx, address)
	if err != nil || found {
		return err
	}
	window, err := n.slashing.SignedBlocksWindow(ctx)
	if err != nil {
		return err
	}
	misses, err := records.missedHeights(ctx, address, max(through-window+1, 1), through)
	if err != nil {
		return err
	}
	first := max(seatedSince, 1)
	if len(misses) > 0 {
		first = min(first, misses[0])
	}
	if silence, silent := silences[address]; silent {
		first = min(first, silence.Height-1)
	}
	info = types.SigningInfo{
		Validator: info.Validator, Address: address[:], Voter: address[:], JailedUntil: neverJailed,
		StartHeight: max(first-1-sdk.ValidatorUpdateDelay, 0), CountedThrough: first - 1,
	}
	for _, height := range misses {
		err = errors.Join(err, n.countRun(ctx, &info, height-1, false, window), n.countRun(ctx, &info, height, true, window))
	}
	err = errors.Join(err, n.catchUp(ctx, &info, past{types.CountedCommit{Window: window}, through, silences}))
	info.Voter = nil // the next commit starts its count again
	return errors.Join(err, n.infos.Set(ctx, info.Validator, info))
}

// RebuildConvicted tombstones a validator that an earlier version struck off, under its newest key.
func (n *Infos) RebuildConvicted(ctx sdk.Context, newest handoff.Address) error {
	if n.slashing.IsTombstoned(ctx, newest[:]) {
		return nil
	}
	return n.update(ctx, newest, past{}, tombstone)
}

func (r Records) missedHeights(ctx sdk.Context, address handoff.Address, first, last int64) (heights []int64, _ error) {
	record, err := r.Of(ctx, address)
	if err != nil || len(record.Latest.Bits) == 0 {
		return nil, err
	}
	for number := max(first/types.PageHeights, record.Latest.Number-ringPages); number <= record.Latest.Number; number++ {
		page := record.Latest
		if number != page.Number {
			if page, err = r.pages.Get(ctx, collections.Join(record.Address, number%ringPages)); err != nil && !errors.Is(err, collections.ErrNotFound) {
				return nil, err
			}
		}
		for place := range int64(8 * len(page.Bits)) {
			height := page.Number*types.PageHeights + place
			if missed := page.Bits[place/8]>>(place%8)&1 == 1; missed && page.Number == number && height >= first && height <= last {
				heights = append(heights, height)
			}
		}
	}
	return heights, nil
}

// DropPages removes the bits, once the infos have been rebuilt from them. The totals stay.
func (r Records) DropPages(ctx sdk.Context) error {
	stored, err := r.records.Iterate(ctx, nil)
	if err != nil {
		return err
	}
	records, err := stored.Values()
	for _, record := range records {
		if len(record.Latest.Bits) > 0 {
			record.Latest = types.MissedPage{}
			err = errors.Join(err, r.records.Set(ctx, record.Address, record))
		}
	}
	return errors.Join(err, r.pages.Clear(ctx, nil))
}
