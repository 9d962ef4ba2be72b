package mempool

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync"

	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	gateway "github.com/grpc-ecosystem/grpc-gateway/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/node/internal/rpc"
)

const restPath = "/cosmos/tx/v1beta1/txs"

// ServeREST takes broadcasts aside, and reads and answers them as routes would. The server has limited their size.
// Protobuf's JSON costs more than a payment's signature, so the usual request and code 0 go without it.
func (f *Front) ServeREST(routes *gateway.ServeMux, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost || r.URL.Path != restPath {
			next.ServeHTTP(w, r)
			return
		}
		ctx := gateway.NewServerMetadataContext(r.Context(), gateway.ServerMetadata{})
		in, out := gateway.MarshalerForRequest(routes, r)
		if request, err := readREST(in, r.Body); err != nil && !errors.Is(err, io.EOF) {
			gateway.HTTPError(ctx, routes, out, w, r, status.Error(codes.InvalidArgument, err.Error()))
		} else if response, err := f.answerService(ctx, r.RemoteAddr, &request); err != nil {
			gateway.HTTPError(ctx, routes, out, w, r, err)
		} else {
			gateway.ForwardResponseMessage(ctx, routes, byPattern{out, &f.patterns}, w, r, response, routes.GetForwardResponseOptions()...)
		}
	})
}

func readREST(in gateway.Marshaler, body io.Reader) (request txtypes.BroadcastTxRequest, _ error) {
	var text bytes.Buffer
	text.Grow(2 * bytes.MinRead)
	if _, err := text.ReadFrom(body); err != nil {
		return request, err
	}
	members := rpc.PlainMembers(text.Bytes())
	encoded, isString := bytes.CutPrefix(members["tx_bytes"], []byte(`"`))
	tx, err := base64.StdEncoding.AppendDecode(nil, bytes.TrimSuffix(encoded, []byte(`"`)))
	mode, named := txtypes.BroadcastMode_value[string(bytes.Trim(members["mode"], `"`))]
	if len(members) == 2 && isString && err == nil && named {
		return txtypes.BroadcastTxRequest{TxBytes: tx, Mode: txtypes.BroadcastMode(mode)}, nil
	}
	err = in.NewDecoder(&text).Decode(&request)
	return request, err
}

// byPattern has a marshaler spell code 0 once, and then only puts each hash in.
type byPattern struct {
	gateway.Marshaler
	patterns *sync.Map // by marshaler
}

var placeholder = strings.Repeat("F", 64)

func (m byPattern) Marshal(message any) ([]byte, error) {
	response, _ := message.(*txtypes.BroadcastTxResponse)
	result := response.GetTxResponse()
	if result == nil || len(result.TxHash) != len(placeholder) || result.Size() != accepted(placeholder).TxResponse.Size() || !reflect.ValueOf(m.Marshaler).Comparable() {
		return m.Marshaler.Marshal(message)
	}
	pattern, known := m.patterns.Load(m.Marshaler)
	if !known {
		text, err := m.Marshaler.Marshal(accepted(placeholder))
		if err != nil {
			return nil, err
		}
		pattern, _ = m.patterns.LoadOrStore(m.Marshaler, text)
	}
	return bytes.Replace(pattern.([]byte), []byte(placeholder), []byte(result.TxHash), 1), nil
}

func accepted(hash string) *txtypes.BroadcastTxResponse {
	return &txtypes.BroadcastTxResponse{TxResponse: &sdk.TxResponse{TxHash: hash}}
}
