// Package queryhook comes between BaseApp, which makes a query's context, and the service that answers it.
//
// BaseApp has no hook there, so this reaches into the fields of its router.
package queryhook

import (
	"context"
	"errors"
	"reflect"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"google.golang.org/grpc"
)

// A Hook has a query answered by calling answer, or refuses it. The method is named as gRPC names it.
type Hook func(method string, query sdk.Context, answer func(sdk.Context) error) error

var errOtherSDK = errors.New("this SDK's GRPCQueryRouter has other fields: use SDK 0.53, or a fork that keeps them")

// Install hooks every service that the router has. It comes before any is served.
func Install(router *baseapp.GRPCQueryRouter, hook Hook) error {
	fields := reflect.ValueOf(router).Elem()
	routes, services := field[map[string]baseapp.GRPCQueryHandler](fields, "routes"), fields.FieldByName("serviceData")
	if routes == nil || services.Kind() != reflect.Slice {
		return errOtherSDK
	}
	for path, handle := range *routes { // for ABCI
		(*routes)[path] = func(ctx sdk.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
			return call(hook, path, ctx, func(ctx sdk.Context) (*abci.ResponseQuery, error) { return handle(ctx, req) })
		}
	}
	for i := range services.Len() { // for gRPC
		service := field[*grpc.ServiceDesc](services.Index(i), "serviceDesc")
		if service == nil {
			return errOtherSDK
		}
		*service = hookService(**service, hook)
	}
	return nil
}

// call leaves alone the context of a block or a transaction, since contracts use the same routes.
func call[Reply any](hook Hook, method string, ctx sdk.Context, handle func(sdk.Context) (Reply, error)) (Reply, error) {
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
func hookService(service grpc.ServiceDesc, hook Hook) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		name := "/" + service.ServiceName + "/" + method.MethodName
		service.Methods[i].Handler = func(srv any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(srv, ctx, decode, func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				return intercept(ctx, request, info, func(ctx context.Context, request any) (any, error) {
					return call(hook, name, sdk.UnwrapSDKContext(ctx), func(query sdk.Context) (any, error) {
						return handle(context.WithValue(ctx, sdk.SdkContextKey, query), request)
					})
				})
			})
		}
	}
	return &service
}

func field[T any](of reflect.Value, name string) *T {
	if field := of.FieldByName(name); field.IsValid() && field.Type() == reflect.TypeFor[T]() {
		return (*T)(field.Addr().UnsafePointer())
	}
	return nil
}
