package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// These bound the RPC requests in flight to one node, within the 900 connections that it takes; more wait their turn.
	maxBroadcasts, maxReads, maxProbes = 512, 256, 4
	// idleTimeout is below the 10 s after which a CometBFT node drops an idle connection, so
	// that a request never races with that.
	idleTimeout   = 5 * time.Second
	headerTimeout = 10 * time.Second
)

type gateway struct {
	chainID   string
	pool      *pool
	rpc, grpc *forwarder
	probes    http.RoundTripper
}

// Run serves the chain's addresses until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	rpc, err := new(net.ListenConfig).Listen(ctx, "tcp", cfg.ListenRPC)
	if err != nil {
		return err
	}
	defer rpc.Close()
	grpc, err := new(net.ListenConfig).Listen(ctx, "tcp", cfg.ListenGRPC)
	if err != nil {
		return err
	}
	defer grpc.Close()
	return Serve(ctx, cfg, rpc, grpc)
}

// Serve is Run on listeners that are already open.
func Serve(ctx context.Context, cfg Config, rpc, grpc net.Listener) error {
	if len(cfg.Nodes) == 0 {
		return fmt.Errorf("the gateway of %s has no nodes", cfg.ChainID)
	}
	var http1, http2 http.Protocols
	http1.SetHTTP1(true)
	http2.SetUnencryptedHTTP2(true)
	g := &gateway{chainID: cfg.ChainID, pool: newPool(cfg.Nodes), probes: newTransport(&http1, maxProbes)}
	g.pool.roster.firstHeight = max(1, cfg.FirstHeight)
	var drain time.Duration
	if cfg.Drain {
		drain = DrainTime
	}
	g.rpc = &forwarder{g.pool, newTransport(&http1, maxReads), newTransport(&http1, maxBroadcasts), func(n Node) string { return n.RPC }, drain}
	g.grpc = &forwarder{g.pool, newTransport(&http2, maxReads), newTransport(&http2, maxBroadcasts), func(n Node) string { return n.GRPC }, drain}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serve(ctx, rpc, &http1, g.rpc) })
	group.Go(func() error { return serve(ctx, grpc, &http2, g.grpc) })
	group.Go(func() error { g.crossCheck(ctx); return nil })
	for _, lane := range newLanes(len(cfg.Nodes), Lanes(cfg.Lanes, len(cfg.Nodes))) {
		group.Go(func() error { g.probe(ctx, lane); return nil })
	}
	return group.Wait()
}

func newTransport(protocols *http.Protocols, connections int) *http.Transport {
	return &http.Transport{
		Protocols:           protocols,
		MaxConnsPerHost:     connections,
		MaxIdleConnsPerHost: connections,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}
}

func serve(ctx context.Context, listener net.Listener, protocols *http.Protocols, handler http.Handler) error {
	server := &http.Server{
		Handler:           handler,
		Protocols:         protocols,
		ReadHeaderTimeout: headerTimeout,
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve %s: %w", listener.Addr(), err)
	}
	return nil
}
