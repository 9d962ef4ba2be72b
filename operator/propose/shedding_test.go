package propose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestASummarySaysWhatShedAfterCosts(t *testing.T) {
	summary := func(rules types.Rules) string { return summarise("lark-1", Choices{}, types.Plan{Rules: rules}) }
	require.NotContains(t, summary(types.Rules{}), "silent")
	require.Contains(t, summary(types.Rules{ShedAfter: time.Hour}), "needs 22.2% of the power to fork")
	require.Contains(t, summary(types.Rules{ShedAfter: time.Hour, ShedCap: types.Fraction{Numerator: 1, Denominator: 5}}), "needs 26.7%")
	require.NotContains(t, summary(types.Rules{ShedAfter: time.Hour, ShedCap: types.Fraction{Denominator: 1}}), "fork")
}
