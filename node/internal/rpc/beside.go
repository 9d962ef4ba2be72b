package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// Beside returns a server for another port, whose requests and unread answers take the same room as the RPC's.
// Its listener must be one of package fair. isJSON tells the requests whose values are to be counted, and that [KeepTurn] applies to.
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
		v, kept := visitOf(r.Context()), &keptTurn{}
		v.work(r.Context(), light)
		v.endTurn = func() { kept.replace(nil) }
		ctx := context.WithValue(r.Context(), visitKey{}, (*visit)(nil)) // that is for one goroutine
		if isJSON(r) {
			ctx = context.WithValue(ctx, keptTurnKey{}, kept)
		}
		r = r.WithContext(ctx)
		r.Body = io.NopCloser(bytes.NewReader(body))
		handler.ServeHTTP(w, r)
	})
	return &http.Server{
		Handler:     http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.shares.serve(w, r, maxBodyBytes, whole) }),
		ConnContext: s.shares.withConn,
	}
}

type keptTurn struct{ end atomic.Pointer[func()] }

type keptTurnKey struct{}

func (k *keptTurn) replace(end *func()) {
	if earlier := k.end.Swap(end); earlier != nil {
		(*earlier)()
	}
}

// KeepTurn has a turn last until a request's answer is whole and has room, in place of any that the request has kept so far.
// That is for one that came [Server.Beside] the RPC, whose JSON costs more than what it spells. Any other's turn ends at once.
func KeepTurn(request context.Context, end func()) {
	if kept, has := request.Value(keptTurnKey{}).(*keptTurn); has {
		kept.replace(&end)
	} else {
		end()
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
