package keeper

import (
	"bytes"
	"math"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// Ante lets heartbeats, claims to leases and reports of double votes in with no account and no fee. Every other
// transaction goes to the ordinary handler, in every phase.
func (k *Keeper) Ante(ordinary sdk.AnteHandler) sdk.AnteHandler {
	return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		if msgs := tx.GetMsgs(); types.IsFree(msgs) {
			return k.anteFree(ctx, msgs[0])
		}
		return ordinary(ctx, tx, simulate)
	}
}

func (k *Keeper) anteFree(ctx sdk.Context, msg sdk.Msg) (sdk.Context, error) {
	// A flat charge: by the byte, its cost would grow with the set that it is looked up in.
	ctx = ctx.WithGasMeter(storetypes.NewGasMeter(types.HeartbeatGas)).
		WithKVGasConfig(storetypes.GasConfig{}).
		WithPriority(math.MaxInt64)
	ctx.GasMeter().ConsumeGas(types.HeartbeatGas, "heartbeat")

	canonical, err := types.FreeTx(msg)
	if err != nil {
		return ctx, err
	}
	if !bytes.Equal(ctx.TxBytes(), canonical) {
		return ctx, types.ErrMalformedHeartbeat.Wrap("its transaction carries more than the heartbeat")
	}
	if mode := ctx.ExecMode(); mode == sdk.ExecModeFinalize || mode == sdk.ExecModeSimulate {
		return ctx, nil // the message itself runs next
	}
	// Recording it in the mempool's state keeps a second one out of the mempool.
	switch msg := msg.(type) {
	case *types.MsgHeartbeat:
		_, err = k.Heartbeat(ctx, msg)
	case *types.MsgLease:
		_, err = k.Lease(ctx, msg)
	case *types.MsgDoubleVote:
		_, err = k.DoubleVote(ctx, msg)
	}
	return ctx, err
}
