package larkspur

import (
	"encoding/json"
	"fmt"
	goruntime "runtime"
	"sync"

	"github.com/grpc-ecosystem/grpc-gateway/runtime"

	"cosmossdk.io/collections"
	"cosmossdk.io/math"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	abci "github.com/cometbft/cometbft/abci/types"

	"changeover/larkspur/population"
)

// populator is a module with no state of its own. At genesis it expands the
// population section into ordinary accounts, balances and records.
type populator struct{ *Keepers }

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

func (m populator) populate(ctx sdk.Context, people population.Population) error {
	denom, err := m.StakingKeeper.BondDenom(ctx)
	if err != nil {
		return err
	}
	addresses := deriveAddresses(people)
	if err := m.openAccounts(ctx, addresses, sdk.NewInt64Coin(denom, people.Balance)); err != nil {
		return err
	}
	names := make([]string, len(addresses))
	for i, address := range addresses {
		names[i] = address.String()
	}
	for id := range people.Records {
		if _, err := m.RecordsKeeper.Append(ctx, people.Record(id, names, denom)); err != nil {
			return err
		}
	}
	return nil
}

// openAccounts writes balances directly, since minting and sending would keep
// several events in memory for each of millions of accounts.
func (m populator) openAccounts(ctx sdk.Context, addresses []sdk.AccAddress, balance sdk.Coin) error {
	next, err := m.AccountKeeper.AccountNumber.Peek(ctx)
	if err != nil {
		return err
	}
	if next > population.AccountNumber(0) {
		return fmt.Errorf("population: the genesis file's own accounts must be numbered below %d", population.AccountNumber(0))
	}
	for i, address := range addresses {
		if m.AccountKeeper.HasAccount(ctx, address) {
			return fmt.Errorf("population: the genesis file also lists account %s", address)
		}
		m.AccountKeeper.SetAccount(ctx, authtypes.NewBaseAccount(address, nil, population.AccountNumber(uint64(i)), 0))
		if err := m.BankKeeper.Balances.Set(ctx, collections.Join(address, balance.Denom), balance.Amount); err != nil {
			return err
		}
	}
	count := uint64(len(addresses))
	if err := m.AccountKeeper.AccountNumber.Set(ctx, population.AccountNumber(count)); err != nil {
		return err
	}
	minted := balance.Amount.Mul(math.NewIntFromUint64(count))
	return m.BankKeeper.Supply.Set(ctx, balance.Denom, m.BankKeeper.GetSupply(ctx, balance.Denom).Amount.Add(minted))
}

func deriveAddresses(people population.Population) []sdk.AccAddress {
	addresses := make([]sdk.AccAddress, people.Accounts)
	workers := uint64(goruntime.GOMAXPROCS(0))
	var group sync.WaitGroup
	for first := range workers {
		group.Go(func() {
			for i := first; i < people.Accounts; i += workers {
				addresses[i] = people.Address(i)
			}
		})
	}
	group.Wait()
	return addresses
}
