package api

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// Hermes asks by gRPC for all of a channel's packets in one page, and takes an answer of 32 MB.
const longListBytes, longestList = 32 << 20, 1_000_000

// longList answers a request for more than largestPage items. The size of that many tells how many more would fit.
// It then asks afresh, since pages that are joined could be of different heights.
func (p paging) longList(ctx context.Context, request []byte, limit uint64, answer encodedHandler) ([]byte, error) {
	trial, head := ctx, &heldHeader{ServerTransportStream: grpc.ServerTransportStreamFromContext(ctx)}
	byGRPC := head.ServerTransportStream != nil
	if byGRPC {
		trial = grpc.NewContextWithServerTransportStream(ctx, head)
	}
	reply, err := answer(trial, p.withLimit(request, largestPage))
	if err != nil || !p.goesOn(reply) {
		_ = grpc.SetHeader(ctx, head.lines) // an ABCI query has none
		return reply, err
	}
	fit := min(limit, longestList, largestPage*longListBytes/uint64(len(reply)))
	if !byGRPC || fit <= largestPage {
		return nil, errPageTooLarge
	}
	if reply, err = answer(ctx, p.withLimit(request, fit)); err == nil && fit < limit && p.goesOn(reply) {
		return nil, errPageTooLarge
	}
	return reply, err
}

// heldHeader keeps back the header of an answer that may be dropped, which names that answer's height.
type heldHeader struct {
	grpc.ServerTransportStream
	lines metadata.MD
}

func (h *heldHeader) SetHeader(lines metadata.MD) error {
	h.lines = metadata.Join(h.lines, lines)
	return nil
}
