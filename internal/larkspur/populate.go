package larkspur

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/grpc-ecosystem/grpc-gateway/runtime"

	"cosmossdk.io/collections"
	collcodec "cosmossdk.io/collections/codec"
	"cosmossdk.io/math"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/larkspur/x/records"
	recordstypes "example.org/changeover/internal/larkspur/x/records/types"
)

// populator is a module with no state of its own. At genesis it expands the
// population section into ordinary accounts, balances and records.
type populator struct {
	*Keepers
	seed func(name string, count uint64, leaf multistore.Leaf) error
}

func (populator) Name() string                                                { return population.GenesisKey }
func (populator) RegisterLegacyAminoCodec(*codec.LegacyAmino)                 {}
func (populator) RegisterInterfaces(codectypes.InterfaceRegistry)             {}
func (populator) RegisterGRPCGatewayRoutes(client.Context, *runtime.ServeMux) {}

func (populator) DefaultGenesis(codec.JSONCodec) json.RawMessage {
	return json.RawMessage(`{"seed":"0","accounts":"0","balance":"0","records":"0"}`)
}

// ExportGenesis returns an empty population: the other modules export what it became.
func (m populator) ExportGenesis(_ sdk.Context, cdc codec.JSONCodec) json.RawMessage {
	return m.DefaultGenesis(cdc)
}

func (populator) ValidateGenesis(_ codec.JSONCodec, _ client.TxEncodingConfig, raw json.RawMessage) error {
	_, err := parsePopulation(raw)
	return err
}

func (m populator) InitGenesis(ctx sdk.Context, _ codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate {
	people, err := parsePopulation(raw)
	if err == nil && people.Accounts > 0 {
		err = m.populate(ctx, people)
	}
	if err != nil {
		panic(err) // the only way that the SDK gives a module to refuse a genesis
	}
	return nil
}

func parsePopulation(raw json.RawMessage) (people population.Population, err error) {
	if err := json.Unmarshal(raw, &people); err != nil {
		return people, fmt.Errorf("population: %w", err)
	}
	return people, people.Validate()
}

// populate writes beneath the SDK's caches, which would hold all of it in memory until the first block.
// Each store is filled in the order of its keys, so that one that knows how can build its tree in bulk.
func (m populator) populate(ctx sdk.Context, people population.Population) error {
	denom, err := m.StakingKeeper.BondDenom(ctx)
	if err != nil {
		return err
	}
	balance, everyone := sdk.NewInt64Coin(denom, people.Balance), newCensus(people)
	if err := m.makeRoom(ctx, everyone, balance); err != nil {
		return err
	}
	firstRecord, err := m.RecordsKeeper.Reserve(ctx, people.Records)
	if err != nil {
		return err
	}
	return errors.Join(
		m.seed(authtypes.StoreKey, 2*people.Accounts, m.accountLeaves(everyone)),
		m.seed(banktypes.StoreKey, 2*people.Accounts, m.balanceLeaves(everyone, balance)),
		m.seed(recordstypes.ModuleName, people.Records, m.recordLeaves(people, everyone, firstRecord, denom)),
	)
}

func (app *App) seed(name string, count uint64, leaf multistore.Leaf) error {
	return multistore.Seed(app.CommitMultiStore(), app.keys[name], count, leaf)
}

// makeRoom accounts for the population's account numbers and coins.
func (m populator) makeRoom(ctx sdk.Context, everyone census, balance sdk.Coin) error {
	next, err := m.AccountKeeper.AccountNumber.Peek(ctx)
	if err != nil {
		return err
	}
	if next > population.AccountNumber(0) {
		return fmt.Errorf("population: the genesis file's own accounts must be numbered below %d", population.AccountNumber(0))
	}
	for _, listed := range m.AccountKeeper.GetAllAccounts(ctx) {
		if everyone.has(listed.GetAddress()) {
			return fmt.Errorf("population: the genesis file also lists account %s", listed.GetAddress())
		}
	}
	count := uint64(len(everyone.addresses))
	if err := m.AccountKeeper.AccountNumber.Set(ctx, population.AccountNumber(count)); err != nil {
		return err
	}
	minted := balance.Amount.Mul(math.NewIntFromUint64(count))
	return m.BankKeeper.Supply.Set(ctx, balance.Denom, m.BankKeeper.GetSupply(ctx, balance.Denom).Amount.Add(minted))
}

// accountLeaves are x/auth's: every account by its address, and then every address by its account's number.
func (m populator) accountLeaves(everyone census) multistore.Leaf {
	count, accounts := uint64(len(everyone.addresses)), m.AccountKeeper.Accounts.ValueCodec()
	return func(i uint64) (key, value []byte) {
		if i >= count {
			return sdkKey(authtypes.AccountNumberStoreKeyPrefix, collections.Uint64Key, population.AccountNumber(i-count)), everyone.addresses[i-count]
		}
		user := everyone.sorted[i]
		address := everyone.addresses[user]
		account := &authtypes.BaseAccount{Address: everyone.names[user], AccountNumber: population.AccountNumber(user)}
		return sdkKey(authtypes.AddressStoreKeyPrefix, sdk.AccAddressKey, address), must(accounts.Encode(account))
	}
}

// balanceLeaves are x/bank's: every balance by its owner, and then every owner by denomination.
func (m populator) balanceLeaves(everyone census, balance sdk.Coin) multistore.Leaf {
	count, balances := uint64(len(everyone.addresses)), m.BankKeeper.Balances
	amount := must(balances.ValueCodec().Encode(balance.Amount))
	owners := balances.Indexes.Denom.KeyCodec()
	return func(i uint64) (key, value []byte) {
		address := everyone.addresses[everyone.sorted[i%count]]
		if i >= count {
			return sdkKey(banktypes.DenomAddressPrefix, owners, collections.Join(balance.Denom, address)), []byte{}
		}
		return sdkKey(banktypes.BalancesPrefix, balances.KeyCodec(), collections.Join(address, balance.Denom)), amount
	}
}

func (m populator) recordLeaves(people population.Population, everyone census, first uint64, denom string) multistore.Leaf {
	return func(i uint64) (key, value []byte) {
		record := people.Record(i, func(user uint64) string { return everyone.names[user] }, denom)
		record.Id += first
		return records.Key(record.Id), must(record.Marshal())
	}
}

func sdkKey[K any](prefix collections.Prefix, keys collcodec.KeyCodec[K], key K) []byte {
	return must(collections.EncodeKeyWithPrefix(prefix, keys, key))
}

// must is for encoding what we have just made, which fails only by a mistake in this file.
func must(encoded []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return encoded
}

// census lists the population's accounts.
type census struct {
	addresses []sdk.AccAddress
	names     []string
	sorted    []uint64 // the accounts, in the order of their addresses
}

func newCensus(people population.Population) census {
	c := census{sorted: make([]uint64, people.Accounts)}
	c.addresses, c.names = people.Addresses()
	for i := range c.sorted {
		c.sorted[i] = uint64(i)
	}
	slices.SortFunc(c.sorted, func(a, b uint64) int { return bytes.Compare(c.addresses[a], c.addresses[b]) })
	return c
}

func (c census) has(address sdk.AccAddress) bool {
	_, found := slices.BinarySearchFunc(c.sorted, address, func(user uint64, address sdk.AccAddress) int {
		return bytes.Compare(c.addresses[user], address)
	})
	return found
}
