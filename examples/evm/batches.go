package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	evmserver "github.com/cosmos/evm/server"
	evmconfig "github.com/cosmos/evm/server/config"
	"golang.org/x/sync/semaphore"

	"example.org/changeover/node"
)

// This file is for changeover. cosmos/evm's server runs a batch's calls one by one, and each transaction waits for its block.
// So a batch would take a block for each, and never end if its nonces were out of order. Here they wait together.

const (
	largestBody = 5 << 20 // as in go-ethereum
	// mostUnderWay leaves room for sends to be admitted, however many are waiting.
	mostUnderWay = mostWaiting + 256
)

// batches stands before cosmos/evm's HTTP handler.
type batches struct {
	stock http.Handler
	// limit is the most calls that a batch may have, or 0.
	limit int
	// underWay bounds the goroutines that all batches start for their sends.
	underWay *semaphore.Weighted
}

// serveHTTP runs until ctx ends. It takes the place of cosmos/evm's server, and has its settings.
func serveHTTP(ctx context.Context, config *evmconfig.Config, stock *http.Server, handler http.Handler) error {
	listener, err := evmserver.Listen(config.JSONRPC.Address, config)
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: stock.ReadHeaderTimeout, ReadTimeout: stock.ReadTimeout, WriteTimeout: stock.WriteTimeout, IdleTimeout: stock.IdleTimeout,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(node.RunningIn(ctx).Share(listener)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (b batches) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, largestBody))
	if err != nil {
		http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
		return
	}
	calls := callsOf(body)
	if hasSend(body) {
		r = withTimeToSend(w, r)
	}
	if tooMany := b.limit > 0 && len(calls) > b.limit; tooMany || !slices.ContainsFunc(calls, isSend) {
		b.stock.ServeHTTP(w, withBody(r, body))
		return
	}
	answers := []json.RawMessage{}
	for _, part := range b.runApart(r, calls) {
		maps.Copy(w.Header(), part.header)
		w.Header().Del("Content-Length")
		if part.status != http.StatusOK { // for the request's method, path or headers, which all parts share
			w.WriteHeader(part.status)
			_, _ = part.WriteTo(w)
			return
		}
		answers = append(answers, callsOf(part.Bytes())...)
	}
	_ = json.NewEncoder(w).Encode(answers) // the client has gone
}

// withTimeToSend lifts json-rpc.http-timeout, which go-ethereum reads from the request's server.
func withTimeToSend(w http.ResponseWriter, r *http.Request) *http.Request {
	deadline, connection := time.Now().Add(longestSend+evmconfig.DefaultHTTPTimeout), http.NewResponseController(w)
	_, _ = connection.SetReadDeadline(deadline), connection.SetWriteDeadline(deadline) // a websocket's call has neither
	return r.WithContext(context.WithValue(r.Context(), http.ServerContextKey, &http.Server{WriteTimeout: time.Until(deadline), ReadHeaderTimeout: time.Until(deadline)}))
}

// runApart runs all the sends at once, and then the other calls as one batch.
func (b batches) runApart(r *http.Request, calls []json.RawMessage) (parts []*response) {
	run := func(part *response, calls ...json.RawMessage) {
		body, _ := json.Marshal(calls) // which have been parsed
		b.stock.ServeHTTP(part, withBody(r, body))
	}
	var sending sync.WaitGroup
	var others []json.RawMessage
	for _, call := range calls {
		if !isSend(call) {
			others = append(others, call)
			continue
		}
		part := newResponse()
		parts = append(parts, part)
		if b.underWay.Acquire(r.Context(), 1) != nil { // the client has gone
			break
		}
		sending.Go(func() {
			defer b.underWay.Release(1)
			run(part, call)
		})
	}
	if sending.Wait(); len(others) > 0 {
		part := newResponse()
		run(part, others...)
		parts = append(parts, part)
	}
	return parts
}

// answer is for a websocket's message.
func (b batches) answer(ctx context.Context, message []byte) json.RawMessage {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(message)) // which is well formed
	request.Header.Set("Content-Type", "application/json")
	answer := newResponse()
	b.ServeHTTP(answer, request)
	return answer.Bytes()
}

// callsOf returns nothing unless the message is a batch.
func callsOf(message []byte) (calls []json.RawMessage) {
	_ = json.Unmarshal(message, &calls) // the stock server words the error
	return calls
}

func hasSend(message []byte) bool {
	return isSend(message) || slices.ContainsFunc(callsOf(message), isSend)
}

func isSend(call json.RawMessage) bool {
	var named struct{ Method string }
	return json.Unmarshal(call, &named) == nil && named.Method == "eth_sendRawTransaction"
}

func withBody(r *http.Request, body []byte) *http.Request {
	r = r.Clone(r.Context())
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return r
}

// response is an [http.ResponseWriter] in memory.
type response struct {
	bytes.Buffer
	header http.Header
	status int
}

func newResponse() *response { return &response{header: http.Header{}, status: http.StatusOK} }

func (r *response) Header() http.Header    { return r.header }
func (r *response) WriteHeader(status int) { r.status = status }
