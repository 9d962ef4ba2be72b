package view

import (
	"bytes"
	"slices"

	"github.com/cosmos/cosmos-sdk/types/query"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// paged is an item of a list, which is sorted by these keys.
type paged[T any] struct {
	key  []byte
	item T
}

// page follows the SDK's rules: a limit of zero is 100 and asks for the total, and a request by key gets no total.
func page[T any](list []paged[T], request *query.PageRequest, wanted func(T) bool) (items []T, _ *query.PageResponse, _ error) {
	from, skip, limit, count := request.GetKey(), request.GetOffset(), request.GetLimit(), request.GetCountTotal()
	if len(from) > 0 && skip > 0 {
		return nil, nil, status.Error(codes.InvalidArgument, "invalid request, either offset or key is expected, got both")
	}
	if limit == 0 {
		limit, count = query.DefaultLimit, true
	}
	all, before := slices.All(list), -1
	if request.GetReverse() {
		all, before = slices.Backward(list), 1
	}
	var response query.PageResponse
	var seen uint64
	for _, next := range all {
		if len(from) > 0 && bytes.Compare(next.key, from) == before || !wanted(next.item) {
			continue
		}
		switch seen++; {
		case seen <= skip:
		case uint64(len(items)) < limit:
			items = append(items, next.item)
		case response.NextKey == nil:
			response.NextKey = next.key
		}
	}
	if count && len(from) == 0 {
		response.Total = seen
	}
	return items, &response, nil
}
