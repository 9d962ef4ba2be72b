// Package uptime records which commits each key has missed.
//
// It is told of a run of misses when that has ended. So a validator that signs costs no write, and nor does one that stays away.
package uptime

import (
	"context"
	"errors"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	"github.com/cosmos/cosmos-sdk/codec"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

const (
	// A key's pages form a ring, so nothing needs pruning.
	ringPages = 512
	// Kept is how many heights back misses are known one by one.
	Kept = ringPages * types.PageHeights
)

// Records are in x/changeover's store.
type Records struct {
	records collections.Map[[]byte, types.SignerRecord]
	pages   collections.Map[collections.Pair[[]byte, int64], types.MissedPage]
}

// New reads nothing.
func New(cdc codec.BinaryCodec, store store.KVStoreService) Records {
	schema := collections.NewSchemaBuilder(store)
	return Records{
		records: collections.NewMap(schema, collections.NewPrefix(44), "signer_records", collections.BytesKey, codec.CollValue[types.SignerRecord](cdc)),
		pages: collections.NewMap(schema, collections.NewPrefix(45), "missed_pages",
			collections.PairKeyCodec(collections.BytesKey, collections.Int64Key), codec.CollValue[types.MissedPage](cdc)),
	}
}

// Of is empty for a key of which nothing is known.
func (r Records) Of(ctx context.Context, address handoff.Address) (types.SignerRecord, error) {
	record, err := r.records.Get(ctx, address[:])
	if errors.Is(err, collections.ErrNotFound) {
		return types.SignerRecord{Address: address[:]}, nil
	}
	return record, err
}

// Seat records the first height that a key is to sign.
func (r Records) Seat(ctx context.Context, address handoff.Address, height int64) error {
	record, err := r.Of(ctx, address)
	if err != nil {
		return err
	}
	record.SeatedSince = height
	return r.records.Set(ctx, address[:], record)
}

// Miss records a run of heights, which is later than any before.
func (r Records) Miss(ctx context.Context, address handoff.Address, first, last int64) error {
	record, err := r.Of(ctx, address)
	if err != nil || last < first {
		return err
	}
	record.Missed += last - first + 1
	for height := max(first, last-Kept+1, 0); height <= last; height++ {
		if number := height / types.PageHeights; number != record.Latest.Number || len(record.Latest.Bits) == 0 {
			if err := r.file(ctx, record.Latest); err != nil {
				return err
			}
			record.Latest = types.MissedPage{Address: address[:], Number: number, Bits: make([]byte, types.PageHeights/8)}
		}
		record.Latest.Bits[height%types.PageHeights/8] |= 1 << (height % 8)
	}
	return r.records.Set(ctx, address[:], record)
}

func (r Records) file(ctx context.Context, page types.MissedPage) error {
	if len(page.Bits) == 0 {
		return nil
	}
	return r.pages.Set(ctx, collections.Join(page.Address, page.Number%ringPages), page)
}

// Count says how many of a run of heights are on record as missed.
func (r Records) Count(ctx context.Context, record types.SignerRecord, first, last int64) (missed int64, err error) {
	if len(record.Latest.Bits) == 0 {
		return 0, nil
	}
	first = max(first, last-Kept+1, 0)
	for number := first / types.PageHeights; number <= record.Latest.Number; number++ {
		page := record.Latest
		if number != page.Number {
			if page, err = r.pages.Get(ctx, collections.Join(record.Address, number%ringPages)); err != nil && !errors.Is(err, collections.ErrNotFound) {
				return 0, err
			}
		}
		if page.Number != number || len(page.Bits) == 0 {
			continue
		}
		for height := max(first, number*types.PageHeights); height <= last && height/types.PageHeights == number; height++ {
			missed += int64(page.Bits[height%types.PageHeights/8] >> (height % 8) & 1)
		}
	}
	return missed, nil
}

// Export adds the records to a genesis state.
func (r Records) Export(ctx context.Context, genesis *types.GenesisState) error {
	return errors.Join(
		r.records.Walk(ctx, nil, func(_ []byte, record types.SignerRecord) (stop bool, _ error) {
			genesis.Signers = append(genesis.Signers, record)
			return false, nil
		}),
		r.pages.Walk(ctx, nil, func(_ collections.Pair[[]byte, int64], page types.MissedPage) (stop bool, _ error) {
			genesis.MissedPages = append(genesis.MissedPages, page)
			return false, nil
		}))
}

// Import is the inverse of [Records.Export]. A chain that counts its heights from one again keeps only the totals.
func (r Records) Import(ctx context.Context, genesis types.GenesisState, fromOne bool) (err error) {
	for _, record := range genesis.Signers {
		if fromOne {
			record = types.SignerRecord{Address: record.Address, Missed: record.Missed}
		}
		err = errors.Join(err, r.records.Set(ctx, record.Address, record))
	}
	if fromOne {
		return err
	}
	for _, page := range genesis.MissedPages {
		err = errors.Join(err, r.file(ctx, page))
	}
	return err
}
