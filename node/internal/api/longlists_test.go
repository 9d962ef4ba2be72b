package api

import (
	"context"
	"math"
	"strconv"
	"testing"

	"github.com/cosmos/cosmos-sdk/types/query"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"example.org/changeover/node/internal/fair"
)

func TestALongListOfSmallItemsIsGivenWholeByGRPC(t *testing.T) {
	for name, c := range map[string]struct {
		limit, stored, itemBytes uint64
		refusal                  error
	}{
		"short":          {math.MaxUint32, 3, 60, nil},
		"a backlog":      {math.MaxUint32, 500_000, 60, nil},
		"one large page": {60_000, 500_000, 60, nil},
		"too many bytes": {math.MaxUint64, 600_000, 60, errPageTooLarge},
		"too many items": {math.MaxUint64, longestList + 1, 1, errPageTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			data, err := (&banktypes.QueryDenomOwnersRequest{Pagination: &query.PageRequest{Limit: c.limit}}).Marshal()
			require.NoError(t, err)
			var head heldHeader
			call := grpc.NewContextWithServerTransportStream(t.Context(), &head)
			data, err = newLimits().within(call, fair.Client{}, "/cosmos.bank.v1beta1.Query/DenomOwners", data, func(ctx context.Context, data []byte) ([]byte, error) {
				var request banktypes.QueryDenomOwnersRequest
				require.NoError(t, request.Unmarshal(data))
				read, page := min(c.stored, request.Pagination.Limit), &query.PageResponse{}
				if read < c.stored {
					page.NextKey = []byte("next")
				}
				require.LessOrEqual(t, read*c.itemBytes, uint64(longListBytes))
				require.NoError(t, grpc.SetHeader(ctx, metadata.Pairs("read", strconv.FormatUint(read, 10))))
				return (&banktypes.QueryDenomOwnersResponse{DenomOwners: []*banktypes.DenomOwner{{Address: string(make([]byte, read*c.itemBytes))}}, Pagination: page}).Marshal()
			})
			if require.ErrorIs(t, err, c.refusal); err == nil {
				wanted := min(c.limit, c.stored)
				require.Greater(t, uint64(len(data)), wanted*c.itemBytes)
				require.Equal(t, metadata.Pairs("read", strconv.FormatUint(wanted, 10)), head.lines)
			}
		})
	}
}

func TestABlocksTransactionsAreNotCutShort(t *testing.T) {
	asked, err := (&txtypes.GetBlockWithTxsRequest{Pagination: &query.PageRequest{Limit: 2 * largestPage}}).Marshal()
	require.NoError(t, err)
	_, err = newLimits().within(t.Context(), fair.Client{}, "/cosmos.tx.v1beta1.Service/GetBlockWithTxs", asked, func(_ context.Context, data []byte) ([]byte, error) {
		require.Equal(t, asked, data)
		return nil, nil
	})
	require.NoError(t, err)
}
