// Package rpc listens where CometBFT's RPC would, and serves CometBFT's own handlers.
//
// CometBFT's server starts only once a node has state, and its routes are fixed. This one answers
// from the start of the process, and is given other routes when the node has joined. CometBFT's limits on connections
// and subscribers go to whoever comes first; here they are shared among the clients' addresses, as are memory and time.
package rpc

import (
	"context"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	"github.com/rs/cors"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/commas"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/feed"
	"example.org/changeover/node/internal/lazy"
	"example.org/changeover/node/internal/serving"
)

const (
	// LongestHold is the longest that an answer is held back. It is as long as wallets wait for a block.
	LongestHold = time.Minute
	// minReplyTime replaces CometBFT's 10 s, in which a busy node cannot encode the results of the block that ends a stall.
	minReplyTime = LongestHold + time.Minute
)

// Routes are what a Server answers.
type Routes struct {
	// Stock are served by CometBFT's handlers.
	Stock rpccore.RoutesMap
	// Shortcuts are offered each JSON-RPC request first.
	Shortcuts []Shortcut
	// Lookups, if set, are what the first shortcut calls. Whoever replaces one of their routes replaces it here too.
	Lookups *Lookups
	// Events feeds the websocket. Without it there is none.
	Events *feed.Feed
	// AdmitSubscriber, if set, may refuse a subscription.
	AdmitSubscriber func() error
	// Time, if set, is told with each answer.
	Time func() time.Time
}

// Server serves routes that can be replaced while it listens.
type Server struct {
	config *cmtconfig.RPCConfig
	log    cmtlog.Logger

	handler   atomic.Pointer[http.Handler]
	direct    atomic.Pointer[directRoutes]
	lookups   atomic.Pointer[Lookups]
	shares    *shares
	inProcess *pipes
	web       *http.Server
	listeners []*fair.Listener
	open      context.Context // until the stop
	end       context.CancelFunc
	draining  context.Context // until the calls that were under way then have their answers
	drained   context.CancelFunc
	underway  lazy.Count
	sockets   atomic.Uint64 // how many there have been
}

// NewServer returns a server that is not listening yet.
func NewServer(config *cmtconfig.RPCConfig, routes Routes, logger cmtlog.Logger) *Server {
	s := &Server{config: config, log: logger.With("module", "rpc-server"), shares: newShares(config), inProcess: newPipes()}
	s.open, s.end = context.WithCancel(context.Background())
	s.draining, s.drained = context.WithCancel(context.Background())
	s.Serve(routes)
	return s
}

// LimitPublic gives the costly calls of all public addresses together so much of one core, their events included. Call it before Listen.
func (s *Server) LimitPublic(part float64) { s.shares.public = fair.NewBudget(part) }

// LendSpareCores has that limit hold only while the node is short of CPU. Call it after LimitPublic.
func (s *Server) LendSpareCores() { s.shares.public.Borrow() }

// Listen takes the addresses that config.toml names.
func (s *Server) Listen() error {
	server := &http.Server{
		Handler:        serving.HTTP(s),
		ReadTimeout:    rpcserver.DefaultConfig().ReadTimeout,
		WriteTimeout:   max(minReplyTime, s.config.TimeoutBroadcastTxCommit+time.Second),
		MaxHeaderBytes: s.config.MaxHeaderBytes,
		ConnContext:    s.shares.withConn,
		ConnState:      noteState,
	}
	s.web = server
	go func() { _ = (&http.Server{Handler: serving.HTTP(s), BaseContext: markInProcess}).Serve(s.inProcess) }() // it ends with the listener

	for _, address := range commas.Split(s.config.ListenAddress) {
		socket, err := rpcserver.Listen(address, 0)
		if err != nil {
			s.Close()
			return err
		}
		listener := fair.Listen(socket, s.config.MaxOpenConnections)
		s.listeners = append(s.listeners, listener)
		go func() {
			if s.config.IsTLSEnabled() {
				err = server.ServeTLS(listener, s.config.CertFile(), s.config.KeyFile())
			} else {
				err = server.Serve(&directListener{listener, s, server})
			}
			if s.open.Err() == nil {
				s.log.Error("The RPC server has stopped", "address", address, "err", err)
			}
		}()
	}
	return nil
}

// Serve replaces the routes.
func (s *Server) Serve(routes Routes) {
	limits := rpcserver.DefaultConfig()
	limits.MaxRequestBatchSize, limits.MaxBodyBytes = s.config.MaxRequestBatchSize, s.config.MaxBodyBytes
	mux := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(mux, routes.Stock, s.log)
	if routes.Events != nil {
		mux.HandleFunc(websocketPath, s.websockets(routes))
	}
	// The SDK's services have limits of their own. On a stock node they reach the mempool with none of the RPC's.
	unlimited := *limits
	unlimited.MaxBodyBytes = math.MaxInt32
	compressor := newCompressor()
	within := func(limits *rpcserver.Config) dispatcher {
		return dispatcher{routes.Shortcuts, limits, rpcserver.PreChecksHandler(mux, limits), compressor, s.shares, s.open}
	}
	forClients, forServices := within(limits), within(&unlimited)
	var handler http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if routes.Time != nil {
			w.Header().Set(admit.TimeHeader, routes.Time().UTC().Format(time.RFC3339Nano))
		}
		if InProcess(r.Context()) {
			forServices.ServeHTTP(w, r)
		} else {
			forClients.ServeHTTP(w, r)
		}
	})
	if s.config.IsCorsEnabled() {
		handler = cors.New(cors.Options{
			AllowedOrigins: s.config.CORSAllowedOrigins,
			AllowedMethods: s.config.CORSAllowedMethods,
			AllowedHeaders: s.config.CORSAllowedHeaders,
		}).Handler(handler)
	}
	handler = rpcserver.RecoverAndLogHandler(handler, s.log)
	s.handler.Store(&handler)
	s.direct.Store(&directRoutes{routes.Shortcuts, routes.Time})
	s.lookups.Store(routes.Lookups)
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.underway.Enter()
	defer s.underway.Leave()
	s.shares.serve(w, r, s.config.MaxBodyBytes, *s.handler.Load())
}
