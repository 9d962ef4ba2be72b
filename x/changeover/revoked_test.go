package changeover_test

import (
	"testing"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/internal/txrules"
)

func TestAKeyThatTheAnteHandlerHasRevokedUsesUpNoSequence(t *testing.T) {
	for name, test := range map[string]struct {
		failure       error
		revoked, used bool
	}{
		"the handler refuses the key":            {failure: sdkerrors.ErrUnauthorized},
		"the fee fails before the key is judged": {failure: sdkerrors.ErrInsufficientFunds, revoked: true},
		"control: the fee fails for a good key":  {failure: sdkerrors.ErrInsufficientFunds, used: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, oldSet)
			w := c.wallet(direct, 1)
			require.Zero(t, c.block(w.Tx(t, paymentBy(w)))[0].Code) // which records its key
			w.Sequence++
			own := func(ctx sdk.Context, _ sdk.Tx, _ bool) (sdk.Context, error) { return ctx, test.failure }
			revoked := func(_ sdk.Context, account sdk.AccAddress) bool { return test.revoked && account.Equals(w.Address()) }
			ante := must(txrules.Around(own, func() bool { return true }, c.app.Codec, c.app.AccountKeeper, revoked))
			tx := w.Tx(t, paymentBy(w))
			ctx, _ := c.state().WithChainID(chainID).WithExecMode(sdk.ExecModeFinalize).WithBlockGasMeter(storetypes.NewInfiniteGasMeter()).WithTxBytes(tx).CacheContext()
			_, err := ante(ctx, must(c.app.TxDecode(tx)), false)
			require.ErrorIs(t, err, test.failure)
			require.Equal(t, test.used, c.app.AccountKeeper.GetAccount(ctx, w.Address()).GetSequence() > w.Sequence)
		})
	}
}
