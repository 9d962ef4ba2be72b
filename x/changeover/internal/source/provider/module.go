package provider

import (
	"context"
	"encoding/json"
	"fmt"

	autocliv1 "cosmossdk.io/api/cosmos/autocli/v1"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/grpc-ecosystem/grpc-gateway/runtime"

	"example.org/changeover/x/changeover/provider/types"
)

// AppModule presents the keeper to the SDK's module manager.
type AppModule struct{ Keeper *Keeper }

var (
	_ module.HasGenesis  = AppModule{}
	_ module.HasServices = AppModule{}
)

func (AppModule) IsAppModule()             {}
func (AppModule) IsOnePerModuleType()      {}
func (AppModule) Name() string             { return types.ModuleName }
func (AppModule) ConsensusVersion() uint64 { return 1 }

func (AppModule) RegisterLegacyAminoCodec(cdc *codec.LegacyAmino) {
	types.RegisterLegacyAminoCodec(cdc)
}

func (AppModule) RegisterInterfaces(registry codectypes.InterfaceRegistry) {
	types.RegisterInterfaces(registry)
}

func (AppModule) RegisterGRPCGatewayRoutes(clientCtx client.Context, mux *runtime.ServeMux) {
	if err := types.RegisterQueryHandlerClient(context.Background(), mux, types.NewQueryClient(clientCtx)); err != nil {
		panic(err)
	}
}

func (m AppModule) RegisterServices(cfg module.Configurator) {
	types.RegisterMsgServer(cfg.MsgServer(), m.Keeper)
	types.RegisterQueryServer(cfg.QueryServer(), m.Keeper)
}

func (AppModule) DefaultGenesis(cdc codec.JSONCodec) json.RawMessage {
	return cdc.MustMarshalJSON(&types.GenesisState{})
}

func (AppModule) ValidateGenesis(cdc codec.JSONCodec, _ client.TxEncodingConfig, raw json.RawMessage) error {
	var genesis types.GenesisState
	if err := cdc.UnmarshalJSON(raw, &genesis); err != nil {
		return fmt.Errorf("%s genesis: %w", types.ModuleName, err)
	}
	for _, record := range genesis.Records {
		if err := record.Terms.Validate(); err != nil {
			return fmt.Errorf("%s genesis: consumer record %d: %w", types.ModuleName, record.Id, err)
		}
	}
	return nil
}

func (m AppModule) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) {
	var genesis types.GenesisState
	cdc.MustUnmarshalJSON(raw, &genesis)
	for _, record := range genesis.Records {
		must(m.Keeper.save(ctx, record))
	}
	for _, hijack := range genesis.Hijacks {
		must(m.Keeper.hijacks.Set(ctx, hijack.ChannelId, hijack))
	}
	for _, terms := range genesis.Spent {
		must(m.Keeper.spent.Set(ctx, consumerKey(terms), terms))
	}
	must(m.Keeper.importInFlight(ctx, genesis))
	if genesis.SigningInfos != nil {
		must(m.Keeper.downtime.Import(ctx, *genesis.SigningInfos, ctx.BlockHeight() <= 1))
	}
	// Make the accounts now. A payment to either address would otherwise put an
	// ordinary account there, and the first block after the switch would panic on it.
	m.Keeper.claimAccount(ctx, types.LocalRewardsAccount)
	m.Keeper.claimAccount(ctx, types.ProviderRewardsAccount)
}

// claimAccount makes a module account. On a chain that is already running,
// anyone may have paid its address first, and the SDK would panic on that.
func (k *Keeper) claimAccount(ctx sdk.Context, name string) {
	address, permissions := k.accounts.GetModuleAddressAndPermissions(name)
	switch found := k.accounts.GetAccount(ctx, address).(type) {
	case nil, sdk.ModuleAccountI:
		k.accounts.GetModuleAccount(ctx, name)
	default:
		base := authtypes.NewBaseAccount(address, nil, found.GetAccountNumber(), 0)
		k.accounts.SetAccount(ctx, authtypes.NewModuleAccount(base, name, permissions...))
	}
}

func (m AppModule) ExportGenesis(ctx sdk.Context, cdc codec.JSONCodec) json.RawMessage {
	state, err := m.Keeper.export(ctx)
	must(err)
	must(m.Keeper.exportInFlight(ctx, &state))
	if counted := got(m.Keeper.downtime.Export(ctx)); len(counted.Infos) > 0 {
		state.SigningInfos = &counted
	}
	return cdc.MustMarshalJSON(&state)
}

// AutoCLIOptions describes the module's query to the command line.
func (AppModule) AutoCLIOptions() *autocliv1.ModuleOptions {
	return &autocliv1.ModuleOptions{Query: &autocliv1.ServiceCommandDescriptor{
		Service: types.Query_serviceDesc.ServiceName,
		RpcCommandOptions: []*autocliv1.RpcCommandOptions{
			{RpcMethod: "ConsumerRecord", Short: "Show the chain's consumers on providers, and every hijack"},
		},
	}}
}

// must is for genesis, where the SDK gives a module no other way to fail.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("%s genesis: %w", types.ModuleName, err))
	}
}
