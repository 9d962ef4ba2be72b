package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"slices"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// A Shortcut answers all the calls of one request, in their order, or returns nil to leave them to CometBFT.
// Unlike a route, it sees a batch whole, and may give a result that is encoded already.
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
	if calls := d.read(r); len(calls) > 0 {
		for _, shortcut := range d.shortcuts {
			if answers := shortcut(r.Context(), calls); answers != nil {
				write(w, answers)
				return
			}
		}
	}
	d.stock.ServeHTTP(w, r)
}

// read returns the calls of a well-formed request, and leaves its body to be read again.
func (d dispatcher) read(r *http.Request) (calls []rpctypes.RPCRequest) {
	if r.URL.Path != "/" {
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, d.limits.MaxBodyBytes+1))
	r.Body = io.NopCloser(bytes.NewReader(body))
	if err != nil || int64(len(body)) > d.limits.MaxBodyBytes {
		return nil
	}
	if bytes.HasPrefix(bytes.TrimSpace(body), []byte("[")) {
		err = json.Unmarshal(body, &calls)
	} else {
		calls = make([]rpctypes.RPCRequest, 1)
		err = json.Unmarshal(body, &calls[0])
	}
	tooMany := d.limits.MaxRequestBatchSize > 0 && len(calls) > d.limits.MaxRequestBatchSize
	if err != nil || tooMany || slices.ContainsFunc(calls, isNotification) {
		return nil
	}
	return calls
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
