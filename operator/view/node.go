package view

import (
	"context"
	"errors"
	"fmt"
	"strings"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/query"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/cosmos/gogoproto/proto"
	"google.golang.org/grpc"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
)

// node is asked by abci_query, which every kind has, and which says what height it has answered for.
type node struct{ rpc *rpchttp.HTTP }

func dial(address string) (n node, err error) {
	n.rpc, err = admit.Dial(address)
	return n, err
}

func (n node) query(ctx context.Context, height int64, method string, request, reply proto.Message) (answeredAt int64, _ error) {
	data, err := proto.Marshal(request)
	if err != nil {
		return 0, err
	}
	result, err := n.rpc.ABCIQueryWithOptions(ctx, method, data, rpcclient.ABCIQueryOptions{Height: height})
	if err != nil {
		return 0, err
	}
	switch response := result.Response; {
	case response.Code != 0:
		return 0, &ibcclient.Refusal{Codespace: response.Codespace, Code: response.Code, Log: response.Log}
	case response.Height < 1, height != 0 && response.Height != height:
		return 0, fmt.Errorf("the node has answered %s for height %d, which it was not asked for", method, response.Height)
	default:
		return response.Height, proto.Unmarshal(response.Value, reply)
	}
}

// latest is the height of the node's newest state. A node of ours fails this while it is behind.
func (n node) latest(ctx context.Context) (int64, error) {
	return n.query(ctx, 0, "/cosmos.auth.v1beta1.Query/Bech32Prefix", &authtypes.Bech32PrefixRequest{}, &authtypes.Bech32PrefixResponse{})
}

// state is a gRPC connection to one height.
type state struct {
	node
	height int64
}

func (s state) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	_, err := s.query(ctx, s.height, method, request.(proto.Message), reply.(proto.Message))
	return err
}

func (state) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}

func isRefusal(err error) bool {
	_, is := errors.AsType[*ibcclient.Refusal](err)
	return is
}

// lacksQuery reports whether an error says that the chain has no such module, or its release no such query.
func lacksQuery(err error) bool {
	return errors.Is(err, sdkerrors.ErrUnknownRequest) && strings.Contains(err.Error(), "unknown query path")
}

func ifItHas(err error) error {
	if lacksQuery(err) {
		return nil
	}
	return err
}

// wholeList asks for few pages, since each costs the module a reading of all its signing infos.
func wholeList[T any](fetch func(*query.PageRequest) ([]T, *query.PageResponse, error)) ([]T, error) {
	return ibcclient.AllPages(func(page *query.PageRequest) ([]T, *query.PageResponse, error) {
		page.Limit = 10_000
		return fetch(page)
	})
}
