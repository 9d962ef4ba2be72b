package cosmos_test

import (
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
)

type namedKeeper struct {
	ante.AccountKeeper
	name string
}

type ownVerifier struct{ ante.SigVerificationDecorator }

func TestOnlyTheSDKsOwnVerifierIsGivenAnotherKeeper(t *testing.T) {
	own, other := namedKeeper{name: "own"}, namedKeeper{name: "other"}
	wrap := func(keeper ante.AccountKeeper) ante.AccountKeeper {
		require.Equal(t, own, keeper)
		return other
	}
	decorators := func(verifiers ante.AccountKeeper) []sdk.AnteDecorator {
		return []sdk.AnteDecorator{
			ante.NewSetPubKeyDecorator(own), ownVerifier{ante.NewSigVerificationDecorator(own, nil)}, ante.NewSigVerificationDecorator(verifiers, nil),
		}
	}
	all := decorators(own)
	handler := sdk.ChainAnteDecorators(all...)
	require.False(t, cosmos.WrapSigners(nil, wrap))
	require.False(t, cosmos.WrapSigners(sdk.ChainAnteDecorators(all[:2]...), wrap))
	require.False(t, cosmos.WrapSigners(func(ctx sdk.Context, tx sdk.Tx, _ bool) (sdk.Context, error) { return handler(ctx, tx, false) }, wrap))
	require.Equal(t, decorators(own), all)
	require.True(t, cosmos.WrapSigners(handler, wrap))
	require.Equal(t, decorators(other), all)
}
