package api

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"example.org/changeover/node/internal/lazy"
)

// ownCalls are those that REST and the chain's own servers make of the gRPC server. They go straight to its methods, with
// the caller's context. Through a connection to itself, the node would take all their clients for one, and hang up on them all.
type ownCalls struct {
	methods  map[string]ownMethod
	messages encoding.Codec
	largest  int // message
	// networked is set if the server listens, so that any other method may be asked there.
	networked bool
	underway  lazy.Count
}

type ownMethod struct {
	service any
	handle  grpc.MethodHandler
}

type ownCallKey struct{}

// invoke is a [grpc.UnaryClientInterceptor].
func (o *ownCalls) invoke(ctx context.Context, name string, request, reply any, conn *grpc.ClientConn, next grpc.UnaryInvoker, options ...grpc.CallOption) error {
	method, known := o.methods[name]
	if !known && o.networked {
		return next(ctx, name, request, reply, conn, options...)
	} else if !known {
		return status.Errorf(codes.Unimplemented, "unknown method %s", name)
	}
	o.underway.Enter()
	defer o.underway.Leave()
	head, _ := metadata.FromOutgoingContext(ctx)
	stream := &ownStream{method: name, header: metadata.Pairs("content-type", "application/grpc")}
	ctx = grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(context.WithValue(ctx, ownCallKey{}, true), head), stream)
	answer, err := method.handle(method.service, ctx, func(into any) (err error) {
		if into.(*encoded).bytes, err = o.messages.Marshal(request); err != nil {
			return status.Errorf(codes.Internal, "grpc: error while marshaling: %v", err) // as gRPC has it
		}
		return o.checkSize(into.(*encoded))
	}, nil)
	for _, option := range options {
		switch wanted := option.(type) {
		case grpc.HeaderCallOption:
			*wanted.HeaderAddr = stream.header
		case grpc.TrailerCallOption:
			*wanted.TrailerAddr = stream.trailer
		}
	}
	if told, hasStatus := status.FromError(err); !hasStatus {
		return status.FromContextError(err).Err()
	} else if err != nil {
		return told.Err()
	} else if err := o.checkSize(answer.(*encoded)); err != nil {
		return err
	}
	if err := o.messages.Unmarshal(answer.(*encoded).bytes, reply); err != nil {
		return status.Errorf(codes.Internal, "grpc: failed to unmarshal the received message: %v", err)
	}
	return nil
}

func (o *ownCalls) checkSize(message *encoded) error {
	if len(message.bytes) > o.largest {
		return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", len(message.bytes), o.largest)
	}
	return nil
}

// ownStream is a [grpc.ServerTransportStream].
type ownStream struct {
	method          string
	header, trailer metadata.MD
}

func (s *ownStream) Method() string                     { return s.method }
func (s *ownStream) SendHeader(lines metadata.MD) error { return s.SetHeader(lines) }

func (s *ownStream) SetHeader(lines metadata.MD) error {
	s.header = metadata.Join(s.header, lines)
	return nil
}

func (s *ownStream) SetTrailer(lines metadata.MD) error {
	s.trailer = metadata.Join(s.trailer, lines)
	return nil
}
