package cosmos

import (
	"context"
	"errors"
	"reflect"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"google.golang.org/grpc"

	"example.org/changeover/internal/compat/internal/private"
)

// A QueryHook has a query answered by calling answer, or refuses it. The method is named as gRPC names it.
type QueryHook func(method string, query sdk.Context, answer func(sdk.Context) error) error

// HookQueries comes between BaseApp, which makes a query's context, and every service that the router has. It comes before any is served.
func HookQueries(router *baseapp.GRPCQueryRouter, hook QueryHook) error {
	routes, services, err := queryTables(router)
	for path, handle := range routes {
		routes[path] = func(ctx sdk.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
			return callHooked(hook, path, withNotedCaller(ctx, req), func(ctx sdk.Context) (*abci.ResponseQuery, error) { return handle(ctx, req) })
		}
	}
	for _, service := range services {
		*service = hookService(**service, hook)
	}
	return err
}

// queryTables are the router's own: its routes for ABCI, and its services for gRPC.
func queryTables(router *baseapp.GRPCQueryRouter) (_ map[string]baseapp.GRPCQueryHandler, services []**grpc.ServiceDesc, _ error) {
	routes, err := private.Field[map[string]baseapp.GRPCQueryHandler](router, "routes")
	if err != nil {
		return nil, nil, err
	}
	data := private.Value(reflect.ValueOf(router), "serviceData")
	if data.Kind() != reflect.Slice {
		return nil, nil, errors.New("GRPCQueryRouter's field serviceData is gone: use the SDK that go.mod names, or a fork that keeps it")
	}
	for i := range data.Len() {
		service, err := private.At[*grpc.ServiceDesc](private.Value(data.Index(i), "serviceDesc"), "GRPCQueryRouter's field serviceDesc")
		if err != nil {
			return nil, nil, err
		}
		services = append(services, service)
	}
	return *routes, services, nil
}

// fromClient tells a query's context from that of a block or a transaction, since contracts use the same routes.
func fromClient(ctx sdk.Context) bool { return ctx.IsCheckTx() && len(ctx.TxBytes()) == 0 }

func callHooked[Reply any](hook QueryHook, method string, ctx sdk.Context, handle func(sdk.Context) (Reply, error)) (Reply, error) {
	if !fromClient(ctx) {
		return handle(ctx)
	}
	var reply, none Reply
	err := hook(method, ctx, func(ctx sdk.Context) (err error) {
		reply, err = handle(ctx)
		return err
	})
	if err != nil {
		return none, err
	}
	return reply, nil
}

func hookService(service grpc.ServiceDesc, hook QueryHook) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		name := "/" + service.ServiceName + "/" + method.MethodName
		service.Methods[i] = within(method, func(ctx context.Context, request any, handle grpc.UnaryHandler) (any, error) {
			return callHooked(hook, name, sdk.UnwrapSDKContext(ctx).WithValue(callerKey{}, ctx), func(query sdk.Context) (any, error) {
				return handle(context.WithValue(ctx, sdk.SdkContextKey, query), request)
			})
		})
	}
	return &service
}

// within puts a function around a method's handler, and inside BaseApp's interceptor, which makes the context.
func within(method grpc.MethodDesc, around func(ctx context.Context, request any, handle grpc.UnaryHandler) (any, error)) grpc.MethodDesc {
	own := method.Handler
	method.Handler = func(srv any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
		return own(srv, ctx, decode, func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			return intercept(ctx, request, info, func(ctx context.Context, request any) (any, error) { return around(ctx, request, handle) })
		})
	}
	return method
}
