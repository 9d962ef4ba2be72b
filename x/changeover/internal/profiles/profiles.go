// Package profiles keeps what listed and following validators have decided for themselves. It is apart from every plan,
// so that it makes no proposal stale, and none undoes it.
package profiles

import (
	"errors"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// Source is one that lays profiles over its listings, and offers nobody who has resigned.
type Source interface {
	// Listed is what the plan or the listing says of a key that it offers, or may. It reports false if neither says anything.
	Listed(ctx sdk.Context, address handoff.Address) (_ types.Identity, known bool, _ error)
	// Needs says why its terms cannot do without a validator, or is empty.
	Needs(ctx sdk.Context, address handoff.Address) (string, error)
}

// Store has both by the validator's newest key.
type Store struct {
	Profiles     collections.Map[[]byte, types.Profile]
	Resignations collections.Map[[]byte, types.Resignation]
}

// New keeps its state in x/changeover's store, and none in memory.
func New(cdc codec.BinaryCodec, store store.KVStoreService) Store {
	schema := collections.NewSchemaBuilder(store)
	return Store{
		Profiles:     collections.NewMap(schema, collections.NewPrefix(54), "profiles", collections.BytesKey, codec.CollValue[types.Profile](cdc)),
		Resignations: collections.NewMap(schema, collections.NewPrefix(55), "resignations", collections.BytesKey, codec.CollValue[types.Resignation](cdc)),
	}
}

// Overlay lays each profile over its validator's listing.
func (s Store) Overlay(ctx sdk.Context, who types.Identities) error {
	return s.Profiles.Walk(ctx, nil, func(address []byte, profile types.Profile) (stop bool, _ error) {
		if listed, known := who[types.AddressOf(address)]; known {
			who[types.AddressOf(address)] = profile.Over(listed)
		}
		return false, nil
	})
}

// All has every resignation, whether it is accepted or waits.
func (s Store) All(ctx sdk.Context) (map[handoff.Address]types.Resignation, error) {
	all := map[handoff.Address]types.Resignation{}
	return all, s.Resignations.Walk(ctx, nil, func(address []byte, resignation types.Resignation) (stop bool, _ error) {
		all[types.AddressOf(address)] = resignation
		return false, nil
	})
}

// Resigned lists the keys whose resignations are accepted.
func (s Store) Resigned(ctx sdk.Context) (handoff.AddressSet, error) {
	all, err := s.All(ctx)
	resigned := handoff.AddressSet{}
	for address, resignation := range all {
		if resignation.Time != nil {
			resigned[address] = true
		}
	}
	return resigned, err
}

// Move gives a validator's records to its new key.
func (s Store) Move(ctx sdk.Context, old, next handoff.Address) error {
	return errors.Join(move(ctx, s.Profiles, old, next, func(p *types.Profile) { p.Address = next[:] }),
		move(ctx, s.Resignations, old, next, func(r *types.Resignation) { r.Address = next[:] }))
}

func move[V any](ctx sdk.Context, records collections.Map[[]byte, V], old, next handoff.Address, readdress func(*V)) error {
	record, err := records.Get(ctx, old[:])
	if errors.Is(err, collections.ErrNotFound) {
		return records.Remove(ctx, next[:]) // of its time under another source
	}
	readdress(&record)
	return errors.Join(err, records.Remove(ctx, old[:]), records.Set(ctx, next[:], record))
}

// Export lists both, by address.
func (s Store) Export(ctx sdk.Context) ([]types.Profile, []types.Resignation, error) {
	profiles, profilesErr := stored.Values(ctx, s.Profiles)
	resignations, err := stored.Values(ctx, s.Resignations)
	return profiles, resignations, errors.Join(profilesErr, err)
}

// Import is the inverse of [Store.Export].
func (s Store) Import(ctx sdk.Context, profiles []types.Profile, resignations []types.Resignation) (err error) {
	for _, profile := range profiles {
		err = errors.Join(err, s.Profiles.Set(ctx, profile.Address, profile))
	}
	for _, resignation := range resignations {
		err = errors.Join(err, s.Resignations.Set(ctx, resignation.Address, resignation))
	}
	return err
}
