package api

import (
	"context"
	"runtime/debug"
	"slices"

	gogogrpc "github.com/cosmos/gogoproto/grpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/status"

	"example.org/changeover/node/internal/background"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/lazy"
	"example.org/changeover/node/internal/rpc"
)

var errBusy = status.Error(codes.ResourceExhausted, "the node is busy, and this address has its share of it")

// gatedRegistrar puts the node's limits and the gate before each gRPC method of an application.
type gatedRegistrar struct {
	server   gogogrpc.Server
	api      *API
	messages encoding.Codec
	open     context.Context // until the stop
	room     *fair.Pool
	unread   unread
	own      *ownCalls
}

func (g gatedRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	gated := *service
	gated.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		name := "/" + service.ServiceName + "/" + method.MethodName
		gated.Methods[i].Handler = g.gated(name, method.Handler)
		g.own.methods[name] = ownMethod{implementation, gated.Methods[i].Handler}
	}
	g.server.RegisterService(&gated, implementation)
}

func (g gatedRegistrar) gated(method string, own grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, read func(any) error, next grpc.UnaryServerInterceptor) (_ any, err error) {
		defer func() { // BaseApp recovers only within its own handler, and gRPC not at all
			if failure := recover(); failure != nil {
				g.api.home.Log.Error("A call by gRPC has failed", "method", method, "err", failure, "stack", string(debug.Stack()))
				err = status.Errorf(codes.Internal, "the call failed: %v", failure)
			}
		}()
		var request encoded
		if err := read(&request); err != nil {
			return nil, err
		}
		reply, err := g.inRoom(ctx, method, request.bytes, func(ctx context.Context, request []byte) ([]byte, error) {
			reply, err := g.api.overGRPC(ctx, method, g.decoder(request), func(ctx context.Context, decode func(any) error) (reply any, err error) {
				err = asQuery(ctx, method, func() (err error) {
					reply, err = own(service, ctx, decode, next)
					return err
				})
				return reply, err
			})
			if err != nil {
				return nil, err
			}
			return g.messages.Marshal(reply)
		})
		return reply, forGRPC(err)
	}
}

func (g gatedRegistrar) decoder(request []byte) func(any) error {
	return func(into any) error {
		if err := g.messages.Unmarshal(request, into); err != nil {
			return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err) // as gRPC has it
		}
		return nil
	}
}

// inRoom drops the reply of a call that has lost its room, or has met the stop: work that is cut short may have found only a part.
// The mempool has room of its own for a broadcast, and answers it at a stop.
func (g gatedRegistrar) inRoom(call context.Context, method string, request []byte, answer encodedHandler) (*encoded, error) {
	if method == BroadcastTx {
		end, err := g.api.limits.awaitBroadcast(call, g.open, len(request))
		if err != nil {
			return nil, err
		}
		defer end()
		reply, err := answer(call, request)
		if err != nil {
			return nil, err
		}
		queued, err := g.unread.queue(call, reply)
		if err != nil { // a refusal would be untrue
			_, hangUp := callerOf(call)
			hangUp()
		}
		return queued, err
	}
	if g.open.Err() != nil {
		return nil, rpc.ErrStopping
	}
	ctx, cancel := lazy.Either(call, g.open)
	defer cancel()
	client, _ := callerOf(call)
	room := g.room.Take(client, int64(callBytes+len(request)+decodedPerByte*min(len(request), smallRequest)), cancel)
	if room == nil {
		return nil, errBusy
	}
	defer room.Leave()
	bytes, err := g.api.limits.within(background.With(ctx, &background.Turn{Client: client}), client, method, request, answer)
	switch {
	case g.open.Err() != nil:
		return nil, rpc.ErrStopping
	case call.Err() != nil:
		return nil, call.Err()
	case ctx.Err() != nil:
		return nil, errBusy
	case err != nil:
		return nil, err
	}
	return g.unread.queue(call, bytes)
}

// callerOf gives no way to hang up on a caller within the process.
func callerOf(call context.Context) (client fair.Client, hangUp func()) {
	if conn := fair.ConnOf(call); conn != nil {
		return conn.Client(), func() { _ = conn.Close() }
	}
	return client, nil
}
