// Package records is Larkspur's own business: payments that leave a record,
// which later transactions can read and amend. Records are the bulk of its state.
package records

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"

	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/larkspur/x/records/types"
)

// Bank is what the module needs of x/bank.
type Bank interface {
	BlockedAddr(sdk.AccAddress) bool
	IsSendEnabledCoins(context.Context, ...sdk.Coin) error
	SendCoins(ctx context.Context, from, to sdk.AccAddress, amount sdk.Coins) error
}

var countKey, recordsPrefix = collections.NewPrefix(0), collections.NewPrefix(1)

// Key returns the key of a record in the module's store.
func Key(id uint64) []byte { return binary.BigEndian.AppendUint64(slices.Clip(recordsPrefix), id) }

// Keeper holds the records, numbered from 0.
type Keeper struct {
	bank    Bank
	count   collections.Sequence
	records collections.Map[uint64, types.Record]
}

// NewKeeper returns a keeper on the module's store.
func NewKeeper(cdc codec.BinaryCodec, service store.KVStoreService, bank Bank) Keeper {
	schema := collections.NewSchemaBuilder(service)
	return Keeper{
		bank:  bank,
		count: collections.NewSequence(schema, countKey, "count"),
		records: collections.NewMap(schema, recordsPrefix, "records",
			collections.Uint64Key, codec.CollValue[types.Record](cdc)),
	}
}

// Append stores a record under the next id, and returns that id.
func (k Keeper) Append(ctx context.Context, record types.Record) (uint64, error) {
	id, err := k.count.Next(ctx)
	if err != nil {
		return 0, err
	}
	record.Id = id
	return id, k.records.Set(ctx, id, record)
}

// Reserve sets ids aside for records that the caller writes itself, and returns the first.
func (k Keeper) Reserve(ctx context.Context, count uint64) (uint64, error) {
	first, err := k.count.Peek(ctx)
	if err != nil {
		return 0, err
	}
	return first, k.count.Set(ctx, first+count)
}

func (k Keeper) get(ctx context.Context, id uint64) (types.Record, error) {
	record, err := k.records.Get(ctx, id)
	if errors.Is(err, collections.ErrNotFound) {
		return record, types.ErrNoRecord.Wrapf("id %d", id)
	}
	return record, err
}
