package api

import (
	"cmp"
	"context"
	"errors"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/internal/background"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

// message is a pointer to a protobuf message.
type message interface {
	Marshal() ([]byte, error)
	Unmarshal(encoded []byte) error
}

type pointerTo[T any] interface {
	*T
	message
}

type answerer func(context.Context) (any, error)

type interceptor struct {
	newRequest, newReply func() message
	copyRequest          func(to, from any)
	handle               func(ctx context.Context, request any, next answerer) (any, error)
}

// Intercept has handle answer a method of the SDK's, whether that is called by gRPC, by REST or as an ABCI query. It runs after the
// gate and before any of the application's locks is taken, so it may wait for a block. next is the SDK's own answer, and need not be called.
// An error that wraps [tip.ErrCatchingUp] reaches a gRPC client as Unavailable, and any other with its own status.
func Intercept[Request, Reply any, In pointerTo[Request], Out pointerTo[Reply]](
	a *API, method string, handle func(ctx context.Context, request In, next func(context.Context) (Out, error)) (Out, error),
) {
	a.interceptors[method] = append(a.interceptors[method], interceptor{
		newRequest:  func() message { return In(new(Request)) },
		newReply:    func() message { return Out(new(Reply)) },
		copyRequest: func(to, from any) { *to.(In) = *from.(In) },
		handle: func(ctx context.Context, request any, next answerer) (any, error) {
			return handle(ctx, request.(In), func(ctx context.Context) (Out, error) {
				reply, err := next(ctx)
				typed, _ := reply.(Out)
				return typed, err
			})
		},
	})
}

func intercept(ctx context.Context, chain []interceptor, request any, sdk answerer) (any, error) {
	if len(chain) == 0 {
		return sdk(ctx)
	}
	return chain[0].handle(ctx, request, func(ctx context.Context) (any, error) { return intercept(ctx, chain[1:], request, sdk) })
}

type overABCIKey struct{}

// OverABCI reports whether an intercepted call came as an ABCI query, as CosmJS's do. Its next then takes the application's locks itself.
func OverABCI(call context.Context) bool { return call.Value(overABCIKey{}) != nil }

// failedQuery is the application's refusal, as an interceptor sees it.
type failedQuery struct{ *abci.ResponseQuery }

func (f failedQuery) Error() string { return f.Log }

// GRPCStatus undoes BaseApp's translation.
func (f failedQuery) GRPCStatus() *status.Status {
	if f.Code == sdkerrors.ErrKeyNotFound.ABCICode() {
		return status.New(codes.NotFound, f.Log)
	}
	return status.New(codes.Unknown, f.Log)
}

type abciHandler = func(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error)

func (a *API) overABCI(ctx context.Context, req *abci.RequestQuery, query abciHandler) (res *abci.ResponseQuery, err error) {
	ctx = background.With(context.WithValue(ctx, overABCIKey{}, true), &background.Turn{Client: background.ABCI})
	defer cosmos.NoteCaller(ctx, req)()
	_, err = a.limits.within(ctx, rpc.ClientOf(ctx), req.Path, req.Data, func(ctx context.Context, data []byte) (_ []byte, err error) {
		req.Data = data
		res, err = a.interceptABCI(ctx, req, query)
		return res.GetValue(), err
	})
	if err != nil {
		return forABCI(err)
	}
	return res, nil
}

func (a *API) interceptABCI(ctx context.Context, req *abci.RequestQuery, query abciHandler) (*abci.ResponseQuery, error) {
	chain := a.interceptors[req.Path]
	if len(chain) == 0 || req.Path == BroadcastTx { // which BaseApp refuses
		return query(ctx, req)
	}
	request := chain[0].newRequest()
	if request.Unmarshal(req.Data) != nil {
		return query(ctx, req) // the SDK says what is wrong
	}
	res := &abci.ResponseQuery{Height: cmp.Or(req.Height, a.tip.Vouched())}
	reply, err := intercept(ctx, chain, request, func(ctx context.Context) (any, error) {
		var err error
		if req.Data, err = request.Marshal(); err != nil { // an interceptor may have changed it
			return nil, err
		}
		answer, err := query(ctx, req)
		if err != nil {
			return nil, err
		} else if !answer.IsOK() {
			return nil, failedQuery{answer}
		}
		reply := chain[0].newReply()
		res = answer
		return reply, reply.Unmarshal(answer.Value)
	})
	if err == nil {
		res.Value, err = reply.(message).Marshal()
	}
	return res, err
}

// forABCI makes a code of a failure that has a status.
func forABCI(err error) (*abci.ResponseQuery, error) {
	if failed, is := errors.AsType[failedQuery](err); is {
		return failed.ResponseQuery, nil
	}
	told, hasStatus := status.FromError(err)
	if !hasStatus {
		return nil, err
	}
	kind := sdkerrors.ErrUnknownRequest // these are the codes that BaseApp would give
	switch told.Code() {                //nolint:exhaustive // the rest are unknown
	case codes.NotFound:
		kind = sdkerrors.ErrKeyNotFound
	case codes.InvalidArgument, codes.FailedPrecondition:
		kind = sdkerrors.ErrInvalidRequest
	}
	return sdkerrors.QueryResult(errorsmod.Wrap(kind, err.Error()), false), nil
}

// forGRPC gives a refusal the status on which a client tries again.
func forGRPC(err error) error {
	if errors.Is(err, tip.ErrCatchingUp) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}
