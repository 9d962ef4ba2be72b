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
	routes, err := private.Field[map[string]baseapp.GRPCQueryHandler](router, "routes")
	if err != nil {
		return err
	}
	services := private.Value(reflect.ValueOf(router), "serviceData")
	if services.Kind() != reflect.Slice {
		return errors.New("GRPCQueryRouter's field serviceData is gone: use the SDK that go.mod names, or a fork that keeps it")
	}
	for path, handle := range *routes { // for ABCI
		(*routes)[path] = func(ctx sdk.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
			return callHooked(hook, path, ctx, func(ctx sdk.Context) (*abci.ResponseQuery, error) { return handle(ctx, req) })
		}
	}
	for i := range services.Len() { // for gRPC
		service, err := private.At[*grpc.ServiceDesc](private.Value(services.Index(i), "serviceDesc"), "GRPCQueryRouter's field serviceDesc")
		if err != nil {
			return err
		}
		*service = hookService(**service, hook)
	}
	return nil
}

// callHooked leaves alone the context of a block or a transaction, since contracts use the same routes.
func callHooked[Reply any](hook QueryHook, method string, ctx sdk.Context, handle func(sdk.Context) (Reply, error)) (Reply, error) {
	if !ctx.IsCheckTx() || len(ctx.TxBytes()) > 0 {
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

// hookService goes within BaseApp's interceptor, which makes the context.
func hookService(service grpc.ServiceDesc, hook QueryHook) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		name := "/" + service.ServiceName + "/" + method.MethodName
		service.Methods[i].Handler = func(srv any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(srv, ctx, decode, func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				return intercept(ctx, request, info, func(ctx context.Context, request any) (any, error) {
					return callHooked(hook, name, sdk.UnwrapSDKContext(ctx), func(query sdk.Context) (any, error) {
						return handle(context.WithValue(ctx, sdk.SdkContextKey, query), request)
					})
				})
			})
		}
	}
	return &service
}
