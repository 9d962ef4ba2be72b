package provider

import (
	"context"

	autocliv1 "cosmossdk.io/api/cosmos/autocli/v1"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/types/msgservice"
	"github.com/grpc-ecosystem/grpc-gateway/runtime"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/ccv/consumer"
)

// ConsumerModule presents the serving consumer's parameters, reports and genesis to the SDK's module manager.
type ConsumerModule struct{ keeper *Keeper }

var (
	_ module.HasGenesis  = ConsumerModule{}
	_ module.HasServices = ConsumerModule{}
)

// ConsumerModule is for the application to register beside [AppModule].
func (k *Keeper) ConsumerModule() ConsumerModule { return ConsumerModule{k} }

func (ConsumerModule) IsAppModule()                                {}
func (ConsumerModule) IsOnePerModuleType()                         {}
func (ConsumerModule) Name() string                                { return ccv.ModuleName }
func (ConsumerModule) ConsensusVersion() uint64                    { return 4 }
func (ConsumerModule) RegisterLegacyAminoCodec(*codec.LegacyAmino) {}

func (ConsumerModule) RegisterInterfaces(registry codectypes.InterfaceRegistry) {
	registry.RegisterImplementations((*sdk.Msg)(nil), &consumer.MsgUpdateParams{})
	msgservice.RegisterMsgServiceDesc(registry, &consumer.Msg_serviceDesc)
}

func (ConsumerModule) RegisterGRPCGatewayRoutes(clientCtx client.Context, mux *runtime.ServeMux) {
	if err := consumer.RegisterQueryHandlerClient(context.Background(), mux, consumer.NewQueryClient(clientCtx)); err != nil {
		panic(err)
	}
}

func (m ConsumerModule) RegisterServices(cfg module.Configurator) {
	consumer.RegisterMsgServer(cfg.MsgServer(), m)
	consumer.RegisterQueryServer(cfg.QueryServer(), m)
}

// AutoCLIOptions describes the module's queries to the command line.
func (ConsumerModule) AutoCLIOptions() *autocliv1.ModuleOptions {
	return &autocliv1.ModuleOptions{Query: &autocliv1.ServiceCommandDescriptor{
		Service: consumer.Query_serviceDesc.ServiceName,
		RpcCommandOptions: []*autocliv1.RpcCommandOptions{
			{RpcMethod: "QueryParams", Use: "params", Short: "Show the consumer's parameters"},
			{RpcMethod: "QueryThrottleState", Use: "throttle-state", Short: "Show the reports of downtime that the provider has not taken"},
		},
	}}
}

func (m ConsumerModule) UpdateParams(ctx context.Context, msg *consumer.MsgUpdateParams) (*consumer.MsgUpdateParamsResponse, error) {
	if authority := family.Authority(sdk.UnwrapSDKContext(ctx), m.keeper.authority); msg.Authority != authority {
		return nil, sdkerrors.ErrUnauthorized.Wrapf("only %s may change the parameters", authority)
	}
	if err := msg.Params.Validate(); err != nil {
		return nil, err
	}
	record, err := m.keeper.servingRecord(ctx)
	if err != nil {
		return nil, err
	}
	if record.Id == 0 {
		return &consumer.MsgUpdateParamsResponse{}, m.keeper.consumer.params.Set(ctx, msg.Params)
	}
	return &consumer.MsgUpdateParamsResponse{}, m.keeper.changeParams(ctx, &record, msg.Params)
}

func (m ConsumerModule) QueryParams(ctx context.Context, _ *consumer.QueryParamsRequest) (*consumer.QueryParamsResponse, error) {
	params, err := orZero(ctx, m.keeper.consumer.params)
	return &consumer.QueryParamsResponse{Params: params}, err
}

func (m ConsumerModule) QueryThrottleState(ctx context.Context, _ *consumer.QueryThrottleStateRequest) (*consumer.QueryThrottleStateResponse, error) {
	queue, err := valuesOf(ctx, m.keeper.consumer.reports)
	if err != nil {
		return nil, err
	}
	answer := &consumer.QueryThrottleStateResponse{PacketDataQueue: queue}
	last, err := orZero(ctx, m.keeper.consumer.lastSend)
	if !last.SendTime.IsZero() {
		answer.SlashRecord = &last
	}
	return answer, err
}
