package main

import (
	"context"
	"errors"
	"net"
	"net/http"

	evmconfig "github.com/cosmos/evm/server/config"
	"github.com/gorilla/websocket"
	"google.golang.org/grpc/test/bufconn"
)

const (
	largestRequest = 1 << 20 // as in cosmos/evm
	relayBuffer    = 1 << 14
)

// A mender returns what is to be sent in a message's place.
type mender func(context.Context, []byte) ([]byte, error)

// socketRelay is for changeover. It stands before cosmos/evm's websocket server, which has no other way to change what it sends.
type socketRelay struct {
	stock *bufconn.Listener
	mend  mender
}

// serveWebSocket runs until ctx ends.
func serveWebSocket(ctx context.Context, config *evmconfig.Config, stock http.Handler, mend mender) (err error) {
	relay := socketRelay{bufconn.Listen(relayBuffer), mend}
	inner := &http.Server{Handler: stock, ReadHeaderTimeout: config.JSONRPC.HTTPTimeout}
	go func() { _ = inner.Serve(relay.stock) }()
	defer inner.Close()

	routes := http.NewServeMux()
	routes.Handle("/{$}", relay)
	outer := &http.Server{Addr: config.JSONRPC.WsAddress, Handler: routes, ReadHeaderTimeout: config.JSONRPC.HTTPTimeout}
	defer context.AfterFunc(ctx, func() { _ = outer.Close() })()
	if config.TLS.CertificatePath == "" || config.TLS.KeyPath == "" {
		err = outer.ListenAndServe()
	} else {
		err = outer.ListenAndServeTLS(config.TLS.CertificatePath, config.TLS.KeyPath)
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
	client.SetReadLimit(largestRequest)
	go passOn(ctx, client, stock, nil)
	passOn(ctx, stock, client, s.mend)
}

// passOn hangs up at the first failure, so that no message is silently left out.
func passOn(ctx context.Context, from, to *websocket.Conn, mend mender) {
	defer to.Close()
	for {
		kind, message, err := from.ReadMessage()
		if err == nil && mend != nil {
			message, err = mend(ctx, message)
		}
		if err != nil || to.WriteMessage(kind, message) != nil {
			return
		}
	}
}
