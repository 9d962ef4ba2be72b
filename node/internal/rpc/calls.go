package rpc

import (
	"bytes"
	"encoding/json"
	"strings"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// sentCall is what [rpctypes.RPCRequest] decodes. Used directly, it has a request read half as many times.
type sentCall struct {
	JSONRPC, Method string
	ID              any
	Params          json.RawMessage
}

// parse returns the calls of a well-formed request of up to so many, or of any number for 0.
func parse(body []byte, most int) []rpctypes.RPCRequest {
	if calls := plainCalls(body); calls != nil && (most <= 0 || len(calls) <= most) {
		return calls
	}
	return anyCalls(body, most)
}

// loneCall takes no batch.
func loneCall(text []byte) (call rpctypes.RPCRequest, err error) {
	rest := plain(text)
	if call, ok := rest.call(); ok && rest.ended() {
		return call, nil
	}
	err = json.Unmarshal(text, &call)
	return call, err
}

func anyCalls(body []byte, most int) (calls []rpctypes.RPCRequest) {
	sent := make([]sentCall, 1)
	var into any = &sent[0]
	if bytes.HasPrefix(bytes.TrimSpace(body), []byte("[")) {
		into = &sent
	}
	if json.Unmarshal(body, into) != nil || most > 0 && len(sent) > most {
		return nil
	}
	for _, s := range sent {
		call := rpctypes.RPCRequest{JSONRPC: s.JSONRPC, Method: s.Method, Params: s.Params}
		switch id := s.ID.(type) {
		case nil: // a notification, which CometBFT drops too
			continue
		case string:
			call.ID = rpctypes.JSONRPCStringID(id)
		case float64:
			call.ID = rpctypes.JSONRPCIntID(id)
		default:
			return nil
		}
		calls = append(calls, call)
	}
	return calls
}

// Params decodes a call's parameters as CometBFT would, whether they were given by name or by position.
// The names are listed with commas, and each has a pointer to a zero value, which is left so if it was not given.
func Params(call rpctypes.RPCRequest, names string, values ...any) (ok bool) {
	byName := PlainMembers(call.Params)
	var given []json.RawMessage
	if byName != nil || json.Unmarshal(call.Params, &byName) == nil {
		for name := range strings.SplitSeq(names, ",") {
			given = append(given, byName[name])
		}
	} else if json.Unmarshal(call.Params, &given) != nil || len(given) != len(values) {
		return false
	}
	for i, text := range given {
		if len(text) > 0 && decode(text, values[i]) != nil {
			return false
		}
	}
	return true
}

// decode spares a value that reads itself, as hexadecimal does, from being read twice more. It may be a megabyte long.
func decode(text []byte, value any) error {
	if itself, ok := value.(json.Unmarshaler); ok {
		return itself.UnmarshalJSON(text)
	}
	return cmtjson.Unmarshal(text, value)
}
