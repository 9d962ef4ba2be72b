package cosmos_test

import (
	"context"
	"testing"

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
