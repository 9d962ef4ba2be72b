package pool

import (
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
)

func TestWhatIsReadAheadIsStillJudgedByTheApplication(t *testing.T) {
	c := newSerialChain(t, true, func(_ *larkspur.App, ctx sdk.Context, tx sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		if people.Address(2).Equals(sdk.AccAddress(tx.(sdk.FeeTx).FeePayer())) {
			return ctx, sdkerrors.ErrInsufficientFee
		}
		return next(ctx)
	})
	good, unwanted, forged := pay(t, 1, 0), pay(t, 2, 0), resigned(t, pay(t, 3, 0), func(signature []byte) { signature[5]++ })
	require.True(t, c.verify(good))
	require.True(t, c.verify(unwanted))
	require.False(t, c.verify(forged))
	require.Empty(t, c.Txs())

	require.NoError(t, c.Submit(good))
	require.ErrorIs(t, c.Submit(unwanted), sdkerrors.ErrInsufficientFee)
	require.ErrorIs(t, c.Submit(forged), sdkerrors.ErrUnauthorized)
}
