package courier

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

// The provider's first endpoint says that the consumer is gone. The second is down at first.
func TestOneEndpointOfTheProviderCannotHaveAChargeDropped(t *testing.T) {
	chain, err := ibcclient.Dial("provider-1", "127.0.0.1:1", "127.0.0.1:2")
	require.NoError(t, err)
	provider := &host{chain: chain, forDuties: &dutySender{common: new(budget)}}
	c, punished := new(charge), false
	for _, up := range []bool{false, false, true} {
		require.False(t, c.closed(provider))
		c.asked = time.Time{}
		require.NoError(t, c.press(t.Context(), provider, func(ctx context.Context) error {
			switch endpoint, _ := chain.Chosen(ctx); {
			case endpoint == 0:
				return errDeleted
			case !up:
				return errors.New("down")
			}
			punished = true
			return nil
		}))
	}
	require.True(t, punished)
	require.True(t, c.closed(provider))
}
