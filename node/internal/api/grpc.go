package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	servergrpc "github.com/cosmos/cosmos-sdk/server/grpc"
	"github.com/cosmos/cosmos-sdk/server/grpc/gogoreflection"
	reflection "github.com/cosmos/cosmos-sdk/server/grpc/reflection/v2alpha1"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/internal/fair"
)

const (
	grpcConnections = 4096
	handshakeTime   = 10 * time.Second
	headBytes       = 64 << 10
)

type grpcServer struct {
	*grpc.Server
	listener *fair.Listener // nil if gRPC is turned off
	own      *ownCalls
	// refuse ends every call but a broadcast, now and from now on.
	refuse context.CancelFunc
}

// newGRPC returns a context whose queries go to the server. REST's do so even if nobody else can reach it, and so meet the same limits.
func (a *API) newGRPC(clientCtx client.Context, app servertypes.Application) (*grpcServer, client.Context, error) {
	config, messages := a.home.SDK.GRPC, codec.NewProtoCodec(clientCtx.InterfaceRegistry).GRPCCodec()
	sent := cmp.Or(config.MaxSendMsgSize, serverconfig.DefaultGRPCMaxSendMsgSize)
	received := cmp.Or(config.MaxRecvMsgSize, serverconfig.DefaultGRPCMaxRecvMsgSize)
	own := &ownCalls{methods: map[string]ownMethod{}, messages: messages, largest: received, networked: config.Enable}
	self, err := grpc.NewClient(config.Address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(own.invoke),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(messages), grpc.MaxCallRecvMsgSize(received), grpc.MaxCallSendMsgSize(sent)))
	if err != nil {
		return nil, clientCtx, err
	}
	if config.Enable && len(config.HistoricalGRPCAddressBlockRange) > 0 {
		// The SDK connects to those only as it builds a server, which takes no options.
		if _, clientCtx, err = servergrpc.NewGRPCServerAndContext(clientCtx.WithGRPCClient(self), app, config, a.home.ServerCtx.Logger); err != nil {
			return nil, clientCtx, err
		}
	}

	calls := fair.NewPool(callsBytes)
	answers := unread{small: fair.NewPool(smallAnswersBytes), large: calls}
	server := grpc.NewServer(append(slices.Concat(cosmos.GRPCTelemetry(), answers.interceptors(messages, a.limits.lookups)),
		grpc.ForceServerCodecV2(encodedCodec{messages}), grpc.MaxSendMsgSize(sent), grpc.MaxRecvMsgSize(received),
		grpc.MaxHeaderListSize(headBytes), grpc.ConnectionTimeout(handshakeTime), grpc.StatsHandler(arrivals{}))...)
	open, refuse := context.WithCancel(context.Background())
	app.RegisterGRPCServerWithSkipCheckHeader(gatedRegistrar{server, a, messages, open, calls, answers, own}, config.SkipCheckHeader)
	return &grpcServer{Server: server, own: own, refuse: refuse}, clientCtx.WithGRPCClient(self), describe(server, clientCtx)
}

func (a *API) startGRPC(group *errgroup.Group, s *grpcServer) error {
	address := a.home.SDK.GRPC.Address
	socket, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("app.toml, [grpc]: %w", err)
	}
	s.listener = fair.Listen(socket, grpcConnections)
	a.home.Log.Info("Serving gRPC", "address", address)
	group.Go(func() error {
		if err := s.Serve(meteredListener{s.listener, fair.NewPool(max(arrivingBytes, 2*int64(s.own.largest)))}); !errors.Is(err, grpc.ErrServerStopped) {
			return err
		}
		return nil
	})
	return nil
}

// describe adds both of the SDK's reflection services.
func describe(server *grpc.Server, clientCtx client.Context) error {
	chain := reflection.Config{SigningModes: map[string]int32{}, ChainID: clientCtx.ChainID, SdkConfig: sdk.GetConfig(), InterfaceRegistry: clientCtx.InterfaceRegistry}
	for _, mode := range clientCtx.TxConfig.SignModeHandler().SupportedModes() {
		chain.SigningModes[mode.String()] = int32(mode)
	}
	defer gogoreflection.Register(server)
	return reflection.Register(server, chain)
}

// shutdown hangs up by itself, since even [grpc.Server.Stop] waits for a connection that has sent nothing. Serve returns once every call has ended.
func (s *grpcServer) shutdown(ctx context.Context) {
	ctx, drained := context.WithCancel(ctx)
	go func() {
		defer drained()
		s.GracefulStop()
	}()
	if <-ctx.Done(); s.listener != nil {
		s.listener.HangUp()
	}
}
