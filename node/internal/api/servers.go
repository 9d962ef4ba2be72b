package api

import (
	"context"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/telemetry"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/node/internal/rpc"
)

// PostSetup is a chain's own task, which runs beside the servers.
type PostSetup = func(*server.Context, client.Context, context.Context, *errgroup.Group) error

// Servers are gRPC, REST and the chain's own. The SDK's way of running the first two bounds neither their memory nor their stop.
type Servers struct {
	group   *errgroup.Group
	running context.Context
	end     context.CancelFunc
	grpc    *grpcServer // nil if it and REST are turned off
	rest    *restServer // nil if it is turned off
}

// StartSDK serves gRPC and REST, as far as app.toml enables them, until [Servers.Shutdown]. postSetup may be nil.
func (a *API) StartSDK(clientCtx client.Context, app servertypes.Application, beside *rpc.Server, metrics *telemetry.Metrics, postSetup PostSetup) *Servers {
	ctx, end := context.WithCancel(context.Background())
	s := &Servers{end: end}
	s.group, s.running = errgroup.WithContext(ctx)
	var err error
	config, throughGRPC := a.home.SDK, clientCtx
	if config.GRPC.Enable || config.API.Enable {
		s.grpc, throughGRPC, err = a.newGRPC(clientCtx, app)
	}
	if err == nil && config.GRPC.Enable {
		clientCtx, err = throughGRPC, a.startGRPC(s.group, s.grpc)
	}
	if err == nil && config.API.Enable {
		s.rest, err = a.startREST(s.group, a.restRoutes(throughGRPC, app, s.grpc, metrics), beside)
	}
	if err != nil {
		s.group.Go(func() error { return err })
	} else if postSetup != nil {
		s.group.Go(func() error { return postSetup(a.home.ServerCtx, clientCtx, s.running, s.group) })
	}
	return s
}

// Failed is closed if one of them cannot start or go on. [Servers.Wait] says why.
func (s *Servers) Failed() <-chan struct{} { return s.running.Done() }

// Shutdown is as [rpc.Server.Shutdown], and tells the chain's own servers to end.
func (s *Servers) Shutdown(ctx context.Context) {
	s.end()
	if s.grpc != nil {
		s.grpc.refuse()
		defer s.grpc.shutdown(ctx) // after REST, whose calls go through it
	}
	if s.rest != nil {
		s.rest.shutdown(ctx)
	}
}

// Wait returns once all have ended, with the first failure. It comes after [Servers.Shutdown].
func (s *Servers) Wait() error {
	err := s.group.Wait()
	if s.grpc != nil {
		s.grpc.own.underway.Await(context.Background())
	}
	return err
}
