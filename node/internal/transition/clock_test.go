package transition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/catchup"
)

func TestAShedValidatorReturnsWithAnyClockOnWhichItsVotesCount(t *testing.T) {
	slowBy := func(lag time.Duration) catchup.View {
		now := time.Now()
		return catchup.View{Now: now.Add(-lag), BlockTime: now}
	}
	require.NoError(t, checkClock(slowBy(16*time.Second), time.Minute, true))
	require.Error(t, checkClock(slowBy(16*time.Second), time.Minute, false))
	require.Error(t, checkClock(slowBy(46*time.Second), time.Minute, true))
}
