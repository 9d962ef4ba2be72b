package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// A Shortcut answers all the calls of one request, in their order, or returns nil to leave them to CometBFT.
// Unlike a route, it sees a batch of broadcasts whole, and may give a result that is encoded already.
type Shortcut func(ctx context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse

// Answer is the response that CometBFT makes of what a route returns.
func Answer(call rpctypes.RPCRequest, result any, err error) rpctypes.RPCResponse {
	if err != nil {
		return rpctypes.RPCInternalError(call.ID, err)
	}
	return rpctypes.NewRPCSuccessResponse(call.ID, result)
}

// Param decodes the parameter of a method that has only one, whether it was given by name or by position.
func Param[T any](call rpctypes.RPCRequest, name string) (value T, ok bool) {
	var byName map[string]json.RawMessage
	var byPosition []json.RawMessage
	if json.Unmarshal(call.Params, &byName) == nil {
		byPosition = append(byPosition, byName[name])
	} else if json.Unmarshal(call.Params, &byPosition) != nil {
		return value, false
	}
	ok = len(byPosition) == 1 && cmtjson.Unmarshal(byPosition[0], &value) == nil
	return value, ok
}

// dispatcher is the one place where the node parses a request. Whatever is amiss with one, CometBFT says.
type dispatcher struct {
	shortcuts []Shortcut
	limits    *rpcserver.Config
	stock     http.Handler
}

func (d dispatcher) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(io.LimitReader(r.Body, d.limits.MaxBodyBytes+1))
	if err != nil {
		http.Error(w, "the request did not come whole", http.StatusBadRequest)
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	ctx, visit := r.Context(), visitOf(r.Context())
	if len(body) >= largeBytes && !visit.work(ctx, read) { // even to parse it
		return
	}
	if method := strings.TrimPrefix(r.URL.Path, "/"); method != "" {
		d.answer(w, r, nil, costOf(method))
		return
	}
	switch calls := d.parse(body); {
	case len(calls) == 0:
		d.answer(w, r, nil, read)
	case len(calls) == 1 || goesWhole(calls):
		d.answer(w, r, calls, costOf(calls[0].Method))
	default:
		d.answerOneByOne(w, r, calls)
	}
}

func (d dispatcher) answer(w http.ResponseWriter, r *http.Request, calls []rpctypes.RPCRequest, on cost) {
	if ctx := r.Context(); visitOf(ctx).work(ctx, on) && !d.takeShortcut(ctx, w, calls) {
		d.stock.ServeHTTP(w, r)
	}
}

// answerOneByOne gives each call of a batch a turn of its own, and sends its answer before it begins the next.
// CometBFT would hold them all in memory, three times over, and a hundred blocks can be gigabytes.
func (d dispatcher) answerOneByOne(w http.ResponseWriter, r *http.Request, calls []rpctypes.RPCRequest) {
	w.Header().Set("Content-Type", "application/json")
	before := "["
	for i, call := range calls {
		if _, err := io.WriteString(w, before); err != nil || r.Context().Err() != nil {
			return
		}
		body, _ := json.Marshal(call) // it has just been parsed
		alone := r.WithContext(r.Context())
		alone.Body, before = io.NopCloser(bytes.NewReader(body)), ","
		d.answer(element{w, http.Header{}}, alone, calls[i:i+1], costOf(call.Method))
	}
	_, _ = io.WriteString(w, "]")
}

// An element is one answer in a list, whose head has been sent.
type element struct {
	io.Writer
	unsent http.Header
}

func (e element) Header() http.Header { return e.unsent }
func (element) WriteHeader(int)       {}

func (d dispatcher) takeShortcut(ctx context.Context, w http.ResponseWriter, calls []rpctypes.RPCRequest) (taken bool) {
	if len(calls) == 0 {
		return false
	}
	for _, shortcut := range d.shortcuts {
		if answers := shortcut(ctx, calls); answers != nil {
			write(w, answers)
			return true
		}
	}
	return false
}

// parse returns the calls of a well-formed request.
func (d dispatcher) parse(body []byte) (calls []rpctypes.RPCRequest) {
	if int64(len(body)) > d.limits.MaxBodyBytes {
		return nil
	}
	var err error
	if bytes.HasPrefix(bytes.TrimSpace(body), []byte("[")) {
		err = json.Unmarshal(body, &calls)
	} else {
		calls = make([]rpctypes.RPCRequest, 1)
		err = json.Unmarshal(body, &calls[0])
	}
	tooMany := d.limits.MaxRequestBatchSize > 0 && len(calls) > d.limits.MaxRequestBatchSize
	if err != nil || tooMany {
		return nil
	}
	return slices.DeleteFunc(calls, isNotification) // as CometBFT does
}

func isNotification(call rpctypes.RPCRequest) bool { return call.ID == nil }

// write gives the bytes that CometBFT would, without going over results again: they may be megabytes long.
func write(w http.ResponseWriter, answers []rpctypes.RPCResponse) {
	var pieces net.Buffers
	for i, answer := range answers {
		if i > 0 {
			pieces = append(pieces, []byte(","))
		}
		result := answer.Result
		answer.Result = nil
		envelope, _ := json.Marshal(answer) // it has only strings and numbers
		if result == nil {
			pieces = append(pieces, envelope)
		} else {
			pieces = append(pieces, envelope[:len(envelope)-1], []byte(`,"result":`), result, []byte("}"))
		}
	}
	if len(answers) > 1 { // a batch of one is answered as a single call
		pieces = slices.Concat(net.Buffers{[]byte("[")}, pieces, net.Buffers{[]byte("]")})
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = pieces.WriteTo(w) // a client that has gone is nobody's loss
}
