package cosmos

import (
	"context"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"
	"google.golang.org/grpc"
)

// AnswerFirst lets a function answer clients' calls of one method, if the router has it. What it does not answer goes to the
// method's own service, as does every call from a block or a transaction. It comes before any query is served.
func AnswerFirst[R any, Request interface {
	*R
	proto.Message
}, Reply proto.Message](router *baseapp.GRPCQueryRouter, method string, answer func(sdk.Context, Request) (_ Reply, answered bool, _ error)) error {
	routes, services, err := queryTables(router)
	own := routes[method]
	if err != nil || own == nil {
		return err
	}
	routes[method] = func(ctx sdk.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
		request := Request(new(R))
		if !fromClient(ctx) || proto.Unmarshal(req.Data, request) != nil {
			return own(ctx, req)
		}
		switch reply, answered, err := answer(ctx, request); {
		case err != nil:
			return nil, err
		case answered:
			value, err := proto.Marshal(reply)
			return &abci.ResponseQuery{Height: req.Height, Value: value}, err
		}
		return own(ctx, req)
	}
	for _, service := range services {
		name := func(m grpc.MethodDesc) string { return "/" + (*service).ServiceName + "/" + m.MethodName }
		i := slices.IndexFunc((*service).Methods, func(m grpc.MethodDesc) bool { return name(m) == method })
		if i < 0 {
			continue
		}
		changed := **service // the original is shared by every application in the process
		changed.Methods = slices.Clone(changed.Methods)
		changed.Methods[i] = within(changed.Methods[i], func(ctx context.Context, request any, own grpc.UnaryHandler) (any, error) {
			if reply, answered, err := answer(sdk.UnwrapSDKContext(ctx), request.(Request)); answered || err != nil {
				return reply, err
			}
			return own(ctx, request)
		})
		*service = &changed
	}
	return nil
}
