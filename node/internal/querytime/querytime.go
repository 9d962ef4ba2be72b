// Package querytime gives a query at a past height the time of that height's block.
//
// BaseApp does so only on the SDK's own multistore. On any other a query sees the latest time, and so may say that
// a light client had expired, or that coins had vested, at a height where they had not.
// Even on its own, a query at the height of a restored snapshot sees no time at all.
package querytime

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Times returns the time of a query's block, or zero if it is not known.
type Times func(query sdk.Context) time.Time

var errOtherSDK = errors.New("this SDK's GRPCQueryRouter has other fields: use SDK 0.53, or a fork that keeps them")

// Install dates the queries of every service that the router has. It comes before any is served.
// BaseApp has no hook between making a query's context and using it, so this reaches into the router's own fields.
func Install(router *baseapp.GRPCQueryRouter, times Times) error {
	fields := reflect.ValueOf(router).Elem()
	routes, services := field[map[string]baseapp.GRPCQueryHandler](fields, "routes"), fields.FieldByName("serviceData")
	if routes == nil || services.Kind() != reflect.Slice {
		return errOtherSDK
	}
	for path, handle := range *routes { // for ABCI
		(*routes)[path] = func(ctx sdk.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
			dated, err := times.date(ctx)
			if err != nil {
				return nil, err
			}
			return handle(dated, req)
		}
	}
	for i := range services.Len() { // for gRPC
		service := field[*grpc.ServiceDesc](services.Index(i), "serviceDesc")
		if service == nil {
			return errOtherSDK
		}
		*service = times.dateService(**service)
	}
	return nil
}

// date leaves alone the context of a block or a transaction, since contracts use the same routes.
// Nothing tells whether a query reads the time, so each is refused if that is not known.
func (times Times) date(ctx sdk.Context) (sdk.Context, error) {
	if !ctx.IsCheckTx() || len(ctx.TxBytes()) > 0 {
		return ctx, nil
	}
	then := times(ctx)
	if then.IsZero() {
		return ctx, status.Errorf(codes.FailedPrecondition, "this node does not have the time of height %d, on which an answer may depend", ctx.BlockHeight())
	}
	return ctx.WithBlockTime(then), nil
}

// FromState returns a [Times] that reads x/staking's record of recent headers, in which each state has its own block's.
// It must be called before [Install].
func FromState(router *baseapp.GRPCQueryRouter) Times {
	ask := router.Route("/cosmos.staking.v1beta1.Query/HistoricalInfo")
	return func(query sdk.Context) time.Time {
		request, err := (&stakingtypes.QueryHistoricalInfoRequest{Height: query.BlockHeight()}).Marshal()
		if ask == nil || err != nil {
			return time.Time{}
		}
		var told stakingtypes.QueryHistoricalInfoResponse
		res, err := ask(query.WithGasMeter(storetypes.NewInfiniteGasMeter()), &abci.RequestQuery{Data: request})
		if err != nil || told.Unmarshal(res.Value) != nil || told.Hist == nil {
			return time.Time{}
		}
		return told.Hist.Header.Time
	}
}

// dateService goes within BaseApp's interceptor, which makes the context.
func (times Times) dateService(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		service.Methods[i].Handler = func(srv any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(srv, ctx, decode, func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				return intercept(ctx, request, info, func(ctx context.Context, request any) (any, error) {
					dated, err := times.date(sdk.UnwrapSDKContext(ctx))
					if err != nil {
						return nil, err
					}
					return handle(context.WithValue(ctx, sdk.SdkContextKey, dated), request)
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
