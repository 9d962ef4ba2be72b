package ibcclient

import (
	"context"
	"errors"
	"fmt"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/query"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	"github.com/cosmos/gogoproto/proto"
	"google.golang.org/grpc"

	"example.org/changeover/internal/nodestatus"
)

const (
	pageSize    = 1000
	maxPages    = 200
	longerPages = 5        // times
	largestList = 32 << 20 // bytes of protobuf
)

// Refusal is a chain's "no" to a query or a transaction. It matches the SDK's registered errors,
// as in errors.Is(err, sdkerrors.ErrInsufficientFunds).
type Refusal struct {
	Codespace string
	Code      uint32
	Log       string
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s (%s %d)", r.Log, r.Codespace, r.Code) }

// Is reports whether target is the registered error with this codespace and code.
func (r *Refusal) Is(target error) bool {
	registered, ok := target.(interface {
		Codespace() string
		ABCICode() uint32
	})
	return ok && registered.Codespace() == r.Codespace && registered.ABCICode() == r.Code
}

// IsNotFound reports whether a query failed because what it asked for does not exist.
func IsNotFound(err error) bool { return errors.Is(err, sdkerrors.ErrKeyNotFound) }

// Invoke answers a gRPC query from the newest state.
func (c *Chain) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	return c.At(0).Invoke(ctx, method, request, reply)
}

// NewStream always fails: ABCI has no streams.
func (c *Chain) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.New("streams are not available over RPC")
}

// At is a gRPC connection to the state that the block at height left.
func (c *Chain) At(height int64) gogogrpc.ClientConn { return pastState{c, height} }

type pastState struct {
	*Chain
	height int64
}

func (p pastState) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	in, isRequest := request.(proto.Message)
	out, isReply := reply.(proto.Message)
	if !isRequest || !isReply {
		return fmt.Errorf("%s: %T and %T must be protobuf messages", method, request, reply)
	}
	data, err := proto.Marshal(in)
	if err != nil {
		return err
	}
	_, err = callAt(ctx, p.Chain, p.height, func(ctx context.Context, e *endpoint, height int64) (struct{}, error) {
		response, err := e.query(ctx, method, data, height, false)
		if err != nil {
			return struct{}{}, err
		}
		if len(response.Value) > largestAnswer || countFields(response.Value, mostFields) > mostFields {
			return struct{}{}, errAnswerTooLarge
		}
		return struct{}{}, proto.Unmarshal(response.Value, out)
	})
	return err
}

// callAt reads the state at a height, or the newest if that is zero. In a stall no endpoint may be sure which is
// the newest, and tools must work then most of all. So it then asks at the greatest height at which they have stopped.
func callAt[T any](ctx context.Context, c *Chain, height int64, request func(context.Context, *endpoint, int64) (T, error)) (T, error) {
	atHeight := func(ctx context.Context, e *endpoint) (T, error) { return request(ctx, e, height) }
	answer, err := callEndpoints(ctx, c, atHeight)
	if stalled := nodestatus.StalledAt(err); height == 0 && stalled > 0 && !isRefusal(err) {
		height = stalled
		return callEndpoints(ctx, c, atHeight)
	}
	return answer, err
}

// AllPages gathers every page of a paginated query.
func AllPages[T any](fetch func(*query.PageRequest) ([]T, *query.PageResponse, error)) ([]T, error) {
	return allPages(1, fetch)
}

// AllSmallItems is [AllPages] for items of a few dozen bytes. Its later pages are longer, since each takes a round trip.
func AllSmallItems[T any](fetch func(*query.PageRequest) ([]T, *query.PageResponse, error)) ([]T, error) {
	return allPages(longerPages, fetch)
}

func allPages[T any](laterTimes uint64, fetch func(*query.PageRequest) ([]T, *query.PageResponse, error)) ([]T, error) {
	var all []T
	var size int
	pages := maxPages / laterTimes
	for page, left := (&query.PageRequest{Limit: pageSize}), pages; left > 0; page.Limit, left = laterTimes*pageSize, left-1 {
		items, next, err := fetch(page)
		if err != nil {
			return nil, err
		}
		for i := range items {
			size += sizeOf(&items[i])
		}
		if uint64(len(items)) > 2*page.Limit || size > largestList { // some of ibc-go's queries give one more than was asked for
			return nil, errAnswerTooLarge
		}
		all = append(all, items...)
		if page.Key = next.GetNextKey(); len(page.Key) == 0 {
			return all, nil
		}
	}
	return nil, fmt.Errorf("the answer has more than %d pages", pages)
}

// sizeOf takes a pointer to a message, or to a pointer to one. Anything else is small.
func sizeOf[T any](item *T) int {
	for _, value := range []any{item, *item} {
		if message, is := value.(proto.Sizer); is {
			return message.Size()
		}
	}
	return 0
}
