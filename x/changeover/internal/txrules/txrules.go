// Package txrules holds the two rules that a chain may add to its own for transactions in blocks. Both are for
// what no node can mend by its answers, since any proposer can do it, and the block's results then say so to everyone.
//
//   - A transaction that fails in its turn uses up its sequence, so nobody can run it later (journal/bug-V26-revived-by-a-stock-node.md).
//   - Bytes that no signature covers cost no gas, so nobody can fail a transaction by padding it (journal/bug-F23-a-copy-takes-its-place.md).
//
// Neither applies in CheckTx or in a simulation. Everywhere, a signature that is nested deeper than any key can be is refused unread.
package txrules

import (
	"fmt"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/types"
)

// Around wraps a chain's own ante handler. on says whether the block has the rules. keyRevoked is nil if an account's key can always sign for it.
func Around(own sdk.AnteHandler, on func() bool, cdc codec.Codec, accounts ante.AccountKeeper, keyRevoked func(sdk.Context, sdk.AccAddress) bool) (sdk.AnteHandler, error) {
	sequences, err := newSequences(cdc, accounts, keyRevoked)
	if err != nil {
		return nil, fmt.Errorf("build the sign modes: %w", err)
	}
	return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		if err := family.CheckNesting(tx); err != nil {
			return ctx.WithGasMeter(storetypes.NewGasMeter(0)), err
		}
		if simulate || ctx.ExecMode() != sdk.ExecModeFinalize || !on() {
			return own(ctx, tx, simulate)
		}
		trial := ctx.MultiStore().CacheMultiStore()
		next, err := own(ctx.WithMultiStore(trial).WithTxBytes(signedContent(ctx.TxBytes(), tx, cdc.InterfaceRegistry())), tx, simulate)
		if next.IsZero() {
			next = ctx
		}
		if err == nil {
			trial.Write()
		} else if sequences.useUp(ctx, tx, err, next.GasMeter().GasConsumedToLimit()) {
			err = types.MarkSequenceUsed(err)
		}
		return next.WithMultiStore(ctx.MultiStore()).WithTxBytes(ctx.TxBytes()), err
	}, nil
}
