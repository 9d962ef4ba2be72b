package feemarket

import (
	"context"
	"encoding/json"
	"fmt"

	"cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/grpc-ecosystem/grpc-gateway/runtime"
)

// Module is the fee market as the SDK's module manager sees it. It has no messages.
type Module struct {
	Keeper Keeper
	Denom  string // of the default genesis
}

func (Module) IsAppModule()                                                {}
func (Module) IsOnePerModuleType()                                         {}
func (Module) Name() string                                                { return Name }
func (Module) ConsensusVersion() uint64                                    { return 1 }
func (Module) RegisterLegacyAminoCodec(*codec.LegacyAmino)                 {}
func (Module) RegisterInterfaces(codectypes.InterfaceRegistry)             {}
func (Module) RegisterGRPCGatewayRoutes(client.Context, *runtime.ServeMux) {}

func (m Module) DefaultGenesis(codec.JSONCodec) json.RawMessage {
	thousandths := func(n int64) math.LegacyDec { return math.LegacyNewDecWithPrec(n, 3) }
	return must(json.Marshal(Market{Denom: m.Denom, Price: thousandths(5), Floor: thousandths(1), Ceiling: thousandths(10), TargetGas: 5_000_000}))
}

func (Module) ValidateGenesis(_ codec.JSONCodec, _ client.TxEncodingConfig, raw json.RawMessage) error {
	_, err := parse(raw)
	return err
}

func (m Module) InitGenesis(ctx sdk.Context, _ codec.JSONCodec, raw json.RawMessage) {
	if err := m.Keeper.open(ctx, must(parse(raw))); err != nil {
		panic(err)
	}
}

func (m Module) ExportGenesis(ctx sdk.Context, _ codec.JSONCodec) json.RawMessage {
	return must(json.Marshal(must(m.Keeper.market.Get(ctx))))
}

func (m Module) EndBlock(ctx context.Context) error {
	return m.Keeper.reprice(sdk.UnwrapSDKContext(ctx))
}

func parse(raw json.RawMessage) (market Market, err error) {
	if err := json.Unmarshal(raw, &market); err != nil {
		return market, fmt.Errorf("feemarket: %w", err)
	}
	return market, market.Validate()
}

// must is the only way that the SDK gives a module to fail at genesis.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
