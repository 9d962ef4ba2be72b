package node_test

import (
	"fmt"
	"strings"
	"testing"

	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/node"
	"example.org/changeover/node/fast"
)

// Blocks fail the first account's fee until the second has paid, as a fee market's may though CheckTx has taken it.
func init() {
	chain := &larkspur.Variant{WithoutTxRules: true, Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
		stock := app.AnteHandler()
		app.SetAnteHandler(func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
			if ctx.ExecMode() == sdk.ExecModeFinalize && people.Address(1).Equals(sdk.AccAddress(tx.(sdk.FeeTx).FeePayer())) {
				if sequence, _ := app.AccountKeeper.GetSequence(ctx, people.Address(2)); sequence == 0 {
					return ctx, sdkerrors.ErrInsufficientFee
				}
			}
			return stock(ctx, tx, simulate)
		})
		return larkspur.Additions{}, nil
	}}
	programs["without the rules"] = func(root *cobra.Command) {
		node.AddCommands(root, "", daemon.Creator(chain), nil, node.Options{ChunkedStore: true, Replace: fast.Parts})
	}
}

func TestWithoutTheRulesForTransactionsAFailureThatKeptItsSequenceIsNotReported(t *testing.T) {
	onEveryKind(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator, failing := nodes[0], payment(t, 1)
		validator.kind = "without the rules"
		start(validator)
		validator.leave(failing)
		validator.await("speak of the failure", func() bool {
			res, err := validator.Tx(t.Context(), failing.Hash(), false)
			require.Error(t, err, "%+v", res)
			return strings.Contains(fmt.Sprint(err), "changed nothing") && strings.HasSuffix(err.Error(), "may still take effect")
		})
		validator.submit(payment(t, 2))
		validator.submit(failing)
		validator.awaitSaved(failing)
	})
}
