package pool

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
)

func larkspurWith(change func(*larkspur.App)) *larkspur.Variant {
	return &larkspur.Variant{Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
		change(app)
		return larkspur.Additions{}, nil
	}}
}

func TestThePoolRefusesWhatAPostHandlerWouldInCheckTx(t *testing.T) {
	c := newChainOf(t, testLimits, larkspurWith(func(app *larkspur.App) {
		app.SetPostHandler(func(ctx sdk.Context, tx sdk.Tx, _, _ bool) (sdk.Context, error) {
			paying := tx.(sdk.FeeTx)
			if ctx.BlockHeight() == 0 { // the genesis file's
				return ctx, nil
			} else if paying.GetFee().IsZero() {
				return ctx, sdkerrors.ErrInsufficientFee
			}
			// BaseApp keeps nothing of this after a check, so the next payment can still pay its fee.
			everything := app.BankKeeper.GetAllBalances(ctx, paying.FeePayer())
			return ctx, app.BankKeeper.SendCoins(ctx, paying.FeePayer(), people.Address(0), everything)
		})
	}))
	free := vote(t, 2, 0)
	stock, err := c.app.CheckTx(&abci.RequestCheckTx{Tx: free})
	require.NoError(t, err)
	require.Equal(t, sdkerrors.ErrInsufficientFee.ABCICode(), stock.Code)
	require.ErrorIs(t, c.Submit(free), sdkerrors.ErrInsufficientFee)
	c.submit(stream(t, 2)...)
}

func TestThePoolWillNotTakeThePlaceOfACheckTxHandler(t *testing.T) {
	app, err := larkspurWith(func(app *larkspur.App) {
		app.SetCheckTxHandler(func(sdk.RunTx, *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
			return nil, sdkerrors.ErrUnauthorized
		})
	}).NewInMemory("any", "")
	require.NoError(t, err)
	_, err = Suits(app)
	require.ErrorContains(t, err, "CheckTxHandler")
}
