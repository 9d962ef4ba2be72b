package rpc

import (
	"context"
	"fmt"
	"net/http"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/lazy"
	"example.org/changeover/node/internal/tip"
)

// ErrStopping answers every call that a stop has cut short or come before, other than a broadcast.
var ErrStopping = fmt.Errorf("%w: this node is stopping", tip.ErrCatchingUp)

// Shutdown refuses new calls and those that are under way, but for broadcasts, which the mempool has answered by now.
// It returns once all those answers are sent. When ctx ends, it hangs up on whoever is left.
func (s *Server) Shutdown(ctx context.Context) {
	s.end()
	s.underway.Await(ctx) // first, since net/http takes a connection that answers by itself for idle
	s.drained()
	_ = s.web.Shutdown(ctx)
	s.hangUp()
}

// Wait returns once no call is running, so that the stores may be closed. It comes after [Server.Shutdown].
func (s *Server) Wait() { s.underway.Await(context.Background()) }

// Close hangs up at once. It may be called again.
func (s *Server) Close() {
	s.end()
	_ = s.inProcess.Close()
	s.hangUp()
}

func (s *Server) hangUp() {
	for _, listener := range s.listeners {
		listener.HangUp()
	}
}

// unlessStopped ends a call's context at a stop, and then refuses it whatever it comes to: work that is cut short may have found only a part.
func (d dispatcher) unlessStopped(w http.ResponseWriter, r *http.Request, calls []rpctypes.RPCRequest, answer http.HandlerFunc) {
	timely := &beforeStop{ResponseWriter: w, open: d.open}
	if d.open.Err() == nil {
		ctx, cancel := lazy.Either(r.Context(), d.open)
		defer cancel()
		answer(timely, r.WithContext(ctx))
	}
	if timely.admits() {
		return
	}
	w.Header().Del("Cache-Control")
	w.Header().Del("Content-Encoding")
	w.Header().Set("Content-Type", "application/json")
	if len(calls) == 0 || r.Method == http.MethodGet {
		calls = []rpctypes.RPCRequest{{ID: rpctypes.JSONRPCIntID(-1)}}
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	refusals := make([]rpctypes.RPCResponse, len(calls))
	for i, call := range calls {
		refusals[i] = Answer(call, nil, ErrStopping)
	}
	_, _ = w.Write(encodeAnswers(refusals))
}

// beforeStop drops an answer unless that began before the stop. An answer is whole before any of it is written.
type beforeStop struct {
	http.ResponseWriter
	open  context.Context
	begun bool
}

func (b *beforeStop) admits() bool {
	b.begun = b.begun || b.open.Err() == nil
	return b.begun
}

func (b *beforeStop) WriteHeader(status int) {
	if b.admits() {
		b.ResponseWriter.WriteHeader(status)
	}
}

func (b *beforeStop) Write(answer []byte) (int, error) {
	if !b.admits() {
		return len(answer), nil
	}
	return b.ResponseWriter.Write(answer)
}
