package api

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

// simulationTries is enough for one to fall between two blocks, if any can.
const simulationTries = 3

type simulation = func(context.Context) (*txtypes.SimulateResponse, error)

func simulates(method string) bool {
	return method == Simulate || strings.HasPrefix(strings.TrimPrefix(method, "/"), "app/simulate")
}

// FromNewest is the gate for what must run on the newest state, or it would tell a wallet an old sequence.
// The answer waits until that state is vouched for, which behind unmodified nodes takes the next block.
func (a *API) FromNewest(ctx context.Context, answer func() error) error {
	now := a.settled(ctx)
	if now.Unproven() && now.Vouched == now.Height { // or else the answer waits for the next block in any case
		now = a.fresh(ctx)
	}
	if _, err := now.Latest(); err != nil {
		return err
	}
	failure := answer()
	return cmp.Or(a.hold(ctx, a.tip.Newest()), failure)
}

// asBytes puts a request of the SDK's old form into the new, which is the one that the mempool reads.
func asBytes(ctx context.Context, request *txtypes.SimulateRequest, next simulation) (_ *txtypes.SimulateResponse, err error) {
	if request.TxBytes == nil && request.Tx != nil {
		if request.TxBytes, err = request.Tx.Marshal(); err != nil {
			return nil, err
		}
		request.Tx = nil
	}
	return next(ctx)
}

// SimulateBetweenBlocks is for an application whose simulations can run between a block's beginning and its commit.
// They then read parts of two states, so one that fails is run again after that commit.
func (a *API) SimulateBetweenBlocks(ctx context.Context, _ *txtypes.SimulateRequest, next simulation) (*txtypes.SimulateResponse, error) {
	for try := 1; ; try++ {
		before := a.tip.Last().Height
		reply, failure := next(ctx)
		begun := a.tip.Begun()
		if failure == nil || begun == before || try == simulationTries {
			return reply, failure
		}
		var late error
		rpc.Aside(ctx, func() {
			waiting, cancel := tip.Waiting(ctx, longestHold)
			defer cancel()
			late = a.tip.Await(waiting, begun)
		})
		if late != nil {
			return nil, fmt.Errorf("%w: this node has yet to commit block %d", tip.ErrCatchingUp, begun)
		}
	}
}
