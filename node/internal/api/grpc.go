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
	listener *fair.Listener
	// refuse ends every call but a broadcast, now and from now on.
	refuse context.CancelFunc
}

// startGRPC returns a context whose queries go to the server, as REST's must.
func (a *API) startGRPC(group *errgroup.Group, clientCtx client.Context, app servertypes.Application) (*grpcServer, client.Context, error) {
	config, messages := a.home.SDK.GRPC, codec.NewProtoCodec(clientCtx.InterfaceRegistry).GRPCCodec()
	sent := cmp.Or(config.MaxSendMsgSize, serverconfig.DefaultGRPCMaxSendMsgSize)
	received := cmp.Or(config.MaxRecvMsgSize, serverconfig.DefaultGRPCMaxRecvMsgSize)
	self, err := grpc.NewClient(config.Address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(messages), grpc.MaxCallRecvMsgSize(received), grpc.MaxCallSendMsgSize(sent)))
	if err != nil {
		return nil, clientCtx, err
	}
	if clientCtx = clientCtx.WithGRPCClient(self); len(config.HistoricalGRPCAddressBlockRange) > 0 {
		// The SDK connects to those only as it builds a server, which takes no options.
		if _, clientCtx, err = servergrpc.NewGRPCServerAndContext(clientCtx, app, config, a.home.ServerCtx.Logger); err != nil {
			return nil, clientCtx, err
		}
	}

	calls := fair.NewPool(callsBytes)
	answers := unread{small: fair.NewPool(smallAnswersBytes), large: calls}
	server := grpc.NewServer(append(slices.Concat(cosmos.GRPCTelemetry(), answers.interceptors(messages)),
		grpc.ForceServerCodecV2(encodedCodec{messages}), grpc.MaxSendMsgSize(sent), grpc.MaxRecvMsgSize(received),
		grpc.MaxHeaderListSize(headBytes), grpc.ConnectionTimeout(handshakeTime), grpc.StatsHandler(arrivals{}))...)
	open, refuse := context.WithCancel(context.Background())
	s := &grpcServer{Server: server, refuse: refuse}
	app.RegisterGRPCServerWithSkipCheckHeader(gatedRegistrar{server, a, messages, open, calls, answers}, config.SkipCheckHeader)
	if err := describe(server, clientCtx); err != nil {
		return nil, clientCtx, err
	}

	socket, err := net.Listen("tcp", config.Address)
	if err != nil {
		return nil, clientCtx, fmt.Errorf("app.toml, [grpc]: %w", err)
	}
	s.listener = fair.Listen(socket, grpcConnections)
	a.home.Log.Info("Serving gRPC", "address", config.Address)
	group.Go(func() error {
		if err := server.Serve(meteredListener{s.listener, fair.NewPool(max(arrivingBytes, 2*int64(received)))}); !errors.Is(err, grpc.ErrServerStopped) {
			return err
		}
		return nil
	})
	return s, clientCtx, nil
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
	<-ctx.Done()
	s.listener.HangUp()
}
