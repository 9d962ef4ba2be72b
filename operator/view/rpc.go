package view

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"google.golang.org/grpc/codes"

	"example.org/changeover/internal/ibcclient"
)

const (
	queryRoute      = "abci_query"
	broadcastRoutes = "broadcast_tx_"
)

// call is what the view reads of one call of CometBFT's RPC, in either of its spellings.
type call struct {
	route, path string
	data        []byte // of a query or a transaction
	height      int64
	malformed   error // of the data or the height
}

func (c call) isOurs() bool {
	return strings.HasPrefix(c.route, broadcastRoutes) || c.route == queryRoute && answers[c.path] != nil
}

// answerCall returns nil for what is the node's to answer. The ID of a response is still to be set.
func (v *View) answerCall(ctx context.Context, c call) *rpctypes.RPCResponse {
	var value []byte
	var err error
	switch {
	case !c.isOurs():
		return nil
	case c.malformed != nil:
		return new(rpctypes.RPCInvalidParamsError(nil, c.malformed))
	case c.route == queryRoute:
		value, c.height, err = answers[c.path](ctx, v, c.data, c.height)
	default:
		err = v.screen(ctx, c.data)
	}
	// It has no proof, whatever was asked: these answers are in no store.
	response := abci.ResponseQuery{Value: value, Height: c.height}
	refusal, refused := errors.AsType[*ibcclient.Refusal](err)
	switch {
	case err == nil:
	case errors.Is(err, errPass):
		return nil
	case c.route != queryRoute, statusOf(err).Code() == codes.Unavailable:
		return new(rpctypes.RPCInternalError(nil, errors.New(statusOf(err).Message())))
	case refused:
		response.Codespace, response.Code, response.Log = refusal.Codespace, refusal.Code, refusal.Log
	default:
		kind := sdkerrors.ErrInvalidRequest
		if statusOf(err).Code() == codes.NotFound {
			kind = sdkerrors.ErrKeyNotFound
		}
		response.Codespace, response.Code, response.Log = kind.Codespace(), kind.ABCICode(), kind.Wrap(err.Error()).Error()
	}
	return new(rpctypes.NewRPCSuccessResponse(nil, coretypes.ResultABCIQuery{Response: response}))
}

// callInJSON takes parameters by name or by place. What is no request, or wants no answer, is left to the node.
func callInJSON(text []byte) (request rpctypes.RPCRequest, c call) {
	if json.Unmarshal(text, &request) != nil || request.ID == nil {
		return request, c
	}
	var (
		byName  map[string]json.RawMessage
		byPlace []json.RawMessage
	)
	if json.Unmarshal(request.Params, &byName) != nil {
		_ = json.Unmarshal(request.Params, &byPlace)
	}
	read := func(place int, name string, into any) error {
		value := byName[name]
		if place < len(byPlace) {
			value = byPlace[place]
		}
		if len(value) == 0 || string(value) == "null" {
			return nil
		}
		return named(name, json.Unmarshal(value, into))
	}
	if c.route = request.Method; c.route != queryRoute {
		_ = read(0, "tx", &c.data) // the node says what is wrong with it
		return request, c
	}
	var height json.Number
	_ = read(0, "path", &c.path)
	c.malformed = errors.Join(read(1, "data", (*cmtbytes.HexBytes)(&c.data)), read(2, "height", &height))
	c.readHeight(height.String())
	return request, c
}

// callInURI reads a query string or a form.
func callInURI(r *http.Request) call {
	form := r.Clone(r.Context())
	read := func(name string) ([]byte, error) {
		var text string
		switch value := form.FormValue(name); {
		case value == "":
			return nil, nil
		case strings.HasPrefix(strings.ToLower(value), "0x"):
			decoded, err := hex.DecodeString(value[2:])
			return decoded, named(name, err)
		default:
			err := json.Unmarshal([]byte(value), &text)
			return []byte(text), named(name, err)
		}
	}
	c := call{route: r.URL.Path[1:]}
	if c.route != queryRoute {
		c.data, _ = read("tx") // the node says what is wrong with it
		return c
	}
	path, _ := read("path")
	c.path = string(path)
	c.data, c.malformed = read("data")
	c.readHeight(strings.Trim(form.FormValue("height"), `"`))
	return c
}

func (c *call) readHeight(text string) {
	if text != "" && c.malformed == nil {
		height, err := strconv.ParseInt(text, 10, 64)
		c.height, c.malformed = height, named("height", err)
	}
}

func named(parameter string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", parameter, err)
	}
	return nil
}

func (v *View) serveURI(w http.ResponseWriter, r *http.Request) {
	var response *rpctypes.RPCResponse
	if r.Method != http.MethodOptions && r.URL.Path != "" {
		response = v.answerCall(r.Context(), callInURI(r))
	}
	if response == nil {
		v.rpc.pass(w, r, nil)
		return
	}
	code := http.StatusOK
	if response.ID = rpctypes.JSONRPCIntID(-1); response.Error != nil {
		code = http.StatusInternalServerError
	}
	writeRPC(w, code, response)
}

func writeRPC(w http.ResponseWriter, code int, response any) {
	allowBrowsers(w)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(response)
}
