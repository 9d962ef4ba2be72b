package node

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/rs/cors"

	"changeover/internal/commas"
)

// minReplyTime replaces CometBFT's 10 s, in which a busy node cannot encode the results of the
// block that ends a stall. It also outlasts the longest that an answer is held back.
const minReplyTime = longestHold + time.Minute

// rpcServer serves CometBFT's RPC from routes that can be replaced while it listens.
type rpcServer struct {
	handler   atomic.Pointer[http.Handler]
	listeners []net.Listener
	closed    atomic.Bool
	closing   sync.Once
	// blocks, if it is set before the routes are, lets replies about them be shared.
	blocks *executedBlocks
}

func (s *rpcServer) listen(config *cmtconfig.RPCConfig, logger cmtlog.Logger) error {
	limits := rpcserver.DefaultConfig()
	limits.MaxRequestBatchSize = config.MaxRequestBatchSize
	limits.MaxBodyBytes = config.MaxBodyBytes
	logger = logger.With("module", "rpc-server")
	server := &http.Server{
		Handler:        inTurns(rpcserver.PreChecksHandler(rpcserver.RecoverAndLogHandler(s, logger), limits), config.MaxBodyBytes),
		ReadTimeout:    limits.ReadTimeout,
		WriteTimeout:   max(minReplyTime, config.TimeoutBroadcastTxCommit+time.Second),
		MaxHeaderBytes: config.MaxHeaderBytes,
	}

	for _, address := range commas.Split(config.ListenAddress) {
		listener, err := rpcserver.Listen(address, config.MaxOpenConnections)
		if err != nil {
			s.close()
			return err
		}
		s.listeners = append(s.listeners, listener)
		go func() {
			if config.IsTLSEnabled() {
				err = server.ServeTLS(listener, config.CertFile(), config.KeyFile())
			} else {
				err = server.Serve(listener)
			}
			if !s.closed.Load() {
				logger.Error("The RPC server has stopped", "address", address, "err", err)
			}
		}()
	}
	return nil
}

// serve replaces the routes. Without events there is no websocket.
func (s *rpcServer) serve(config *cmtconfig.RPCConfig, routes rpccore.RoutesMap, events *cmttypes.EventBus, logger cmtlog.Logger) {
	logger = logger.With("module", "rpc-server")
	mux, calls := http.NewServeMux(), http.NewServeMux()
	rpcserver.RegisterRPCFuncs(calls, routes, logger)
	if s.blocks == nil {
		mux.Handle("/", holdReplies(calls))
	} else {
		mux.Handle("/", shareReplies(holdReplies(calls), *s.blocks))
	}
	if events != nil {
		sockets := rpcserver.NewWebsocketManager(routes,
			rpcserver.ReadLimit(config.MaxBodyBytes),
			rpcserver.WriteChanCapacity(config.WebSocketWriteBufferSize),
			rpcserver.OnDisconnect(func(remote string) {
				_ = events.UnsubscribeAll(context.Background(), remote) // fails if it never subscribed
			}))
		sockets.SetLogger(logger.With("protocol", "websocket"))
		mux.HandleFunc("/websocket", sockets.WebsocketHandler)
	}
	var handler http.Handler = mux
	if config.IsCorsEnabled() {
		handler = cors.New(cors.Options{
			AllowedOrigins: config.CORSAllowedOrigins,
			AllowedMethods: config.CORSAllowedMethods,
			AllowedHeaders: config.CORSAllowedHeaders,
		}).Handler(mux)
	}
	s.handler.Store(&handler)
}

func (s *rpcServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if s.closed.Load() {
		w.Header().Set("Connection", "close")
		http.Error(w, "the node is stopping", http.StatusServiceUnavailable)
		return
	}
	(*s.handler.Load()).ServeHTTP(w, r)
}

// RoundTrip lets the SDK's services ask the same routes as any client, without a socket.
func (s *rpcServer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Path = "/"
	response := httptest.NewRecorder()
	s.ServeHTTP(response, r)
	return response.Result(), nil
}

func (s *rpcServer) close() {
	s.closing.Do(func() {
		s.closed.Store(true)
		for _, listener := range s.listeners {
			_ = listener.Close()
		}
	})
}
