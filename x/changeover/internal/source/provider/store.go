package provider

import (
	"context"
	"errors"

	"cosmossdk.io/collections"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/runtime"

	"example.org/changeover/x/changeover/provider/ccv"
)

// consumerStore has room for one consumer: the one that serves, or last did.
type consumerStore struct {
	params          collections.Item[ccv.Params] // absent if the genesis file had no section for the module
	client, channel collections.Item[string]
	validators      collections.Map[[]byte, ccv.Validator]
	lastPayment     collections.Item[ccv.LastPayment]

	// reported has the validators whose reports the provider has yet to deal with.
	reported   collections.KeySet[[]byte]
	reports    collections.Map[uint64, ccv.PendingReport]
	nextReport collections.Sequence
	lastSend   collections.Item[ccv.LastSend]

	// Nothing reads these. They are written so that a genesis file gives the same app hash under every release.
	port          collections.Item[string]
	genesisHeight collections.Item[uint64]
}

func newConsumerStore(cdc codec.Codec, key *storetypes.KVStoreKey) consumerStore {
	schema, at := collections.NewSchemaBuilder(runtime.NewKVStoreService(key)), collections.NewPrefix[int]
	return consumerStore{
		params:        collections.NewItem(schema, at(ccv.ParamsKey), "params", codec.CollValue[ccv.Params](cdc)),
		client:        collections.NewItem(schema, at(ccv.ClientKey), "client", collections.StringValue),
		channel:       collections.NewItem(schema, at(ccv.ChannelKey), "channel", collections.StringValue),
		validators:    collections.NewMap(schema, at(ccv.ValidatorsPrefix), "validators", collections.BytesKey, codec.CollValue[ccv.Validator](cdc)),
		lastPayment:   collections.NewItem(schema, at(ccv.LastPaymentKey), "last_payment", codec.CollValue[ccv.LastPayment](cdc)),
		reported:      collections.NewKeySet(schema, at(ccv.ReportedPrefix), "reported", collections.BytesKey),
		reports:       collections.NewMap(schema, at(ccv.ReportsPrefix), "reports", collections.Uint64Key, codec.CollValue[ccv.PendingReport](cdc)),
		nextReport:    collections.NewSequence(schema, at(ccv.NextReportKey), "next_report"),
		lastSend:      collections.NewItem(schema, at(ccv.LastSendKey), "last_send", codec.CollValue[ccv.LastSend](cdc)),
		port:          collections.NewItem(schema, at(ccv.PortKey), "port", collections.StringValue),
		genesisHeight: collections.NewItem(schema, at(ccv.GenesisHeightKey), "genesis_height", collections.Uint64Value),
	}
}

// orZero reads an item, and takes one that is absent for its type's zero.
func orZero[V any](ctx context.Context, item collections.Item[V]) (V, error) {
	value, err := item.Get(ctx)
	if errors.Is(err, collections.ErrNotFound) {
		err = nil
	}
	return value, err
}

func valuesOf[K, V any](ctx context.Context, entries collections.Map[K, V]) ([]V, error) {
	all, err := entries.Iterate(ctx, nil)
	if err != nil {
		return nil, err
	}
	return all.Values()
}
