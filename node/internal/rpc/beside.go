package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// Beside returns a server for another port, whose requests and unread answers take the same room as the RPC's.
// Its listener must be one of package fair. isJSON tells the requests whose values are to be counted.
func (s *Server) Beside(handler http.Handler, maxBodyBytes int64, isJSON func(*http.Request) bool) *http.Server {
	handler = rpcserver.RecoverAndLogHandler(handler, s.log)
	whole := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
		if err == nil && isJSON(r) {
			err = checkShape(body, 0)
		}
		if err != nil {
			refuseRequest(w, fmt.Errorf("error reading request body: %w", err))
			return
		}
		visitOf(r.Context()).work(r.Context(), light)
		r = r.WithContext(context.WithValue(r.Context(), visitKey{}, (*visit)(nil))) // that is for one goroutine
		r.Body = io.NopCloser(bytes.NewReader(body))
		handler.ServeHTTP(w, r)
	})
	return &http.Server{
		Handler:     http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.shares.serve(w, r, maxBodyBytes, whole) }),
		ConnContext: s.shares.withConn,
	}
}

func refuseRequest(w http.ResponseWriter, cause error) {
	if errors.Is(cause, errBusy) {
		w.Header().Set("Connection", "close")
		http.Error(w, errBusy.Error(), http.StatusTooManyRequests)
		return
	}
	_ = rpcserver.WriteRPCResponseHTTPError(w, http.StatusBadRequest, rpctypes.RPCInvalidRequestError(nil, cause)) // a client that has gone is nobody's loss
}
