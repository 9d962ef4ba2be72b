package mempool

import (
	"context"
	"errors"
	"regexp"
	"strconv"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/lazy"
	"example.org/changeover/node/internal/tip"
)

const (
	// waitsBytes is room for all who wait by gRPC and REST: some 8,000. callsBytes also has room for those who are answered at admission.
	waitsBytes, callsBytes = 256 << 20, 320 << 20
	// A call is counted as its goroutine and so many copies of its text.
	goroutineBytes, copiesOfACall = 32 << 10, 3
)

var serviceModes = map[txtypes.BroadcastMode]Mode{txtypes.BroadcastMode_BROADCAST_MODE_SYNC: Sync, txtypes.BroadcastMode_BROADCAST_MODE_ASYNC: Async}

// ServeGRPC takes the place of the SDK's BroadcastTx, which would lose the caller, and make codes of errors.
func (f *Front) ServeGRPC(ctx context.Context, request *txtypes.BroadcastTxRequest) (*txtypes.BroadcastTxResponse, error) {
	var address string
	if caller, ok := peer.FromContext(ctx); ok && caller.Addr != nil {
		address = caller.Addr.String()
	}
	return f.answerService(ctx, address, request)
}

func (f *Front) answerService(ctx context.Context, address string, request *txtypes.BroadcastTxRequest) (*txtypes.BroadcastTxResponse, error) {
	mode, known := serviceModes[request.Mode]
	if len(request.TxBytes) == 0 {
		return nil, status.Error(codes.InvalidArgument, "invalid empty tx")
	} else if !known {
		return nil, status.Errorf(codes.InvalidArgument, "unsupported return type %s; supported types: sync, async", request.Mode)
	}
	ctx, seat, end := f.receive(ctx)
	defer end()
	ctx, cancel := lazy.Either(ctx, context.Background())
	defer cancel()
	r := Request{Tx: request.TxBytes, From: fair.ClientAt(address), Mode: mode, Since: time.Now(), Seat: seat}
	size := int64(goroutineBytes + copiesOfACall*len(r.Tx))
	room := f.calls.Take(r.From, size, cancel)
	if room == nil {
		return nil, status.Error(codes.Unavailable, f.notRead(r.Tx, errTooManyWaiters).Error())
	}
	defer room.Leave()
	if r.isSeated() {
		kept, leave := f.waits.Hold(r.From, size)
		defer leave()
		r.Seat, _ = lazy.Either(seat, kept) // nobody waits for it
	}
	r.Patient = mode != Async && r.isSeated()
	await, _ := f.begin(ctx, r)
	switch answer, err := await(); {
	case err == nil:
		return &txtypes.BroadcastTxResponse{TxResponse: sdk.NewResponseFormatBroadcastTx(answer.brief(r.Tx))}, nil
	case errors.Is(err, tip.ErrCatchingUp):
		return nil, status.Error(codes.Unavailable, err.Error())
	case errors.Is(err, ErrFull):
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	case errors.Is(err, errNotKept):
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	default:
		return nil, status.Error(codes.Unknown, err.Error())
	}
}

var sequenceMismatch = regexp.MustCompile(`(account sequence mismatch, expected (\d+),) (got (\d+))`)

// UrgeRefresh rewords a simulation's complaint that a sequence is too high. In the SDK's words Hermes passes over that, and
// counts on the broadcast's code 32, which no node of ours gives for it. In these it reads its sequence afresh.
func UrgeRefresh(err error) error {
	failure := status.Convert(err)
	match := sequenceMismatch.FindStringSubmatch(failure.Message())
	if match == nil {
		return err
	}
	expected, _ := strconv.ParseUint(match[2], 10, 64)
	if got, _ := strconv.ParseUint(match[4], 10, 64); got < expected {
		return err
	}
	return status.Error(failure.Code(), sequenceMismatch.ReplaceAllString(failure.Message(), "$1 but $3"))
}
