package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	"github.com/cosmos/cosmos-sdk/client"
	sdkapi "github.com/cosmos/cosmos-sdk/server/api"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/telemetry"
	"github.com/gorilla/handlers"
	"github.com/improbable-eng/grpc-web/go/grpcweb"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/rpc"
)

type restServer struct {
	web      *http.Server
	listener *fair.Listener
}

func (a *API) restRoutes(clientCtx client.Context, app servertypes.Application, behind *grpcServer, metrics *telemetry.Metrics) *sdkapi.Server {
	routes := sdkapi.New(clientCtx, a.home.ServerCtx.Logger.With("module", "api-server"), nil)
	if a.home.SDK.GRPC.Enable {
		routes.GRPCSrv = behind.Server
	}
	for _, extension := range a.extensions {
		if extension.REST != nil {
			routes.Router.Use(func(next http.Handler) http.Handler { return extension.REST(routes, next) })
		}
	}
	app.RegisterAPIRoutes(routes, a.home.SDK.API)
	if a.home.SDK.Telemetry.Enabled {
		routes.SetTelemetry(metrics)
	}
	return routes
}

// startREST also serves gRPC-web, which has the same port.
func (a *API) startREST(group *errgroup.Group, routes *sdkapi.Server, beside *rpc.Server) (*restServer, error) {
	config := a.home.SDK.API
	var forBrowsers *grpcweb.WrappedGrpcServer
	if routes.GRPCSrv != nil && a.home.SDK.GRPCWeb.Enable {
		forBrowsers = grpcweb.WrapServer(routes.GRPCSrv, grpcweb.WithOriginFunc(func(string) bool { return config.EnableUnsafeCORS }))
	}
	isJSON := func(r *http.Request) bool { return forBrowsers == nil || !forBrowsers.IsGrpcWebRequest(r) }
	routes.Router.PathPrefix("/").HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isJSON(r) {
			routes.GRPCGatewayRouter.ServeHTTP(w, r)
		} else {
			forBrowsers.ServeHTTP(w, r)
		}
	})
	handler := a.limits.inTurn(routes.Router, isJSON)
	if config.EnableUnsafeCORS {
		handler = handlers.CORS(handlers.AllowedHeaders([]string{"Content-Type"}))(handler)
	}

	socket, err := rpcserver.Listen(config.Address, 0)
	if err != nil {
		return nil, err
	}
	s := &restServer{beside.Beside(handler, int64(config.RPCMaxBodyBytes), isJSON), fair.Listen(socket, int(config.MaxOpenConnections))}
	s.web.ReadTimeout, s.web.WriteTimeout = time.Duration(config.RPCReadTimeout)*time.Second, time.Duration(config.RPCWriteTimeout)*time.Second
	a.home.Log.Info("Serving REST", "address", config.Address)
	group.Go(func() error {
		if err := s.web.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return s, nil
}

// inTurn stands before all of REST's routes, whoever has registered them. One that asks the SDK's services exchanges this turn for theirs.
// A broadcast has room in the mempool instead, and gRPC-web is no more than gRPC.
func (l *limits) inTurn(routes http.Handler, isJSON func(*http.Request) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isBroadcast := r.Method == http.MethodPost && r.URL.Path == "/cosmos/tx/v1beta1/txs"; !isBroadcast && isJSON(r) {
			end, err := l.routes.Await(r.Context(), rpc.ClientOf(r.Context()))
			if err != nil { // the client has gone
				return
			}
			rpc.KeepTurn(r.Context(), end)
		}
		routes.ServeHTTP(w, r)
	})
}

func (s *restServer) shutdown(ctx context.Context) {
	_ = s.web.Shutdown(ctx) // it fails if anyone is left
	s.listener.HangUp()
}
