package cosmos_test

import (
	"context"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
)

type breaker struct{}

func (breaker) IsAllowed(context.Context, string) (bool, error) { return true, nil }

func TestACircuitBreakerIsSeen(t *testing.T) {
	app := newApp()
	require.False(t, cosmos.HasCircuitBreaker(app.MsgServiceRouter()))
	app.SetCircuitBreaker(breaker{})
	require.True(t, cosmos.HasCircuitBreaker(app.MsgServiceRouter()))
}

func TestTheAnteHandlerOfALoadedApplicationIsWrapped(t *testing.T) {
	app := newApp()
	require.NoError(t, app.LoadLatestVersion())
	require.NoError(t, cosmos.WrapAnte(app, func(sdk.AnteHandler) sdk.AnteHandler {
		return func(ctx sdk.Context, _ sdk.Tx, _ bool) (sdk.Context, error) { return ctx, errOwn }
	}))
	_, err := app.AnteHandler()(sdk.Context{}, nil, false)
	require.ErrorIs(t, err, errOwn)
}
