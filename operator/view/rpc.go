package view

import (
	"cmp"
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

const queryRoute = "abci_query"

// call is what the view reads of one call of CometBFT's RPC, in either of its spellings.
type call struct {
	route, path string
	data        []byte // of a query or a transaction
	height      int64
	malformed   error // of the data or the height
}

// carriesTx counts check_tx, which puts a transaction in an application's own mempool.
func (c call) carriesTx() bool {
	return strings.HasPrefix(c.route, "broadcast_tx_") || c.route == "check_tx"
}

func (c call) isOurs() bool { return c.carriesTx() || c.route == queryRoute && answers[c.path] != nil }

// answerCall returns nil for what is the node's to answer. The ID of a response is still to be set.
func (v *View) answerCall(ctx context.Context, c call) *rpctypes.RPCResponse {
	var value []byte
	var err error
	switch {
	case !c.isOurs():
		return nil
	case c.malformed != nil && c.carriesTx():
		return new(rpctypes.RPCInvalidParamsError(nil, unreadable(c.malformed)))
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
	return new(rpctypes.NewRPCSuccessResponse(nil, &coretypes.ResultABCIQuery{Response: response})) // only a pointer has its empty fields written
}

// callInJSON takes parameters by name or by place.
func callInJSON(request rpctypes.RPCRequest) call {
	var (
		byName  map[string]json.RawMessage
		byPlace []json.RawMessage
	)
	c := call{route: request.Method}
	if len(request.Params) > 0 && json.Unmarshal(request.Params, &byName) != nil {
		c.malformed = named("params", json.Unmarshal(request.Params, &byPlace))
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
	if c.route != queryRoute {
		c.malformed = cmp.Or(c.malformed, read(0, "tx", &c.data))
		return c
	}
	var height json.Number
	_ = read(0, "path", &c.path)
	c.malformed = errors.Join(read(1, "data", (*cmtbytes.HexBytes)(&c.data)), read(2, "height", &height))
	c.readHeight(height.String())
	return c
}

// callInURI reads a query string or a form. The first wins, as in CometBFT.
func callInURI(r *http.Request) call {
	query, form := r.URL.Query(), r.Clone(r.Context())
	valueOf := func(name string) string { return cmp.Or(query.Get(name), form.FormValue(name)) }
	read := func(name string) (decoded []byte, err error) {
		var text string
		switch value := valueOf(name); {
		case value == "":
		case strings.HasPrefix(strings.ToLower(value), "0x"):
			decoded, err = hex.DecodeString(value[2:])
		case strings.HasPrefix(value, "["):
			err = json.Unmarshal([]byte(value), &decoded)
		default:
			err = json.Unmarshal([]byte(value), &text)
			decoded = []byte(text)
		}
		return decoded, named(name, err)
	}
	c := call{route: r.URL.Path[1:]}
	if c.route != queryRoute {
		c.data, c.malformed = read("tx")
		return c
	}
	path, _ := read("path")
	c.path = string(path)
	c.data, c.malformed = read("data")
	c.readHeight(strings.Trim(valueOf("height"), `"`))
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
	c := callInURI(r)
	if r.Method == http.MethodOptions { // a browser's question, which a node with no CORS takes for a call
		c.data, c.path, c.malformed = nil, "", nil
	}
	if response := v.answerCall(r.Context(), c); response != nil {
		code := http.StatusOK
		if response.ID = rpctypes.JSONRPCIntID(-1); response.Error != nil {
			code = http.StatusInternalServerError
		}
		writeJSON(w, code, response)
		return
	}
	if c.carriesTx() {
		if screened := "tx=0x" + hex.EncodeToString(c.data); r.Method == http.MethodPost {
			rewrite(r, "", "application/x-www-form-urlencoded", []byte(screened))
		} else {
			rewrite(r, screened, "", nil)
		}
	}
	v.rpc.pass(w, r, nil)
}
