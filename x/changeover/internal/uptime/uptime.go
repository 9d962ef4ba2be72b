// Package uptime counts the commits that validators miss: in all for each key, and as x/slashing would for those whose votes it does not see.
//
// Both learn of a run of misses when that has ended. So a validator that signs costs no write, and nor does one that stays away.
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

// Records have each key's totals, in x/changeover's store.
type Records struct {
	records collections.Map[[]byte, types.SignerRecord]
	pages   collections.Map[collections.Pair[[]byte, int64], types.MissedPage] // empty from version 4 on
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
	return r.records.Set(ctx, address[:], record)
}

// Export adds the records to a genesis state.
func (r Records) Export(ctx context.Context, genesis *types.GenesisState) error {
	return r.records.Walk(ctx, nil, func(_ []byte, record types.SignerRecord) (stop bool, _ error) {
		genesis.Signers = append(genesis.Signers, record)
		return false, nil
	})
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
		err = errors.Join(err, r.pages.Set(ctx, collections.Join(page.Address, page.Number%ringPages), page))
	}
	return err
}
