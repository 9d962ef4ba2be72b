package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"

	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// A Shortcut answers all the calls of one request, in their order, or returns nil to leave them to CometBFT.
// Unlike a route, it sees a batch of broadcasts whole, and may give a result that is encoded already.
// It must never change one afterwards.
type Shortcut func(ctx context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse

// Answer is the response that CometBFT makes of what a route returns.
func Answer(call rpctypes.RPCRequest, result any, err error) rpctypes.RPCResponse {
	if err != nil {
		return rpctypes.RPCInternalError(call.ID, err)
	}
	return rpctypes.NewRPCSuccessResponse(call.ID, result)
}

// smallBytes is room for a batch of a hundred payments. An answer of less is copied to be sent in one piece.
const smallBytes = 64 << 10

// dispatcher is the one place where the node parses a request. Whatever is amiss with one, CometBFT says.
type dispatcher struct {
	shortcuts  []Shortcut
	limits     *rpcserver.Config
	stock      http.Handler
	compressor compressor
	shares     *shares
	open       context.Context // until the stop
}

func (d dispatcher) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := readBody(r, d.limits.MaxBodyBytes+1)
	if err != nil {
		refuseRequest(w, fmt.Errorf("the request did not come whole: %w", err))
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	ctx, visit := r.Context(), visitOf(r.Context())
	if len(body) >= largeBytes && !visit.work(ctx, read) { // even to parse it
		return
	}
	if err := checkShape(body, d.limits.MaxRequestBatchSize); err != nil {
		refuseRequest(w, err)
		return
	}
	if r.URL.Path == websocketPath {
		d.stock.ServeHTTP(w, r)
		return
	}
	if method := strings.TrimPrefix(r.URL.Path, "/"); method != "" {
		d.answer(w, r, blockCallIn(r, method), method)
		return
	}
	var calls []rpctypes.RPCRequest
	if int64(len(body)) <= d.limits.MaxBodyBytes {
		calls = parse(body, d.limits.MaxRequestBatchSize)
	}
	switch {
	case len(calls) == 0:
		d.answer(w, r, nil, "")
	case len(calls) == 1 || goesWhole(calls):
		d.answer(w, r, calls, calls[0].Method)
	default:
		d.answerOneByOne(w, r, calls)
	}
}

// readBody believes only a small request's word for its length.
func readBody(r *http.Request, most int64) ([]byte, error) {
	if r.ContentLength <= 0 || r.ContentLength > min(most, smallBytes) {
		return io.ReadAll(io.LimitReader(r.Body, most))
	}
	body := make([]byte, r.ContentLength)
	_, err := io.ReadFull(r.Body, body)
	return body, err
}

// answer is for calls that are all of a kind with the method.
func (d dispatcher) answer(w http.ResponseWriter, r *http.Request, calls []rpctypes.RPCRequest, method string) {
	answer := func(w http.ResponseWriter, r *http.Request) {
		if ctx := r.Context(); visitOf(ctx).work(ctx, costOf(method)) && !d.takeShortcut(w, r, calls) {
			d.stock.ServeHTTP(w, r)
		}
	}
	if isBroadcast(method) { // only the mempool knows whether it may still take effect
		answer(w, r)
	} else {
		d.unlessStopped(w, r, calls, answer)
	}
}

// answerOneByOne gives each call of a batch a turn of its own, and sends its answer before it begins the next.
// CometBFT would hold them all in memory, three times over, and a hundred blocks can be gigabytes.
func (d dispatcher) answerOneByOne(w http.ResponseWriter, r *http.Request, calls []rpctypes.RPCRequest) {
	w.Header().Set("Content-Type", "application/json")
	before := "["
	ahead := map[int]func() []byte{}
	for i, call := range calls {
		if _, err := io.WriteString(w, before); err != nil || r.Context().Err() != nil {
			return
		}
		before = ","
		if ahead[i] == nil && isBroadcast(call.Method) {
			var waits bool
			ahead[i], waits = d.beginBroadcast(r, call)
			for later := i + 1; waits && later < len(calls); later++ { // so that they wait for the same block
				if isBroadcast(calls[later].Method) {
					ahead[later], _ = d.beginBroadcast(r, calls[later])
				}
			}
		}
		if ahead[i] == nil {
			d.answerAlone(r.Context(), w, r, call)
		} else if visitOf(r.Context()).work(r.Context(), light) {
			_, _ = w.Write(ahead[i]())
		}
	}
	_, _ = io.WriteString(w, "]")
}

func (d dispatcher) answerAlone(ctx context.Context, w io.Writer, batch *http.Request, call rpctypes.RPCRequest) {
	body, _ := json.Marshal(call) // it has just been parsed
	alone := batch.WithContext(ctx)
	alone.Header, alone.Body = http.Header{}, io.NopCloser(bytes.NewReader(body)) // so that it is not compressed by itself
	d.answer(element{w, http.Header{}}, alone, []rpctypes.RPCRequest{call}, call.Method)
}

// beginBroadcast returns once a broadcast has taken effect, and says whether its answer is still to come.
func (d dispatcher) beginBroadcast(batch *http.Request, call rpctypes.RPCRequest) (answer func() []byte, waits bool) {
	visitOf(batch.Context()).work(batch.Context(), light)
	ctx := context.WithValue(batch.Context(), visitKey{}, (*visit)(nil)) // that is for one goroutine, and a broadcast needs no turn
	var text bytes.Buffer
	pending := d.shares.begin(ctx, len(call.Params), func(ctx context.Context) {
		defer func() {
			if failure := recover(); failure != nil {
				text.Reset()
				text.Write(encodeAnswer(Answer(call, nil, fmt.Errorf("the call failed: %v", failure))))
			}
		}()
		d.answerAlone(ctx, &text, batch, call)
	})
	return func() []byte {
		if pending != nil {
			<-pending
		}
		return text.Bytes()
	}, pending != nil
}

// An element is one answer in a list, whose head has been sent.
type element struct {
	io.Writer
	unsent http.Header
}

func (e element) Header() http.Header { return e.unsent }
func (element) WriteHeader(int)       {}

func (d dispatcher) takeShortcut(w http.ResponseWriter, r *http.Request, calls []rpctypes.RPCRequest) (taken bool) {
	if len(calls) == 0 {
		return false
	}
	ctx := context.WithValue(r.Context(), headerKey{}, r.Header)
	for _, shortcut := range d.shortcuts {
		if answers := shortcut(ctx, calls); answers != nil {
			if answers[0].Error == nil && namesBlock(calls[0]) {
				w.Header().Set("Cache-Control", "public, max-age=86400") // as CometBFT does
			}
			d.write(w, r, answers)
			return true
		}
	}
	return false
}

// write gives the bytes that CometBFT would, without going over results again: they may be megabytes long.
func (d dispatcher) write(w http.ResponseWriter, r *http.Request, answers []rpctypes.RPCResponse) {
	w.Header().Set("Content-Type", "application/json")
	if result := answers[0].Result; len(answers) == 1 && len(result) > smallBytes {
		pieces := net.Buffers{appendHead(nil, answers[0].ID), result, []byte("}")}
		if len(result) >= worthCompressing && acceptsGzip(r) {
			w.Header().Set("Content-Encoding", "gzip")
			pieces = d.compressor.gzip(pieces[0], pieces[1], pieces[2])
		}
		defer visitOf(r.Context()).inPieces(slices.MaxFunc(pieces, func(a, b []byte) int { return len(a) - len(b) }))()
		_, _ = pieces.WriteTo(w) // a client that has gone is nobody's loss
		return
	}
	_, _ = w.Write(encodeAnswers(answers))
}

// encodeAnswers spells an error once for a run of calls that share it, as those of a batch do when a node is overloaded.
func encodeAnswers(answers []rpctypes.RPCResponse) []byte {
	const frameBytes = 48
	values, size := make([][]byte, len(answers)), 0
	for i, answer := range answers {
		switch {
		case answer.Error == nil:
			values[i] = answer.Result
		case i > 0 && answers[i-1].Error != nil && *answer.Error == *answers[i-1].Error:
			values[i] = values[i-1]
		default:
			values[i], _ = json.Marshal(answer.Error) // it has only strings and numbers
		}
		size += frameBytes + len(values[i])
	}
	text := append(make([]byte, 0, size), '[')
	for i, answer := range answers {
		if answer.Error != nil && answer.ID != nil {
			text = append(append(append(appendID(text, answer.ID), `,"error":`...), values[i]...), "},"...)
		} else {
			text = append(appendAnswer(text, answer), ',')
		}
	}
	if text[len(text)-1] = ']'; len(answers) == 1 { // a batch of one is answered as a single call
		return text[1 : len(text)-1]
	}
	return text
}

func appendAnswer(text []byte, answer rpctypes.RPCResponse) []byte {
	if answer.Result == nil {
		encoded, _ := json.Marshal(answer) // it has only strings and numbers
		return append(text, encoded...)
	}
	return append(append(appendHead(text, answer.ID), answer.Result...), '}')
}

// appendHead spells what comes before a result.
func appendHead(text []byte, id any) []byte { return append(appendID(text, id), `,"result":`...) }

func appendID(text []byte, id any) []byte {
	text = append(text, `{"jsonrpc":"2.0","id":`...)
	if number, ok := id.(rpctypes.JSONRPCIntID); ok {
		text = strconv.AppendInt(text, int64(number), 10)
	} else {
		name, _ := json.Marshal(id) // it is a string
		text = append(text, name...)
	}
	return text
}
