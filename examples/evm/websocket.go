package main

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"

	evmconfig "github.com/cosmos/evm/server/config"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/test/bufconn"

	"example.org/changeover/node"
)

const (
	largestRequest = 1 << 20 // as in cosmos/evm
	relayBuffer    = 1 << 14
	// mostSends may wait for their blocks on one socket. No more is read from it until one has its answer.
	mostSends = 1000
)

// socketRelay is for changeover. It stands before cosmos/evm's websocket server, and leaves it all but subscriptions and transactions.
type socketRelay struct {
	stock *bufconn.Listener
	calls batches
	rings *rings
	heads *heads
}

// serveWebSocket runs until ctx ends.
func serveWebSocket(ctx context.Context, config *evmconfig.Config, stock http.Handler, calls batches, rings *rings, heads *heads) (err error) {
	relay := socketRelay{bufconn.Listen(relayBuffer), calls, rings, heads}
	inner := &http.Server{Handler: stock, ReadHeaderTimeout: config.JSONRPC.HTTPTimeout}
	go func() { _ = inner.Serve(relay.stock) }()
	defer inner.Close()

	routes := http.NewServeMux()
	routes.Handle("/{$}", relay)
	listener, err := net.Listen("tcp", config.JSONRPC.WsAddress)
	if err != nil {
		return err
	}
	listener = node.RunningIn(ctx).Share(listener)
	defer listener.Close()
	outer := &http.Server{Handler: routes, ReadHeaderTimeout: config.JSONRPC.HTTPTimeout}
	defer context.AfterFunc(ctx, func() { _ = outer.Close() })()
	if config.TLS.CertificatePath == "" || config.TLS.KeyPath == "" {
		err = outer.Serve(listener)
	} else {
		err = outer.ServeTLS(listener, config.TLS.CertificatePath, config.TLS.KeyPath)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// ServeHTTP leaves it to cosmos/evm to judge the origin.
func (s socketRelay) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx := r.Context()
	dialer := websocket.Dialer{NetDialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return s.stock.DialContext(ctx) }}
	stock, response, err := dialer.DialContext(ctx, "ws://stock/", http.Header{"Origin": r.Header.Values("Origin")})
	if err != nil {
		http.Error(w, http.StatusText(http.StatusForbidden), http.StatusForbidden)
		return
	}
	defer response.Body.Close()
	defer stock.Close()
	upgrader := websocket.Upgrader{CheckOrigin: func(*http.Request) bool { return true }}
	client, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		return
	}
	defer client.Close()
	client.SetReadLimit(largestRequest)
	subscriber := &subscriber{rings: s.rings, heads: s.heads, client: client, ends: map[ethrpc.ID]context.CancelFunc{}}
	go passAnswers(stock, subscriber)
	var sends errgroup.Group
	sends.SetLimit(mostSends)
	for {
		kind, message, err := client.ReadMessage()
		switch {
		case err != nil:
			return
		case hasSend(message): // which would hold up the socket's other calls
			sends.Go(func() error { return subscriber.send(s.calls.answer(ctx, message)) })
		case !subscriber.serve(ctx, message) && stock.WriteMessage(kind, message) != nil:
			return
		}
	}
}

// passAnswers hangs up at the first failure, so that no answer is silently left out.
func passAnswers(stock *websocket.Conn, to *subscriber) {
	defer stock.Close()
	defer to.client.Close()
	for {
		_, answer, err := stock.ReadMessage()
		if err != nil || to.send(json.RawMessage(answer)) != nil {
			return
		}
	}
}
