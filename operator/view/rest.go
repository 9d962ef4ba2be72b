package view

import (
	"context"
	"errors"
	"net/http"
	"strings"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	grpctypes "github.com/cosmos/cosmos-sdk/types/grpc"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	gateway "github.com/cosmos/gogogateway"
	"github.com/cosmos/gogoproto/proto"
	"github.com/grpc-ecosystem/grpc-gateway/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/runtime/protoiface"
)

const broadcastPath = "/cosmos/tx/v1beta1/txs"

// restJSON is set up as the SDK's is.
var restJSON = func() runtime.Marshaler {
	keys := codectypes.NewInterfaceRegistry()
	cryptocodec.RegisterInterfaces(keys)
	return &gateway.JSONPb{EmitDefaults: true, OrigName: true, AnyResolver: keys}
}()

// newGateway is the SDK's own routes and JSON, over the view's answers. Whatever it cannot answer goes to the node.
func (v *View) newGateway() (http.Handler, error) {
	mux := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, restJSON),
		runtime.WithIncomingHeaderMatcher(func(key string) (string, bool) {
			if strings.EqualFold(key, grpctypes.GRPCBlockHeightHeader) {
				return key, true
			}
			return runtime.DefaultHeaderMatcher(key)
		}),
		runtime.WithForwardResponseOption(func(ctx context.Context, w http.ResponseWriter, _ protoiface.MessageV1) error {
			headers, _ := runtime.ServerMetadataFromContext(ctx)
			w.Header()[http.CanonicalHeaderKey(grpctypes.GRPCBlockHeightHeader)] = headers.HeaderMD.Get(grpctypes.GRPCBlockHeightHeader)
			allowBrowsers(w)
			return nil
		}),
		runtime.WithProtoErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, err error) {
			if own, is := errors.AsType[ownError](err); is {
				writeRESTError(w, own.error)
			} else {
				v.passREST(w, r)
			}
		}))
	ctx, conn := context.Background(), gatewayConn{View: v}
	return mux, errors.Join(
		stakingtypes.RegisterQueryHandlerClient(ctx, mux, stakingtypes.NewQueryClient(conn)),
		slashingtypes.RegisterQueryHandlerClient(ctx, mux, slashingtypes.NewQueryClient(conn)),
		distrtypes.RegisterQueryHandlerClient(ctx, mux, distrtypes.NewQueryClient(conn)))
}

// ownError is an answerer's, as opposed to the gateway's.
type ownError struct{ error }

// gatewayConn is a gRPC connection to the answers.
type gatewayConn struct{ *View }

func (c gatewayConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if answers[method] == nil {
		return errPass
	}
	encoded, err := proto.Marshal(request.(proto.Message))
	if err != nil {
		return ownError{err}
	}
	sent, _ := metadata.FromOutgoingContext(ctx)
	encoded, headers, err := c.answerWithHeaders(ctx, method, encoded, sent)
	switch {
	case errors.Is(err, errPass):
		return err
	case err != nil:
		return ownError{err}
	}
	for _, option := range options {
		if wanted, is := option.(grpc.HeaderCallOption); is {
			*wanted.HeaderAddr = headers
		}
	}
	if err := proto.Unmarshal(encoded, reply.(proto.Message)); err != nil {
		return ownError{err}
	}
	return nil
}

func (gatewayConn) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errPass
}

// serveREST knows a broadcast by the SDK's spellings of its path, which may end in an empty verb, and by a proxy's.
func (v *View) serveREST(w http.ResponseWriter, r *http.Request, body []byte) {
	if r.Method != http.MethodPost || strings.TrimRight(r.URL.Path, ":/") != broadcastPath {
		v.gateway.ServeHTTP(w, r)
		return
	}
	var broadcast txtypes.BroadcastTxRequest
	if err := restJSON.Unmarshal(body, &broadcast); err != nil {
		writeRESTError(w, status.Error(codes.InvalidArgument, unreadable(err).Error()))
		return
	}
	if err := v.screen(r.Context(), broadcast.TxBytes); !errors.Is(err, errPass) {
		writeRESTError(w, err)
		return
	}
	screened, err := restJSON.Marshal(&broadcast)
	if err != nil {
		writeRESTError(w, err)
		return
	}
	rewrite(r, "", jsonType, screened)
	v.passREST(w, r)
}

func (v *View) passREST(w http.ResponseWriter, r *http.Request) {
	if v.rest == nil {
		writeRESTError(w, status.Error(codes.Unimplemented, "this is for the node to answer: start the view with --rest"))
		return
	}
	v.rest.pass(w, r, nil)
}

func writeRESTError(w http.ResponseWriter, err error) {
	failure := statusOf(err)
	writeJSON(w, runtime.HTTPStatusFromCode(failure.Code()), struct {
		Code    uint32   `json:"code"`
		Message string   `json:"message"`
		Details []string `json:"details"`
	}{uint32(failure.Code()), failure.Message(), []string{}})
}
