// Package follow is the source whose validators are those of another, unmodified chain that opt in.
//
// That chain, the provider, knows nothing of it. Its set and each opt-in are proven against this chain's light client
// of it, and wait for a delay. Package handoff then has the rules from proofs to seats. Validators are paid and
// punished here, as a list's are: none of the provider's stake is at risk.
package follow

import (
	"strconv"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/internal/profiles"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/payroll"
	changeover "example.org/changeover/x/changeover/types"
)

// Config is what the keeper needs from its application.
type Config struct {
	Codec codec.BinaryCodec
	// Store is x/changeover's, so a chain that has that module adds no store.
	Store   store.KVStoreService
	Clients Clients
	Payroll *payroll.Payroll
}

// Keeper holds what the chain knows of those that it follows.
type Keeper struct {
	codec    codec.BinaryCodec
	clients  Clients
	payroll  *payroll.Payroll
	profiles profiles.Store

	// These last while a plan that is pending or in power needs them.
	providers        collections.Map[string, types.Provider]
	entries, waiting entryMap
	seatings         collections.Map[bool, types.Seating] // by whether it is in power
	pace             collections.Item[types.Pace]

	// These are for good.
	bindings collections.Map[[]byte, types.Binding]
	listings collections.Map[string, changeover.Listing] // by tag
	barred   collections.KeySet[[]byte]                  // operators, as accounts
}

// entryMap is by provider and operator.
type entryMap = collections.Map[collections.Pair[string, string], types.Entry]

// New makes a keeper.
func New(cfg Config) *Keeper {
	schema := collections.NewSchemaBuilder(cfg.Store)
	entryKey, entry := collections.PairKeyCodec(collections.StringKey, collections.StringKey), codec.CollValue[types.Entry](cfg.Codec)
	return &Keeper{
		codec: cfg.Codec, clients: cfg.Clients, payroll: cfg.Payroll, profiles: profiles.New(cfg.Codec, cfg.Store),

		providers: collections.NewMap(schema, collections.NewPrefix(70), "providers", collections.StringKey, codec.CollValue[types.Provider](cfg.Codec)),
		entries:   collections.NewMap(schema, collections.NewPrefix(71), "entries", entryKey, entry),
		waiting:   collections.NewMap(schema, collections.NewPrefix(72), "waiting", entryKey, entry),
		seatings:  collections.NewMap(schema, collections.NewPrefix(73), "seatings", collections.BoolKey, codec.CollValue[types.Seating](cfg.Codec)),
		pace:      collections.NewItem(schema, collections.NewPrefix(74), "pace", codec.CollValue[types.Pace](cfg.Codec)),
		bindings:  collections.NewMap(schema, collections.NewPrefix(75), "bindings", collections.BytesKey, codec.CollValue[types.Binding](cfg.Codec)),
		barred:    collections.NewKeySet(schema, collections.NewPrefix(113), "barred_operators", collections.BytesKey),
		listings:  collections.NewMap(schema, collections.NewPrefix(76), "listings", collections.StringKey, codec.CollValue[changeover.Listing](cfg.Codec)),
	}
}

// providerID has the client too, so a plan that names a new one inherits nothing that the old one was fooled into.
// It is text that can be a key, whatever bytes the chain id has.
func providerID(clientID, chainID string) string {
	return clientID + "/" + strconv.QuoteToASCII(chainID)
}

func providerOf(terms types.Terms) string { return providerID(terms.ClientId, terms.ChainId) }

// allSeatings has the one in power first.
func (k *Keeper) allSeatings(ctx sdk.Context) (all []types.Seating, _ error) {
	for _, inPower := range []bool{true, false} {
		seating, err := stored.OrNil(k.seatings.Get(ctx, inPower))
		if err != nil {
			return nil, err
		}
		if seating != nil {
			all = append(all, *seating)
		}
	}
	return all, nil
}

func entriesOf(ctx sdk.Context, stored entryMap, provider string) ([]types.Entry, error) {
	return values(ctx, stored, collections.NewPrefixedPairRange[string, string](provider))
}

func values[K, V any](ctx sdk.Context, stored collections.Map[K, V], within collections.Ranger[K]) ([]V, error) {
	iterator, err := stored.Iterate(ctx, within)
	if err != nil {
		return nil, err
	}
	return iterator.Values()
}

func now(ctx sdk.Context) handoff.BlockInfo {
	return handoff.BlockInfo{Height: ctx.BlockHeight(), Time: ctx.BlockTime()}
}
