package records

import (
	"context"
	"encoding/json"

	"github.com/grpc-ecosystem/grpc-gateway/runtime"

	autocliv1 "cosmossdk.io/api/cosmos/autocli/v1"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"

	"example.org/changeover/internal/larkspur/x/records/types"
)

var (
	_ module.AppModuleBasic = Module{}
	_ module.HasGenesis     = Module{}
	_ module.HasServices    = Module{}
)

// Module plugs the keeper into the SDK. Its methods are those of the SDK's interfaces.
type Module struct{ keeper Keeper }

// NewModule returns the module for a keeper.
func NewModule(keeper Keeper) Module { return Module{keeper} }

func (Module) IsAppModule()             {}
func (Module) IsOnePerModuleType()      {}
func (Module) Name() string             { return types.ModuleName }
func (Module) ConsensusVersion() uint64 { return 1 }

func (Module) RegisterLegacyAminoCodec(amino *codec.LegacyAmino) {
	types.RegisterLegacyAminoCodec(amino)
}

func (Module) RegisterInterfaces(registry codectypes.InterfaceRegistry) {
	types.RegisterInterfaces(registry)
}

func (Module) RegisterGRPCGatewayRoutes(ctx client.Context, mux *runtime.ServeMux) {
	if err := types.RegisterQueryHandlerClient(context.Background(), mux, types.NewQueryClient(ctx)); err != nil {
		panic(err)
	}
}

func (m Module) RegisterServices(configurator module.Configurator) {
	types.RegisterMsgServer(configurator.MsgServer(), m.keeper)
	types.RegisterQueryServer(configurator.QueryServer(), m.keeper)
}

func (Module) DefaultGenesis(cdc codec.JSONCodec) json.RawMessage {
	return cdc.MustMarshalJSON(&types.GenesisState{})
}

func (Module) ValidateGenesis(cdc codec.JSONCodec, _ client.TxEncodingConfig, raw json.RawMessage) error {
	var genesis types.GenesisState
	if err := cdc.UnmarshalJSON(raw, &genesis); err != nil {
		return err
	}
	return genesis.Validate()
}

func (m Module) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) {
	var genesis types.GenesisState
	cdc.MustUnmarshalJSON(raw, &genesis)
	for _, record := range genesis.Records {
		if _, err := m.keeper.Append(ctx, record); err != nil {
			panic(err)
		}
	}
}

func (m Module) ExportGenesis(ctx sdk.Context, cdc codec.JSONCodec) json.RawMessage {
	var genesis types.GenesisState
	err := m.keeper.records.Walk(ctx, nil, func(_ uint64, record types.Record) (bool, error) {
		genesis.Records = append(genesis.Records, record)
		return false, nil
	})
	if err != nil {
		panic(err)
	}
	return cdc.MustMarshalJSON(&genesis)
}

// AutoCLIOptions describes the module's commands.
func (Module) AutoCLIOptions() *autocliv1.ModuleOptions {
	return &autocliv1.ModuleOptions{
		Query: &autocliv1.ServiceCommandDescriptor{
			Service: "larkspur.records.v1.Query",
			RpcCommandOptions: []*autocliv1.RpcCommandOptions{
				command("Record", "record [id]", "Show a payment's record", "id"),
				command("Count", "count", "Count the records"),
			},
		},
		Tx: &autocliv1.ServiceCommandDescriptor{
			Service: "larkspur.records.v1.Msg",
			RpcCommandOptions: []*autocliv1.RpcCommandOptions{
				command("Pay", "pay [recipient] [amount]", "Pay, and leave a record", "recipient", "amount"),
				command("Amend", "amend [id] [note]", "Replace the note on a record", "id", "note"),
			},
		},
	}
}

func command(method, use, short string, fields ...string) *autocliv1.RpcCommandOptions {
	options := &autocliv1.RpcCommandOptions{RpcMethod: method, Use: use, Short: short}
	for _, field := range fields {
		options.PositionalArgs = append(options.PositionalArgs, &autocliv1.PositionalArgDescriptor{ProtoField: field})
	}
	return options
}
