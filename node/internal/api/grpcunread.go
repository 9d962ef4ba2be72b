package api

import (
	"context"
	"runtime"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"example.org/changeover/node/internal/fair"
)

// unread is room for answers until they are sent. gRPC queues a stream's first at any size, and keeps the stream for it after the call has ended.
// Small ones have room of their own, so that a crowd of running queries costs no client that reads them its connection.
type unread struct{ small, large *fair.Pool }

func (u unread) queue(call context.Context, bytes []byte) (*encoded, error) {
	client, hangUp := callerOf(call)
	reply, head, room := &encoded{bytes: bytes}, streamBytes, u.small
	if hangUp == nil || call.Value(ownCallKey{}) != nil { // whose answer is taken at once
		return reply, nil
	}
	if arrived, metered := call.Value(arrivalKey{}).(*arrival); metered { // or else it has come by gRPC-web
		head = arrived.head
	}
	if len(bytes) >= fair.UnmeteredBytes {
		room = u.large
	}
	if reply.room = room.Take(client, int64(head+len(bytes)), hangUp); reply.room == nil {
		return nil, errBusy
	}
	for mem.IsBelowBufferPoolingThreshold(cap(reply.bytes)) { // gRPC would not say when it had sent it
		reply.bytes = slices.Grow(reply.bytes, max(2<<10, cap(reply.bytes)+1))
	}
	reply.room.AwaitClient()
	runtime.AddCleanup(reply, (*fair.Lease).Leave, reply.room) // gRPC may drop what a closed connection had queued without a word
	return reply, nil
}

// interceptors are for the reflection services, which register only with a server itself, and so behind no [gatedRegistrar].
func (u unread) interceptors(messages encoding.Codec, turns *fair.Turns) []grpc.ServerOption {
	queue := func(call context.Context, message any) (*encoded, error) {
		client, _ := callerOf(call)
		end, err := turns.Await(call, client)
		if err != nil {
			return nil, err
		}
		defer end()
		bytes, err := messages.Marshal(message)
		if err != nil {
			return nil, err
		}
		return u.queue(call, bytes)
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(call context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			reply, err := handle(call, request)
			if err != nil || !strings.HasPrefix(info.FullMethod, "/cosmos.base.reflection.v2alpha1.") {
				return reply, err
			}
			return queue(call, reply)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if strings.HasPrefix(info.FullMethod, "/grpc.reflection.") {
				stream = queuedStream{stream, queue}
			}
			return handle(service, stream)
		}),
	}
}

type queuedStream struct {
	grpc.ServerStream
	queue func(context.Context, any) (*encoded, error)
}

func (s queuedStream) SendMsg(message any) error {
	reply, err := s.queue(s.Context(), message)
	if err != nil {
		return err
	}
	return s.ServerStream.SendMsg(reply)
}
