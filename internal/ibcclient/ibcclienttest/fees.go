package ibcclienttest

import (
	"reflect"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
)

// TakeFees has the chain deduct fees with the SDK's own decorator, as every real one does. ibc-go's test application takes none.
func (c *Chain) TakeFees() {
	c.AtEndBlock(func(sdk.Context) {
		stock := c.App.AnteHandler()
		deduct := ante.NewDeductFeeDecorator(c.App.AccountKeeper, c.App.BankKeeper, nil, nil)
		field := reflect.ValueOf(c.App.BaseApp).Elem().FieldByName("anteHandler") // the application is sealed
		*(*sdk.AnteHandler)(field.Addr().UnsafePointer()) = func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
			ctx, err := stock(ctx, tx, simulate)
			if err != nil {
				return ctx, err
			}
			return deduct.AnteHandle(ctx, tx, simulate, func(ctx sdk.Context, _ sdk.Tx, _ bool) (sdk.Context, error) { return ctx, nil })
		}
	})
}
