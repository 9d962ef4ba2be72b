// Package changeover is the Cosmos SDK module by which a running chain passes
// from one validator set to another. See README.md beside this file.
package changeover

import (
	"context"
	"encoding/json"
	"fmt"

	"cosmossdk.io/core/appmodule"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/grpc-ecosystem/grpc-gateway/runtime"

	follow "example.org/changeover/x/changeover/follow/terms"
	"example.org/changeover/x/changeover/internal/keeper"
	"example.org/changeover/x/changeover/provider/terms"
	"example.org/changeover/x/changeover/types"
)

// AppModule presents the keeper to the SDK's module manager.
type AppModule struct {
	Keeper *keeper.Keeper
	// Turns, if set, has the module's turns, and gives them to a module that has none.
	Turns Turns
}

// Turns is how package wiring runs the application's other modules around this one.
type Turns interface {
	InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate
	BeginBlock(sdk.Context) error
	EndBlock(sdk.Context) ([]abci.ValidatorUpdate, error)
}

var (
	_ module.HasABCIGenesis     = AppModule{}
	_ module.HasABCIEndBlock    = AppModule{}
	_ module.HasServices        = AppModule{}
	_ appmodule.HasBeginBlocker = AppModule{}
)

func (AppModule) IsAppModule()             {}
func (AppModule) IsOnePerModuleType()      {}
func (AppModule) Name() string             { return types.ModuleName }
func (AppModule) ConsensusVersion() uint64 { return types.ConsensusVersion }

func (AppModule) RegisterLegacyAminoCodec(cdc *codec.LegacyAmino) {
	types.RegisterLegacyAminoCodec(cdc)
}

func (AppModule) RegisterInterfaces(registry codectypes.InterfaceRegistry) {
	types.RegisterInterfaces(registry)
	registry.RegisterImplementations((*types.Terms)(nil), &terms.Terms{}, &follow.Terms{}) // a past plan may have named either
}

func (AppModule) RegisterGRPCGatewayRoutes(clientCtx client.Context, mux *runtime.ServeMux) {
	if err := types.RegisterQueryHandlerClient(context.Background(), mux, types.NewQueryClient(clientCtx)); err != nil {
		panic(err)
	}
}

func (m AppModule) RegisterServices(cfg module.Configurator) {
	types.RegisterMsgServer(cfg.MsgServer(), m.Keeper)
	types.RegisterQueryServer(cfg.QueryServer(), m.Keeper.Queries())
	for from := uint64(1); from < types.ConsensusVersion; from++ {
		if err := cfg.RegisterMigration(types.ModuleName, from, m.Keeper.Migrate); err != nil {
			panic(err) // the module is registered twice
		}
	}
}

func (AppModule) DefaultGenesis(cdc codec.JSONCodec) json.RawMessage {
	return cdc.MustMarshalJSON(&types.GenesisState{Version: types.ConsensusVersion})
}

func (AppModule) ValidateGenesis(cdc codec.JSONCodec, _ client.TxEncodingConfig, raw json.RawMessage) error {
	var genesis types.GenesisState
	if err := cdc.UnmarshalJSON(raw, &genesis); err != nil {
		return fmt.Errorf("%s genesis: %w", types.ModuleName, err)
	}
	return genesis.Validate()
}

func (m AppModule) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate {
	if m.Turns != nil {
		return m.Turns.InitGenesis(ctx, cdc, raw)
	}
	var genesis types.GenesisState
	cdc.MustUnmarshalJSON(raw, &genesis)
	validators, err := m.Keeper.InitGenesis(ctx, genesis)
	if err != nil {
		panic(fmt.Errorf("%s genesis: %w", types.ModuleName, err))
	}
	// In an upgrade CometBFT has these validators already, and the SDK refuses to hear of any.
	if ctx.ExecMode() == sdk.ExecModeFinalize {
		return nil
	}
	return validators
}

func (m AppModule) ExportGenesis(ctx sdk.Context, cdc codec.JSONCodec) json.RawMessage {
	genesis, err := m.Keeper.ExportGenesis(ctx)
	if err != nil {
		panic(fmt.Errorf("%s genesis: %w", types.ModuleName, err))
	}
	return cdc.MustMarshalJSON(&genesis)
}

func (m AppModule) BeginBlock(ctx context.Context) error {
	if m.Turns != nil {
		return m.Turns.BeginBlock(sdk.UnwrapSDKContext(ctx))
	}
	return m.Keeper.BeginBlock(sdk.UnwrapSDKContext(ctx))
}

func (m AppModule) EndBlock(ctx context.Context) ([]abci.ValidatorUpdate, error) {
	if m.Turns != nil {
		return m.Turns.EndBlock(sdk.UnwrapSDKContext(ctx))
	}
	return m.Keeper.EndBlock(sdk.UnwrapSDKContext(ctx))
}
