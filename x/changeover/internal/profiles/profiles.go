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

// Store has both by the validator's newest key. They stay for good, and a followed chain's operator can add more, so no block reads them all.
type Store struct {
	Profiles     collections.Map[[]byte, types.Profile]
	resignations collections.Map[[]byte, types.Resignation]
	waiting      collections.KeySet[[]byte] // among the resignations
}

// New keeps its state in x/changeover's store, and none in memory.
func New(cdc codec.BinaryCodec, store store.KVStoreService) Store {
	schema := collections.NewSchemaBuilder(store)
	return Store{
		Profiles:     collections.NewMap(schema, collections.NewPrefix(54), "profiles", collections.BytesKey, codec.CollValue[types.Profile](cdc)),
		waiting:      collections.NewKeySet(schema, collections.NewPrefix(111), "waiting_resignations", collections.BytesKey),
		resignations: collections.NewMap(schema, collections.NewPrefix(55), "resignations", collections.BytesKey, codec.CollValue[types.Resignation](cdc)),
	}
}

// Overlay lays each profile over its validator's listing.
func (s Store) Overlay(ctx sdk.Context, who types.Identities) error {
	keys, found := make(handoff.AddressSet, len(who)), map[handoff.Address]types.Profile{}
	for key := range who {
		keys[key] = true
	}
	err := stored.Among(ctx, s.Profiles, keys, func(key handoff.Address, profile types.Profile) { found[key] = profile })
	for key, profile := range found {
		who[key] = profile.Over(who[key])
	}
	return err
}

// ResignationsOf has those of some keys, whether they are accepted or wait.
func (s Store) ResignationsOf(ctx sdk.Context, keys handoff.AddressSet) (map[handoff.Address]types.Resignation, error) {
	found := map[handoff.Address]types.Resignation{}
	return found, stored.Among(ctx, s.resignations, keys, func(key handoff.Address, resignation types.Resignation) { found[key] = resignation })
}

// Resigned picks the keys whose resignations are accepted.
func (s Store) Resigned(ctx sdk.Context, keys handoff.AddressSet) (handoff.AddressSet, error) {
	found, err := s.ResignationsOf(ctx, keys)
	resigned := handoff.AddressSet{}
	for address, resignation := range found {
		if resignation.Time != nil {
			resigned[address] = true
		}
	}
	return resigned, err
}

// Waiting lists the resignations that are not yet accepted.
func (s Store) Waiting(ctx sdk.Context) (waiting []types.Resignation, _ error) {
	err := s.waiting.Walk(ctx, nil, func(address []byte) (stop bool, _ error) {
		resignation, err := s.resignations.Get(ctx, address)
		waiting = append(waiting, resignation)
		return false, err
	})
	return waiting, err
}

// Resign stores a resignation.
func (s Store) Resign(ctx sdk.Context, resignation types.Resignation) error {
	index := s.waiting.Set
	if resignation.Time != nil {
		index = s.waiting.Remove
	}
	return errors.Join(s.resignations.Set(ctx, resignation.Address, resignation), index(ctx, resignation.Address))
}

// IndexWaiting is the step to version 5.
func (s Store) IndexWaiting(ctx sdk.Context) error {
	all, err := stored.Values(ctx, s.resignations)
	return errors.Join(err, s.Import(ctx, nil, all))
}

// Move gives a validator's records to its new key, in place of any of that key's time under another source.
func (s Store) Move(ctx sdk.Context, old, next handoff.Address) error {
	profile, profileErr := stored.OrNil(s.Profiles.Get(ctx, old[:]))
	resignation, err := stored.OrNil(s.resignations.Get(ctx, old[:]))
	for _, key := range [][]byte{old[:], next[:]} {
		err = errors.Join(err, s.Profiles.Remove(ctx, key), s.resignations.Remove(ctx, key), s.waiting.Remove(ctx, key))
	}
	if profile != nil {
		profile.Address = next[:]
		err = errors.Join(err, s.Profiles.Set(ctx, next[:], *profile))
	}
	if resignation != nil {
		resignation.Address = next[:]
		err = errors.Join(err, s.Resign(ctx, *resignation))
	}
	return errors.Join(profileErr, err)
}

// Export lists both, by address.
func (s Store) Export(ctx sdk.Context) ([]types.Profile, []types.Resignation, error) {
	profiles, profilesErr := stored.Values(ctx, s.Profiles)
	resignations, err := stored.Values(ctx, s.resignations)
	return profiles, resignations, errors.Join(profilesErr, err)
}

// Import is the inverse of [Store.Export].
func (s Store) Import(ctx sdk.Context, profiles []types.Profile, resignations []types.Resignation) (err error) {
	for _, profile := range profiles {
		err = errors.Join(err, s.Profiles.Set(ctx, profile.Address, profile))
	}
	for _, resignation := range resignations {
		err = errors.Join(err, s.Resign(ctx, resignation))
	}
	return err
}
