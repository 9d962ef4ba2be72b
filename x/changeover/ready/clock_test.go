package ready

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAShedValidatorReturnsWithAnyClockOnWhichItsVotesCount(t *testing.T) {
	require.NoError(t, CheckClock(-16*time.Second, time.Minute, true))
	require.Error(t, CheckClock(-16*time.Second, time.Minute, false))
	require.Error(t, CheckClock(-46*time.Second, time.Minute, true))
}
