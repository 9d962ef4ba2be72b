package view

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"strconv"
	"time"

	grpctypes "github.com/cosmos/cosmos-sdk/types/grpc"
	"github.com/improbable-eng/grpc-web/go/grpcweb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	_ "google.golang.org/grpc/encoding/gzip" // for clients that compress
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/admit"
)

// rawCodec leaves every message a *[]byte, so that the view needs none of the chain's types.
type rawCodec struct{}

func (rawCodec) Name() string                        { return "proto" }
func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }
func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = data
	return nil
}

func dialGRPC(address string) (*grpc.ClientConn, error) {
	server, err := admit.URL(address)
	if err != nil {
		return nil, err
	}
	security, port := insecure.NewCredentials(), "80"
	if server.Scheme == "https" {
		security, port = credentials.NewTLS(nil), "443"
	}
	redial := backoff.DefaultConfig
	redial.MaxDelay = time.Second // or the view would be down for minutes after its node is back
	return grpc.NewClient(net.JoinHostPort(server.Hostname(), cmp.Or(server.Port(), port)),
		grpc.WithTransportCredentials(security), grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: checkTimeout}),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(rawCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)))
}

// newGRPCServer lets any page call by gRPC-web. A browser first asks the node whether it may.
func (v *View) newGRPCServer() (*grpc.Server, *grpcweb.WrappedGrpcServer) {
	server := grpc.NewServer(grpc.ForceServerCodec(rawCodec{}), grpc.UnknownServiceHandler(v.serveGRPC), grpc.MaxRecvMsgSize(maxRequestBytes))
	return server, grpcweb.WrapServer(server, grpcweb.WithOriginFunc(func(string) bool { return true }))
}

func (v *View) serveGRPC(_ any, client grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(client)
	sent, _ := metadata.FromIncomingContext(client.Context())
	if answers[method] == nil {
		return v.passGRPC(client, method, sent, nil)
	}
	var request []byte
	if err := client.RecvMsg(&request); err != nil {
		return err
	}
	switch reply, headers, err := v.answerWithHeaders(client.Context(), method, request, sent); {
	case errors.Is(err, errPass):
		return v.passGRPC(client, method, sent, &request)
	case err != nil:
		return statusOf(err).Err()
	default:
		return cmp.Or(client.SetHeader(headers), client.SendMsg(&reply))
	}
}

// answerWithHeaders is for gRPC and REST, where the height is a header of the request and of the reply.
func (v *View) answerWithHeaders(ctx context.Context, method string, request []byte, sent metadata.MD) (reply []byte, _ metadata.MD, err error) {
	var height int64
	if named := sent.Get(grpctypes.GRPCBlockHeightHeader); len(named) > 0 {
		if height, err = strconv.ParseInt(named[0], 10, 64); err != nil {
			return nil, nil, status.Errorf(codes.InvalidArgument, "the header %s is %q, which is no height", grpctypes.GRPCBlockHeightHeader, named[0])
		}
	}
	reply, height, err = answers[method](ctx, v, request, height)
	return reply, metadata.Pairs(grpctypes.GRPCBlockHeightHeader, strconv.FormatInt(height, 10)), err
}

// passGRPC takes every call for a stream both ways, as those of reflection are. If it is given a request that has been read, it passes no other.
func (v *View) passGRPC(client grpc.ServerStream, method string, sent metadata.MD, request *[]byte) error {
	if v.nodeGRPC == nil {
		return status.Error(codes.Unimplemented, "this is for the node to answer: start the view with --grpc")
	}
	sent.Delete("connection") // gRPC-web's, which HTTP/2 forbids
	sent.Delete("content-length")
	ctx, cancel := context.WithCancel(metadata.NewOutgoingContext(client.Context(), sent))
	defer cancel()
	server, err := v.nodeGRPC.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	go func() {
		defer server.CloseSend() //nolint:errcheck // it has none
		if request != nil {
			_ = server.SendMsg(request) // RecvMsg has any error
			return
		}
		for {
			var message []byte
			if client.RecvMsg(&message) != nil || server.SendMsg(&message) != nil {
				return
			}
		}
	}()
	if headers, err := server.Header(); err == nil {
		_ = client.SetHeader(headers) // nothing has been sent yet
	}
	for err == nil {
		var message []byte
		if err = server.RecvMsg(&message); err == nil {
			if err := client.SendMsg(&message); err != nil {
				return err
			}
		}
	}
	client.SetTrailer(server.Trailer())
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
